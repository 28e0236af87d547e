#include "launcher/ownership/replica_retirement.h"

#include <algorithm>
#include <thread>

#include "base/files/pinned_directory.h"
#include "ensemble/master/requested_steering.h"
#include "launcher/config/placement.h"
#include "launcher/ownership/run_selection.h"
#include "launcher/plan/launch_plan.h"
#include "launcher/process/child_process.h"
#include "result_log/reader/log_view.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// Has a subdirectory for each record, with kJobFile and kConfigFile. Its name is at least the session of
// every launch that has used that job.
constexpr const char* kDroppedReplicasDirectory = "run/dropped_replicas";
// In a record: the position of the latest discard at the latest attempt.
constexpr const char* kDiscardFile = "discard";
constexpr Duration kTimeout = 5s;  // A host is often dropped because it is down.

std::map<HolderIndex, std::string> ListDroppedHosts(const Config& stored, const Config& config) {
  std::map<HolderIndex, std::string> hosts;
  if (stored.sites[stored.master_site].launcher == LauncherKind::kManual) return hosts;
  for (HolderIndex index = 1; index <= stored.replica_hosts.size(); ++index) {
    const std::string& host = stored.replica_hosts[index - 1];
    if (!host.empty() && std::ranges::count(config.replica_hosts, host) == 0) hosts[index] = host;
  }
  return hosts;
}

// Returns whether `record` is no longer needed.
bool RetireRecordedReplicas(const Path& output_directory, const Path& record, const Config& config,
                            const LogState& state) {
  const std::optional<RunFile> run_file = ReadRunFile(output_directory);
  // The record may be incomplete, or that of the original of a copy.
  if (!run_file || !fs::exists(record / kJobFile) || ReadJobDescription(record).job_id != run_file->job_id)
    return true;
  const Config stored = LoadStoredConfig(record);
  HolderQuery query{.job_id = run_file->job_id,
                    .run_id = run_file->run.id,
                    .max_retired_session = std::stoull(record.filename()),
                    .outline = GetLogOutline(state)};
  std::vector<std::string> hosts;
  for (const auto& [index, host] : ListDroppedHosts(stored, config)) {
    query.retired_holders.insert(index);
    if (std::ranges::count(hosts, host) == 0) hosts.push_back(host);
  }
  if (hosts.empty()) return true;
  const std::string position = std::to_string(state.discard_position);
  if (ReadFileIfExists(record / kDiscardFile).value_or("0") == position) return false;
  const HolderAnswer answer = QueryHolderHosts(stored.sites[stored.master_site], hosts, query, kTimeout);
  ReplaceFile(record / kDiscardFile, position);
  const bool are_all_retired = std::ranges::all_of(answer.runs, [&](const HeldRun& run) {
    return run.stored.run.id != query.run_id || run.is_retired || run.is_empty;
  });
  // Repeated authentication failures lock accounts.
  return (answer.host_count == hosts.size() && are_all_retired) || answer.is_rejected;
}

}  // namespace

void RecordDroppedReplicas(const Path& output_directory, const Config& config) {
  const Path job_directory = output_directory / kJobDirectory;
  if (!HasStartedRun(output_directory) || !fs::exists(job_directory / kJobFile) ||
      !fs::exists(job_directory / kConfigFile) ||
      ListDroppedHosts(LoadStoredConfig(job_directory), config).empty())
    return;
  const uint64_t session =
      std::max(ReadLaunchPlan(output_directory).value_or(LaunchPlan()).session, GetUnixMicroseconds());
  const Path record = output_directory / kDroppedReplicasDirectory / std::to_string(session);
  GetPosixFileSystem().CreateDirectories(record);
  for (const char* name : {kConfigFile, kJobFile})
    ReplaceFile(record / name, ReadFile(job_directory / name), {.is_private = true});
}

bool HasDroppedReplicas(const Path& output_directory) {
  return !GetPosixFileSystem().ListDirectory(output_directory / kDroppedReplicasDirectory).empty();
}

void RetireDroppedReplicas(const Path& output_directory) {
  const Path directory = output_directory / kDroppedReplicasDirectory;
  try {
    if (!HasDroppedReplicas(output_directory) || !HasLog(output_directory)) return;
    const Config config = LoadStoredConfig(output_directory / kJobDirectory);
    const LogView view(GetLogDirectory(output_directory), false);
    for (const std::string& name : GetPosixFileSystem().ListDirectory(directory)) {
      if (RetireRecordedReplicas(output_directory, directory / name, config, view.state()))
        fs::remove_all(directory / name);
    }
  } catch (const std::exception& error) {
    LogMessage(std::string("cannot retire the replicas on removed hosts: ") + error.what());
  }
}

void RunReplicaRetirement(const Path& output_directory) {
  CloseInheritedDescriptors();
  PinDirectory(output_directory);
  while (HasDroppedReplicas(output_directory)) {
    const TimePoint start_time = GetMonotonicTime();
    RetireDroppedReplicas(output_directory);
    // Reading the state of a large log takes up to a second.
    std::this_thread::sleep_for(std::clamp<Duration>(50 * (GetMonotonicTime() - start_time), 1s, 30s));
  }
}

}  // namespace metacomm
