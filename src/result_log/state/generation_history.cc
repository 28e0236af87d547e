#include "result_log/state/generation_history.h"

#include <algorithm>

namespace metacomm {

void GenerationHistory::AddGeneration(GenerationRecord record, uint64_t position, const RangeSet& saved_units,
                                      const RangeSet& failed_units) {
  if (record.revision != GetRevision()) {
    RangeSet outcomes = saved_units;
    outcomes.Insert(failed_units);
    outcomes = SelectUnitsOfRevision(std::move(outcomes), GetRevision());
    outcomes_by_revision_[GetRevision()] = std::move(outcomes);
  }
  for (auto& [revision, units] : outcomes_by_revision_) units.Erase(record.discarded_units);
  RangeSet split_units;
  for (const auto& [begin, end] : record.discarded_units.ranges()) {
    if (saved_units.Contains(end - 1) && saved_units.Contains(end)) split_units.Insert(end);
  }
  generations_.push_back({std::move(record), position, std::move(split_units)});
}

bool GenerationHistory::HasAppliedRequest(uint64_t request_id) const {
  return std::ranges::any_of(
      generations_, [&](const Generation& generation) { return generation.record.request_id == request_id; });
}

RangeSet GenerationHistory::SelectStaleUnits(const RangeSet& units, uint64_t generation) const {
  if (generation == GetGeneration()) return {};
  if (generation == 0) return GetRevision() == 1 ? SelectDiscardedAfter(units, 0) : units;
  const auto found =
      std::ranges::find(generations_, generation, [](const Generation& other) { return other.record.id; });
  if (found == generations_.end() || found->record.revision != GetRevision()) return units;
  return SelectDiscardedAfter(units, found->position);
}

RangeSet GenerationHistory::SelectDiscardedAfter(const RangeSet& units, uint64_t position) const {
  RangeSet discarded_units;
  for (auto next = generations_.rbegin(); next != generations_.rend() && next->position > position; ++next)
    discarded_units.Insert(units.Intersect(next->record.discarded_units));
  return discarded_units;
}

uint32_t GenerationHistory::GetUnitRevision(uint64_t unit_id) const {
  for (const auto& [revision, units] : outcomes_by_revision_) {
    if (units.Contains(unit_id)) return revision;
  }
  return GetRevision();
}

RangeSet GenerationHistory::SelectUnitsOfRevision(RangeSet units, uint32_t revision) const {
  if (revision != GetRevision()) {
    const auto found = outcomes_by_revision_.find(revision);
    return found == outcomes_by_revision_.end() ? RangeSet() : units.Intersect(found->second);
  }
  for (const auto& [earlier_revision, earlier_units] : outcomes_by_revision_) units.Erase(earlier_units);
  return units;
}

}  // namespace metacomm
