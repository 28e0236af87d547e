#include "launcher/ownership/run_restoration.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <thread>

#include "ensemble/master/requested_steering.h"
#include "launcher/config/placement.h"
#include "launcher/plan/launch_plan.h"
#include "launcher/ssh/site_access.h"
#include "launcher/takeover/holder_query.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr int kMaximumAttemptCount = 3;

std::vector<HeldRun> ListHeldRuns(const Config& config, const HolderQuery& query, bool adopts_run,
                                  bool expects_run) {
  const SiteConfig& site = config.sites[config.master_site];
  const bool has_replicas = !config.replica_hosts.empty() || config.settings.HasReplicaSites();
  HolderAnswer answer = QueryAllHolders(config, config.replica_hosts, query);
  for (int count = 1; answer.host_count == 0 && has_replicas && count < kMaximumAttemptCount; ++count) {
    std::this_thread::sleep_for(GetRejectionDelay(count));
    answer = QueryAllHolders(config, config.replica_hosts, query);
  }
  std::set<std::string> replica_sites;
  for (const RemoteReplica& replica : config.settings.remote_replicas) replica_sites.insert(replica.site);
  // The origin's whole site may have lost its disks. Then the other two are up, or more than one has failed.
  const bool may_be_new = replica_sites.size() == 2 && answer.silent_site_count == 1 && !answer.is_rejected &&
                          !expects_run && !adopts_run;
  if (answer.runs.empty() && answer.silent_site_count > 0 && !may_be_new) {
    throw Error(ErrorCode::kInvalidArgument,
                "cannot ask the replica_sites whether they have saved results: " + answer.error);
  }
  if (answer.host_count == 0 && has_replicas) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("{}cannot ask the replicas of site {} whether they have saved results: {}",
                            answer.is_rejected ? "ssh authentication failed, so metacomm " : "", site.name,
                            answer.error));
  }
  // The configuration may have had other hosts. One that was removed is asked only whether a run has ended.
  const bool awaits_origin = std::ranges::any_of(answer.runs, &HeldRun::awaits_origin);
  std::vector<std::string> other_hosts;
  std::ranges::copy_if(answer.replica_hosts, std::back_inserter(other_hosts), [&](const std::string& host) {
    return std::ranges::count(config.replica_hosts, host) == 0 &&
           (awaits_origin || std::ranges::count(site.hosts, host) != 0);
  });
  std::ranges::move(QueryHolderHosts(site, other_hosts, query).runs, std::back_inserter(answer.runs));
  if (!adopts_run || !answer.runs.empty()) return answer.runs;
  // The run may have begun with another list of hosts.
  answer = QueryHolderHosts(site, site.hosts, query);
  if (!answer.runs.empty() || answer.error.empty()) return answer.runs;
  throw Error(ErrorCode::kInvalidArgument, "--adopt cannot list the runs on " + answer.error);
}

}  // namespace

bool RestoreRun(const Path& output_directory, const Path& job_directory, const RunRequest& request) {
  const std::optional<RunFile> own_run =
      HasStartedRun(output_directory) ? ReadRunFile(output_directory) : std::nullopt;
  if (HasStartedRun(output_directory) &&
      (!own_run || std::filesystem::exists(output_directory / kJobDirectory / kJobFile)))
    return false;
  Config config = request.config;
  if (!job_directory.empty()) KeepStoredIndices(ReadJobDescription(job_directory), config);
  const SiteConfig& site = config.sites[config.master_site];
  if ((site.launcher == LauncherKind::kLocal && !config.settings.HasReplicaSites()) ||
      site.launcher == LauncherKind::kManual)
    return false;
  // Gateways are on the first hosts and replicas on the last, so added hosts rarely displace both.
  if (request.adopts_run || !config.replica_hosts.empty())
    std::ranges::copy(site.gateway_hosts, std::back_inserter(config.replica_hosts));

  const uint64_t job_id = own_run ? own_run->job_id : config.settings.job_id;
  std::vector<HeldRun> runs =
      ListHeldRuns(config, {output_directory, job_id}, request.adopts_run, own_run.has_value());
  std::erase_if(runs, [&](const HeldRun& run) {
    if (own_run) return run.job_id != job_id || run.stored.run.id != own_run->run.id;
    return (job_id != 0 && run.job_id != job_id) ||
           (!request.adopts_run && Path(run.origin_directory) / "" != output_directory / "");
  });
  const bool prefers_command = request.adopts_run && job_id != 0;
  const uint64_t digest = prefers_command ? ComputeCommandDigest(request.master_command) : 0;
  // Of the holders of one epoch, any one may have missed its end.
  const auto latest = std::ranges::max_element(runs, {}, [&](const HeldRun& run) {
    return std::tuple(prefers_command && run.is_live,
                      prefers_command && run.stored.run.command_digest == digest,
                      request.adopts_run && (!run.is_empty || run.is_live), run.stored.epoch, !run.is_retired,
                      !run.awaits_origin);
  });
  if (latest == runs.end() && request.adopts_run && !own_run) ThrowMissingRun();
  if (latest == runs.end()) return false;
  if (request.adopts_run && !own_run &&
      std::ranges::all_of(runs, [](const HeldRun& run) { return run.is_empty && !run.is_live; })) {
    throw Error(ErrorCode::kInvalidArgument,
                "--adopt found only replicas that have never received the run's log; use the hosts of the "
                "latest launch that has saved results");
  }
  if (latest->is_retired && !own_run) {
    if (!request.adopts_run) return false;
    throw Error(
        ErrorCode::kInvalidArgument,
        fmt::format("--adopt found only replicas that a later launch has replaced, whose results may "
                    "have been discarded; use the hosts of that launch. Only if those are gone for "
                    "good, or have no log, remove {} from the holders' directories on the replaced hosts",
                    kRetiredHolderFile));
  }
  const bool is_repeated =
      latest->awaits_origin &&
      (latest->is_live || !IsOtherExperiment(latest->master_command, request.master_command));
  if (!own_run && !request.adopts_run) {
    if (!is_repeated) return false;
    if (request.accepts_changes && !latest->is_live) ThrowChangedRestoration(output_directory);
  }
  if (!request.adopts_run) AnnounceRestoration(output_directory);
  std::filesystem::remove(output_directory / kJobDirectory / kJobFile);
  WriteJobFiles(output_directory / kJobDirectory, latest->job_files);
  WriteRunFile(output_directory, {latest->job_id, latest->stored.run});
  if (!own_run) GetLogDirectory(output_directory).RemoveLatestMarker();
  return !own_run && !request.adopts_run;
}

void UndoRestoration(const Path& output_directory) {
  for (const char* name : {"run_id.json", kLaunchPlanFile, kHolderStateFile, kJobDirectory})
    std::filesystem::remove_all(output_directory / name);
}

void RestoreCallFiles(const Path& output_directory, const Config& config) {
  const std::optional<RunFile> own_run = ReadRunFile(output_directory);
  if (!own_run || !HasStartedRun(output_directory)) return;
  std::vector<HeldRun> runs =
      ListHeldRuns(config, {.job_id = own_run->job_id, .reads_call_files = true}, false, true);
  std::erase_if(runs, [&](const HeldRun& run) {
    return run.stored.run.id != own_run->run.id || run.call_files.empty();
  });
  const auto latest = std::ranges::max_element(runs, {}, [](const HeldRun& run) { return run.stored.epoch; });
  if (latest == runs.end()) return;
  const Path directory = (output_directory / kFirstCallFile).parent_path();
  GetPosixFileSystem().CreateDirectories(directory);
  // The first call is written last, since its presence stands for all files.
  for (const auto& [name, contents] : std::views::reverse(latest->call_files)) {
    ReplaceFile(directory / Path(name).filename(), contents, {.is_private = true});
  }
}

}  // namespace metacomm
