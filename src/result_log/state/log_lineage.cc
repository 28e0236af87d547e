#include "result_log/state/log_lineage.h"

#include <fmt/format.h>

#include <algorithm>

namespace metacomm {
namespace {

// Before release 0.4.0, a log had no launch commands. Only a launch begins a revision.
uint64_t FindLaunchEpoch(const LogState& state) {
  if (state.launch_epoch != 0 || state.generations.GetRevision() == 1) return state.launch_epoch;
  const auto generation = std::ranges::find(state.generations.generations(), state.generations.GetRevision(),
                                            [](const Generation& other) { return other.record.revision; });
  uint64_t epoch = 0;
  for (const EpochStart& start : state.epochs) {
    if (start.position <= generation->position) epoch = start.epoch;
  }
  return epoch;
}

}  // namespace

// A launch is appended after the origin has synced that epoch, unless the origin's master was blocked. The
// launch then stays in the origin's queue.
bool LogLineage::IsBackupOf(const LogLineage& other, const std::vector<SteeringCommand>& queue) const {
  const auto is_same_launch = [&](const SteeringCommand& command) {
    return command.kind == SteeringCommand::Kind::kLaunch && command.value != 0 &&
           command.value == other.acceptance_id;
  };
  return has_results && last_epoch < other.launch_epoch && std::ranges::none_of(queue, is_same_launch);
}

bool LogLineage::ConflictsWith(const LogLineage& other, const std::vector<SteeringCommand>& queue,
                               const LaunchTable& launch_table) const {
  const bool lacks_table =
      other.table.attributes != table.attributes && other.table.attributes != launch_table.attributes;
  if (IsBackupOf(other, queue)) return lacks_table || other.revision != revision;
  // Rows are appended to a running job without a launch.
  return has_results && lacks_table && other.table.unit_count > table.unit_count &&
         !(launch_table.extends && launch_table.extends(other.table.attributes));
}

LogLineage GetLogLineage(const LogState& state) {
  return {.last_epoch = state.epochs.empty() ? 0 : state.epochs.back().epoch,
          .launch_epoch = FindLaunchEpoch(state),
          .acceptance_id = state.steering.acceptance_id,
          .revision = state.generations.GetRevision(),
          .table = state.job ? TableVersion{state.job->attributes, state.job->unit_count} : TableVersion(),
          .has_results = !state.saved_units.empty(),
          .takeover_count = state.takeover_count,
          .master_fingerprint = state.fingerprints.contains("") ? state.fingerprints.at("").components
                                                                : std::map<std::string, std::string>()};
}

void ThrowLineageConflict(const std::string& output_directory, const LogLineage& own,
                          const LogLineage& other) {
  throw Error(
      ErrorCode::kInvalidArgument,
      fmt::format("the replicas of {0} have {1}. Add --adopt to the command of their run to replace the "
                  "results of {0} with theirs, or use `metacomm recover {0}` to go on without them; at a "
                  "manual site, also move the replicas' directories away",
                  output_directory,
                  other.revision != own.revision
                      ? fmt::format("the later revision {}", other.revision)
                      : fmt::format("a later table, with {} rows", other.table.unit_count)));
}

}  // namespace metacomm
