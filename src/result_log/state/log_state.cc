#include "result_log/state/log_state.h"

#include <algorithm>

#include "base/checksum.h"
#include "result_log/state/snapshot_sections.h"

namespace metacomm {
namespace {

auto TiePositionalFields(auto& state) {
  return std::tuple_cat(
      std::tie(state.run_id, state.end_position, state.chained_hash, state.epochs, state.job, state.types,
               state.saved_units, state.failed_units, state.saved_size, state.attempts, state.partial_results,
               state.generations, state.holder_set, state.gap_count, state.fingerprints, state.inputs,
               state.site_saved_counts, state.observation_position, state.dependent_units,
               state.withdrawn_units, state.contexts),
      SteeringState::TiePositionalFields(state.steering),
      std::tie(state.addition_position, state.site_saved_microseconds, state.launch_epoch));
}

}  // namespace

void LogState::Write(ByteWriter& writer) const {
  std::apply([&](const auto&... field) { (WriteValue(writer, field), ...); }, TiePositionalFields(*this));
  WriteValue(writer, EncodeSections(*this));
}

LogState LogState::Decode(ByteReader& reader, const SharedBytes& source) {
  LogState state;
  std::apply([&](auto&... field) { (ReadValue(reader, source, field), ...); }, TiePositionalFields(state));
  SnapshotSections sections;
  ReadValue(reader, source, sections);
  DecodeSections(std::move(sections), state);
  return state;
}

uint64_t JobRecord::CountRoundsBelow(uint64_t unit_id) const {
  return std::ranges::upper_bound(round_ends, unit_id) - round_ends.begin();
}

RangeSet LogState::SelectStaleUnits(const ResultBatch& batch) const {
  return contexts.IsStale(batch.context_id, batch.generation)
             ? batch.units
             : generations.SelectStaleUnits(batch.units, batch.generation);
}

RangeSet LogState::SelectAcceptedUnits(const ResultBatch& batch) const {
  return batch.units.Subtract(saved_units).Subtract(failed_units).Subtract(SelectStaleUnits(batch));
}

RangeSet LogState::ListPendingRewrites() const {
  RangeSet units;
  for (const auto& [unit_id, counts] : attempts) {
    if (counts.loss_count > 0 && saved_units.Contains(unit_id)) units.Insert(unit_id);
  }
  return units;
}

const Generation* LogState::FindLaunchGeneration() const {
  const auto epoch = std::ranges::find(epochs, launch_epoch, &EpochStart::epoch);
  const uint64_t position = epoch != epochs.end() ? epoch->position : 0;
  const auto generation = std::ranges::find_if(generations.generations(), [&](const Generation& other) {
    return other.position > position && other.record.request_id == 0;
  });
  return generation != generations.generations().end() ? &*generation : nullptr;
}

RangeSet LogState::ListDependentUnits() const {
  RangeSet units = dependent_units;
  for (size_t index = 1; index < job.value().round_ends.size(); ++index)
    units.Insert(job->round_ends[index - 1]);
  return units;
}

uint64_t LogState::FindDependentUnit(uint64_t unit_id) const {
  const RangeSet units = ListDependentUnits().Intersect({unit_id + 1, INT64_MAX});
  return units.empty() ? job.value().unit_count : units.front();
}

uint64_t LogState::GetUnitLimit() const {
  return withdrawn_units.Contains(INT64_MAX - 1) ? withdrawn_units.ranges().back().first : INT64_MAX;
}

uint64_t LogState::CountNeededUnits() const {
  const uint64_t limit = GetUnitLimit();
  return std::min(job.value().unit_count, limit) - (withdrawn_units.size() - (INT64_MAX - limit));
}

CommandStamp LogState::GetCommandStamp() const {
  // A launch without --accept-changes is no command.
  const uint64_t applied_acceptance_id = final_results.commands.value_or(CommandStamp()).acceptance_id;
  return {ComputeChecksum(AsBytes(job.value().attributes)),
          steering.acceptance_id != 0 ? steering.acceptance_id : applied_acceptance_id, discard_position,
          gap_count};
}

void LogState::HideUnitsFrom(uint64_t limit) {
  withdrawn_units.Erase(GetUnitLimit(), INT64_MAX);
  withdrawn_units.Insert(limit, INT64_MAX);
  const uint64_t saved_count = saved_units.size();
  saved_units.Erase(limit, INT64_MAX);
  if (saved_units.size() < saved_count) saved_size = saved_size / saved_count * saved_units.size();
  failed_units.Erase(limit, INT64_MAX);
  if (job) job->unit_count = std::min(job->unit_count, limit);
}

}  // namespace metacomm
