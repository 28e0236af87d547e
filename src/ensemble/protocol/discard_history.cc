#include "ensemble/protocol/discard_history.h"

namespace metacomm {

void DiscardHistory::AddGeneration(uint64_t generation, const RangeSet& discarded_units) {
  generations_.Insert(generation);
  if (discarded_units.empty()) return;
  for (auto& [earlier_generation, units] : units_by_generation_) units.Erase(discarded_units);
  std::erase_if(units_by_generation_, [](const auto& entry) { return entry.second.empty(); });
  units_by_generation_[generation] = discarded_units;
}

uint64_t DiscardHistory::GetUnitGeneration(uint64_t unit_id) const {
  for (const auto& [generation, units] : units_by_generation_) {
    if (units.Contains(unit_id)) return generation;
  }
  return 0;
}

RangeSet DiscardHistory::SelectDiscardedAfter(const RangeSet& units, uint64_t generation) const {
  if (generation != 0 && !generations_.Contains(generation)) return units;
  RangeSet discarded_units;
  for (auto entry = units_by_generation_.upper_bound(generation); entry != units_by_generation_.end();
       ++entry)
    discarded_units.Insert(units.Intersect(entry->second));
  return discarded_units;
}

}  // namespace metacomm
