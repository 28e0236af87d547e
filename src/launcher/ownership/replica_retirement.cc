#include "launcher/ownership/replica_retirement.h"

#include <algorithm>
#include <utility>

#include "ensemble/master/requested_steering.h"
#include "launcher/config/placement.h"
#include "launcher/ownership/run_selection.h"
#include "launcher/plan/launch_plan.h"
#include "result_log/reader/log_view.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// Has a subdirectory for each record, with kJobFile and kConfigFile. Its name is at least the session of
// every launch that has used that job.
constexpr const char* kDroppedReplicasDirectory = "run/dropped_replicas";
// In a record: the result of FindDiscardingGeneration at the latest attempt.
constexpr const char* kGenerationFile = "generation";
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

// Returns the latest generation of a retry or a new revision, or 0. Each launch begins one too.
uint64_t FindDiscardingGeneration(const Path& output_directory) {
  const LogView view(GetLogDirectory(output_directory));
  uint64_t id = 0;
  uint32_t revision = 1;
  for (const Generation& generation : view.state().generations.generations()) {
    const GenerationRecord& record = generation.record;
    if (std::exchange(revision, record.revision) != record.revision || record.request_id != 0 ||
        !record.site_counts.empty())
      id = record.id;
  }
  return id;
}

// Returns whether `record` is no longer needed.
bool RetireRecordedReplicas(const Path& output_directory, const Path& record, const Config& config) {
  const std::optional<RunFile> run_file = ReadRunFile(output_directory);
  // The record may be incomplete, or that of the original of a copy.
  if (!run_file || !fs::exists(record / kJobFile) || ReadJobDescription(record).job_id != run_file->job_id)
    return true;
  const Config stored = LoadStoredConfig(record);
  HolderQuery query{.job_id = run_file->job_id,
                    .run_id = run_file->run.id,
                    .origin_locations = stored.settings.earlier_origins,
                    .max_retired_session = std::stoull(record.filename())};
  std::vector<std::string> hosts;
  for (const auto& [index, host] : ListDroppedHosts(stored, config)) {
    query.retired_holders.insert(index);
    if (std::ranges::count(hosts, host) == 0) hosts.push_back(host);
  }
  if (hosts.empty()) return true;
  const std::string generation = std::to_string(FindDiscardingGeneration(output_directory));
  if (ReadFileIfExists(record / kGenerationFile) == generation) return false;
  const HolderAnswer answer = QueryHolderHosts(stored.sites[stored.master_site], hosts, query, kTimeout);
  ReplaceFile(record / kGenerationFile, generation);
  // Repeated authentication failures lock accounts.
  return answer.host_count == hosts.size() || answer.is_rejected;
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

void RetireDroppedReplicas(const Path& output_directory, const Config& config) {
  const Path directory = output_directory / kDroppedReplicasDirectory;
  try {
    for (const std::string& name : GetPosixFileSystem().ListDirectory(directory)) {
      if (RetireRecordedReplicas(output_directory, directory / name, config))
        fs::remove_all(directory / name);
    }
  } catch (const std::exception& error) {
    LogMessage(std::string("cannot retire the replicas on removed hosts: ") + error.what());
  }
}

}  // namespace metacomm
