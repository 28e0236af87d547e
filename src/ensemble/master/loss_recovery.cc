#include "ensemble/master/loss_recovery.h"

#include <fmt/format.h>

#include <algorithm>

#include "ensemble/master/generations/input_hasher.h"
#include "result_log/reader/verification.h"

namespace metacomm {
namespace {

constexpr uint64_t kUnitIdLimit = uint64_t{1} << 62;

}  // namespace

void DiscardDependentOutcomes(ResultLog& log, const LogDirectory& directory, bool accepts_loss,
                              bool has_rounds) {
  const LogState& state = log.state();
  uint64_t handled_gap_count = 0;
  for (const Generation& generation : state.generations.generations())
    handled_gap_count = std::max(handled_gap_count, generation.record.gap_count);
  const bool has_new_gaps = state.gap_count > handled_gap_count;
  if (!has_new_gaps && !accepts_loss) return;
  RangeSet kept_units = state.saved_units;
  kept_units.Insert(state.failed_units);
  const uint64_t outcome_count = kept_units.size();
  const VerificationReport report = VerifyLog(directory);
  for (const RangeSet* units : {&report.invalid_units, &report.duplicate_units, &report.doubtful_units})
    kept_units.Erase(*units);
  const JobRecord& job = state.job.value();
  const RangeSet open_units = RangeSet(0, kUnitIdLimit).Subtract(kept_units);
  // A log that only lacks its end has all outcomes from which its units were planned.
  const bool keeps_open_units = !has_new_gaps && kept_units.size() == outcome_count;
  const uint64_t unit_count = keeps_open_units ? job.unit_count : state.FindDependentUnit(open_units.front());
  kept_units.Erase(unit_count, kUnitIdLimit);
  if (keeps_open_units && !has_rounds) return;
  if (kept_units.size() < outcome_count) {
    LogMessage(fmt::format("{} outcomes depended on lost records, and are computed again",
                           outcome_count - kept_units.size()));
  }
  // Gateways may hold inputs and results of later rounds, and a replica may have the record of a gap.
  KeepInputHashes(log, directory, [&] {
    log.AppendGeneration(
        {.revision = state.generations.GetRevision(),
         .discarded_units = RangeSet(keeps_open_units ? unit_count : 0, kUnitIdLimit).Subtract(kept_units),
         .round_count = job.CountRoundsBelow(unit_count),
         .gap_count = state.gap_count});
  });
}

}  // namespace metacomm
