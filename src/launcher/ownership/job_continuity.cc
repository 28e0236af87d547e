#include "launcher/ownership/job_continuity.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "ensemble/master/requested_steering.h"
#include "gateway/link/credentials.h"
#include "launcher/config/placement.h"
#include "launcher/config/store_locations.h"
#include "launcher/ownership/run_selection.h"
#include "launcher/ownership/store_continuity.h"
#include "launcher/plan/launch_plan.h"
#include "launcher/takeover/holder_directory.h"
#include "launcher/takeover/holder_query.h"
#include "result_log/reader/log_view.h"
#include "result_log/reader/result_reader.h"
#include "result_log/state/completeness.h"
#include "store/store_location.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

bool HasJob(const Path& output_directory) {
  return access((output_directory / kJobDirectory / kJobFile).c_str(), R_OK) == 0;
}

bool HasLauncher(const Config& config, LauncherKind launcher) {
  return std::ranges::count(config.sites, launcher, &SiteConfig::launcher) != 0;
}

bool IsOtherDirectoryOfRun(const Path& candidate, const Path& output_directory) {
  if (candidate.empty() || !HasJob(candidate) || fs::equivalent(candidate, output_directory)) return false;
  const std::optional<RunFile> own = ReadRunFile(output_directory), other = ReadRunFile(candidate);
  return own && other && own->run.id == other->run.id &&
         ReadJobDescription(candidate / kJobDirectory).job_id ==
             ReadJobDescription(output_directory / kJobDirectory).job_id;
}

// Returns whether `metacomm recover` has asked a restored backup to go on without the replicas of `run`.
// Otherwise the master refuses it. For another revision, that is certain before any file changes.
bool IsRecoveredBackup(const Path& output_directory, const HeldRun& run) {
  const LogDirectory log = GetLogDirectory(output_directory);
  const LogLineage lineage = ReadLogLineage(log);
  if (run.lineage.last_epoch < lineage.last_epoch || !lineage.ConflictsWith(run.lineage, log.ListCommands()))
    return false;
  if (ReadRequestedSteering(output_directory).is_recovery_requested) return true;
  if (run.lineage.revision > lineage.revision) ThrowLineageConflict(output_directory, lineage, run.lineage);
  return false;
}

// The directory that has used the replicas last is the original. It may be on another host, or removed.
// `later_jobs` gets those of the launches that a restored backup lacks.
std::optional<Path> AskReplicasForOriginal(const Path& output_directory, const Config& stored, Config& config,
                                           std::vector<JobDescription>& later_jobs) {
  const std::string location = config.settings.GetOriginLocation();
  const SiteConfig& site = stored.sites[stored.master_site];
  const std::optional<RunFile> run_file = ReadRunFile(output_directory);
  if (site.launcher == LauncherKind::kManual || !run_file || !HasStartedRun(output_directory))
    return std::nullopt;
  // A plain resume must soon have a master, whose status names the hosts that do not answer.
  const Duration timeout = IsRelocated(output_directory) ? kHolderQueryTimeout : 12s;
  std::optional<JobDescription> other_job;
  const HolderAnswer answer =
      QueryAllHolders(stored, stored.replica_hosts, {.job_id = stored.settings.job_id}, timeout);
  config.settings.is_origin_unchecked = answer.runs.empty() && !answer.error.empty();
  const uint64_t own_epoch = GetLogDirectory(output_directory).ReadCommitPoint().epoch;
  for (const HeldRun& run : answer.runs) {
    if (run.stored.run.id != run_file->run.id) continue;
    JobDescription job = ParseJobDescription(run.job_files.at(kJobFile));
    std::string held_location = job.GetOriginLocation();
    if (run.is_live && !run.awaits_origin && IsRelocated(output_directory)) return held_location;
    const bool is_own = held_location == location || stored.settings.earlier_origins.contains(held_location);
    if ((!is_own || ReadOriginDirectory(output_directory) != output_directory) &&
        IsOtherDirectoryOfRun(run.origin_directory, output_directory))
      return run.origin_directory;
    if (is_own && IsRecoveredBackup(output_directory, run)) return held_location;
    if (is_own && run.lineage.launch_epoch > own_epoch) later_jobs.push_back(job);
    if (!is_own) other_job = std::move(job);
  }
  if (!other_job) return std::nullopt;
  // With the same path, this directory may be a backup of the other one.
  const SteeringState steering = ReadRequestedSteering(output_directory);
  const bool has_own_results = steering.end || (GetLogDirectory(output_directory).HasLatestMarker() &&
                                                other_job->origin_directory != output_directory);
  if (!has_own_results && !steering.is_recovery_requested) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("{0} has continued the run of {1}. Add --adopt to replace the results of {1} "
                            "with those of {0}, or use `metacomm recover {1}` to go on without them",
                            other_job->GetOriginLocation(), output_directory.string()));
  }
  LogMessage(fmt::format("{} has continued the run of {}, and keeps its replicas and its later results",
                         other_job->GetOriginLocation(), output_directory.string()));
  return other_job->GetOriginLocation();
}

// Without replicas, only the gateways know whether a directory that was moved has also been copied.
std::optional<Path> AskGatewaysForOriginal(const Path& output_directory, const Config& stored,
                                           const Config& config) {
  const std::string location = config.settings.GetOriginLocation();
  const JobDescription job = ReadJobDescription(output_directory / kJobDirectory);
  if (job.GetOriginLocation() == location) return std::nullopt;
  // If it was moved to another file system instead, it loses nothing: the sites have no work of it.
  if (!IsLaunchedDirectory(output_directory, job) && !HasLauncher(config, LauncherKind::kManual) &&
      (HasLauncher(config, LauncherKind::kSsh) || HasLauncher(config, LauncherKind::kBatch))) {
    const LogState state = ReadStoreState(output_directory);
    if (state.job && AssessCompleteness(state).missing_units.empty()) return job.GetOriginLocation();
  }
  const uint64_t job_id = stored.settings.job_id;
  const HolderQuery query{.job_id = job_id,
                          .run_id = ReadRunFile(output_directory).value_or(RunFile{job_id, {job_id}}).run.id};
  for (const SiteConfig& site : config.sites) {
    if (site.launcher == LauncherKind::kLocal || site.launcher == LauncherKind::kManual) continue;
    for (const std::string& other : QueryHolderHosts(site, site.gateway_hosts, query).origin_locations) {
      if (other != location && !stored.settings.earlier_origins.contains(other)) return other;
    }
  }
  return std::nullopt;
}

// A changed `replica_hosts` replaces the hosts that it omits, also if they stay in `hosts`.
void DropReplacedReplicas(const Config& stored, JobDescription& job, Config& config) {
  const std::vector<std::string>& named_hosts = config.named_replica_hosts;
  if (named_hosts.size() < 2) return;
  for (const std::string& host :
       stored.named_replica_hosts.empty() ? stored.replica_hosts : stored.named_replica_hosts) {
    if (std::ranges::count(named_hosts, host) != 0) continue;
    std::ranges::replace(job.replica_hosts, host, std::string());
    config.replica_count -= std::erase(config.replica_hosts, host);
  }
}

// The copy's replicas are new, so its own log is the latest. It is a copy until job.json is written.
void SeparateCopy(const Path& output_directory, const std::vector<StoreLocation>& stores) {
  const Path job_directory = output_directory / kJobDirectory;
  JobDescription job = ReadJobDescription(job_directory);
  job.job_id = GenerateRandomNumber();
  job.directory_salt = GenerateRandomNumber();
  job.stores = stores;
  job.origin_directory = output_directory;
  GetLogDirectory(output_directory).CreateLatestMarker();
  for (const char* name : {kSecretFile, kAuthorityCertificateFile}) fs::remove(job_directory / name);
  ReplaceFile(job_directory / kJobFile, FormatJobDescription(job), {.is_private = true});
}

// Without replicas, a copy that is given the original's job directory is the way to move a master.
void CheckCopyMayShareJob(const Path& output_directory, const Path& original, const Config& stored) {
  const bool has_remote_site = std::ranges::any_of(
      stored.sites, [](const SiteConfig& site) { return site.launcher != LauncherKind::kLocal; });
  if (stored.replica_hosts.empty() && !stored.settings.HasReplicaSites() &&
      !(has_remote_site && ConfirmLockHolder(original / kSupervisorLock)))
    return;
  throw Error(ErrorCode::kInvalidArgument,
              fmt::format("{0} is a copy of {1}, and would change its results or stop its job. Use --config "
                          "without --job and without manual sites to run the copy by itself, or add --adopt "
                          "to move the run from {1} to {0}",
                          output_directory.string(), original.string()));
}

// The hosts of a manual site have a job directory of their own, so a copy would share their stores and
// replicas.
void CheckCopyMayShareManualSite(const Path& output_directory, const JobDescription& job) {
  if (job.replica_hosts.empty() && !HasSiteFields(ReadStoreState(output_directory))) return;
  throw Error(ErrorCode::kInvalidArgument,
              fmt::format("{0} is a copy of {1}, and would change its results at a manual site. Use a new "
                          "output directory, or add --adopt to move the run from {1} to {0}",
                          output_directory.string(), job.GetOriginLocation()));
}

// The holders whose copies the directory needs: its log's voters, or any replica if it has no log.
std::set<HolderIndex> ListNeededHolders(const Path& output_directory, size_t replica_count) {
  std::set<HolderIndex> holders;
  try {
    const ResultReader reader(output_directory);
    for (const auto& [index, token] : reader.state().holder_set.voters) holders.insert(index);
  } catch (const Error&) {
    holders.clear();  // The log is missing or damaged.
  }
  if (!holders.empty()) return holders;
  for (HolderIndex index = 1; index <= replica_count; ++index) holders.insert(index);
  return holders;
}

[[noreturn]] void ThrowDroppedReplicas(const Path& output_directory, const std::string& location) {
  throw Error(
      ErrorCode::kInvalidArgument,
      fmt::format("the replicas of {0} may have saved results that {1} lacks, and this configuration does "
                  "not have them. Resume once with --config {2}, and change it after `metacomm cancel`. "
                  "Only if their disks are gone for good, use `metacomm recover {1}`",
                  location, output_directory.string(),
                  (output_directory / kJobDirectory / kConfigFile).string()));
}

// Each saved result is at the origin's site or at all replica_sites. Any holder of a site may have its vote.
void CheckReplicaSiteIsKept(const Path& output_directory, const Config& stored, const Config& config) {
  std::set<std::string> site_names, dropped_names;
  for (const RemoteReplica& replica : stored.settings.remote_replicas) {
    site_names.insert(replica.site);
    const auto get_directory = [&](const Config& source) {
      return GetSiteDirectory(*std::ranges::find(source.sites, replica.site, &SiteConfig::name));
    };
    const auto is_same = [&](const RemoteReplica& other) {
      return other.site == replica.site && other.host == replica.host;
    };
    if (std::ranges::none_of(config.settings.remote_replicas, is_same) ||
        get_directory(stored) != get_directory(config))
      dropped_names.insert(replica.site);
  }
  if (site_names.empty() || dropped_names != site_names) return;
  ThrowDroppedReplicas(output_directory, fmt::format("site {}", fmt::join(site_names, " and site ")));
}

// Two holders of a log show whether a master has gone on elsewhere.
void CheckReplicasAreKept(const Path& output_directory, const Config& stored, const Config& config) {
  const LogDirectory log = GetLogDirectory(output_directory);
  const SteeringState steering = ReadRequestedSteering(output_directory);
  const bool is_latest = HasLog(output_directory) && log.IsKnownLatest();
  if (is_latest || steering.is_recovery_requested || !HasStartedRun(output_directory)) return;
  CheckReplicaSiteIsKept(output_directory, stored, config);
  const SiteConfig &stored_site = stored.sites[stored.master_site], &site = config.sites[config.master_site];
  const bool has_same_directories =
      site.name == stored_site.name && GetSiteDirectory(site) == GetSiteDirectory(stored_site);
  const auto is_dropped = [&](HolderIndex index) {
    if (index == kOriginHolder || index > stored.replica_hosts.size() ||
        stored.replica_hosts[index - 1].empty())
      return false;
    return !has_same_directories || index > config.replica_hosts.size() ||
           config.replica_hosts[index - 1] != stored.replica_hosts[index - 1];
  };
  if (std::ranges::none_of(std::views::iota(HolderIndex{1}, stored.replica_count + 1), is_dropped)) return;
  const std::set<HolderIndex> holders = ListNeededHolders(output_directory, stored.replica_hosts.size());
  std::vector<std::string> dropped_hosts;
  for (const HolderIndex index : holders) {
    if (is_dropped(index)) dropped_hosts.push_back(stored.replica_hosts[index - 1]);
  }
  if (dropped_hosts.empty() || holders.size() - dropped_hosts.size() >= 2) return;
  ThrowDroppedReplicas(output_directory,
                       fmt::format("site {} on {}", stored_site.name, fmt::join(dropped_hosts, " and ")));
}

// Manual hosts have the indices of --job, which `metacomm init` may have extended since the last launch.
bool ExtendsSites(const JobDescription& job, const JobDescription& stored) {
  return std::ranges::mismatch(stored.sites, job.sites, {}, &SiteDescription::name, &SiteDescription::name)
             .in1 == stored.sites.end();
}

}  // namespace

std::optional<Path> FindOriginalDirectory(const Path& output_directory) {
  if (!HasJob(output_directory) || ReadHolderState(output_directory).IsReplica()) return std::nullopt;
  const Path origin = ReadOriginDirectory(output_directory);
  return IsOtherDirectoryOfRun(origin, output_directory) ? std::optional(origin) : std::nullopt;
}

void ContinueJob(const Path& output_directory, const Path& job_directory, bool adopts_run, Config& config) {
  const Path own_directory = output_directory / kJobDirectory;
  config.settings.origin_directory = output_directory;
  config.settings.origin_birth_time = ReadBirthTime(output_directory);
  config.settings.origin_inode = ReadInode(output_directory);
  config.settings.origin_host = GetHostName();
  if (!HasJob(output_directory) || !fs::exists(own_directory / kConfigFile)) {
    // The job directory may have been lost, and other hosts accept only the run's job id.
    config.settings.job_id = ReadRunFile(output_directory).value_or(RunFile()).job_id;
    if (!job_directory.empty() || HasJob(output_directory))
      KeepStoredIndices(ReadJobDescription(job_directory.empty() ? own_directory : job_directory), config);
    return;
  }
  Config stored = LoadStoredConfig(own_directory);
  // The stored hosts are reached as they are now, and with this release.
  SiteConfig& stored_site = stored.sites[stored.master_site];
  if (const auto site = std::ranges::find(config.sites, stored_site.name, &SiteConfig::name);
      site != config.sites.end() && site->launcher == stored_site.launcher) {
    stored_site.metacomm_path = site->metacomm_path;
    stored_site.ssh_command = site->ssh_command;
  }
  const bool has_other_job_directory =
      !job_directory.empty() && !fs::equivalent(job_directory, own_directory);
  const bool has_manual_site = HasLauncher(config, LauncherKind::kManual);
  std::optional<Path> original = FindOriginalDirectory(output_directory);
  const JobDescription own_job = ReadJobDescription(own_directory);
  const std::vector<StoreLocation> own_stores = ListJobStores(own_directory, own_job);
  std::vector<JobDescription> later_jobs;
  if (!original && !adopts_run) {
    original = stored.replica_hosts.empty() && !stored.settings.HasReplicaSites()
                   ? AskGatewaysForOriginal(output_directory, stored, config)
                   : AskReplicasForOriginal(output_directory, stored, config, later_jobs);
  }
  if (original && !adopts_run) {
    if (has_other_job_directory || has_manual_site) {
      CheckCopyMayShareJob(output_directory, *original, stored);
    } else {
      SeparateCopy(output_directory, own_stores);
    }
  }
  JobDescription job = ReadJobDescription(own_directory);
  if (has_other_job_directory) {
    JobDescription given_job = ReadJobDescription(job_directory);
    if (!HasStartedRun(output_directory) || (has_manual_site && ExtendsSites(given_job, job)))
      job = std::move(given_job);
  }
  if (!has_manual_site) DropReplacedReplicas(stored, job, config);
  job.stores = own_stores;
  if (!original) {
    for (const JobDescription& later_job : later_jobs) AddLaterSites(later_job, job);
  }
  AddLoggedSites(output_directory, job);
  KeepStoredIndices(job, config);
  if (HasStartedRun(output_directory)) config.settings.stores = job.stores;
  // A copy cannot always be told from a move, so its original may still need every blob.
  if (!adopts_run && HasLog(output_directory) && job.directory_salt == own_job.directory_salt &&
      (original || !IsLaunchedDirectory(output_directory, own_job))) {
    if (!has_manual_site) {
      config.settings.store_salt = GenerateRandomNumber();
    } else if (own_job.GetOriginLocation() != config.settings.GetOriginLocation()) {
      CheckCopyMayShareManualSite(output_directory, own_job);
    }
  }
  AddOwnedTwins(config.settings);
  CheckReplicasAreKept(output_directory, stored, config);
}

}  // namespace metacomm
