#include "launcher/supervisor/status_reader.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <csignal>
#include <numeric>
#include <utility>

#include "base/files/file_age.h"
#include "base/text.h"
#include "ensemble/master/generations/retry_request.h"
#include "ensemble/master/requested_steering.h"
#include "launcher/config/job_files.h"
#include "launcher/ownership/job_continuity.h"
#include "launcher/supervisor/supervisor.h"
#include "launcher/takeover/holder_directory.h"
#include "result_log/reader/result_reader.h"
#include "result_log/replication/given_up_log.h"
#include "status/status_derivation.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

// The last status of a master that was stopped or killed lags behind its log.
void ReadCountsFromLog(const Path& output_directory, JobStatus& status) {
  // The units of a study's log include folds and replaced results.
  if (!status.stages.empty()) return;
  try {
    const ResultReader reader(output_directory);
    const LogState& state = reader.state();
    status.unit_count = state.job ? state.job->unit_count : 0;
    status.saved_count = state.saved_units.size();
    status.failed_count = state.failed_units.size();
    status.saved_bytes = state.saved_size;
    std::vector<uint64_t> counts = ListSiteSavedCounts(state.site_saved_counts, status.sites.size());
    if (counts.size() > 1 && state.GetUnitLimit() != INT64_MAX &&
        std::reduce(counts.begin(), counts.end()) > status.saved_count)
      counts = ListSiteSavedCounts(CountSiteResults(output_directory, state.saved_units), counts.size());
    // A log of format version 1 has not counted them all.
    if (std::reduce(counts.begin(), counts.end()) < status.saved_count) {
      for (size_t index = 0; index < counts.size(); ++index)
        counts[index] = std::max(counts[index], status.sites[index].saved_count);
    }
    ApportionSavedCount(counts, status);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotFound && status.state != JobState::kError)
      status.message = error.what();
  }
}

// Whether the log has a `metacomm limit` that no master has seen: a queued one, which readers apply, or one
// that was committed with the end of the run.
bool HasUnreportedLimit(const Path& output_directory, const JobStatus& status) {
  const LogDirectory log = GetLogDirectory(output_directory);
  if (std::ranges::count(log.ListCommands(), SteeringCommand::Kind::kLimit, &SteeringCommand::kind) != 0)
    return true;
  if (!log.ReadCommittedSteering().end) return false;
  try {
    const ResultReader reader(output_directory);
    const LogState& state = reader.state();
    return state.job && state.addition_position == 0 && state.job->unit_count != status.unit_count;
  } catch (const Error&) {
    return false;
  }
}

void ApplyUnreportedLimit(const Path& output_directory, JobStatus& status) {
  if (status.state == JobState::kRefused || status.state == JobState::kError ||
      !HasUnreportedLimit(output_directory, status))
    return;
  ReadCountsFromLog(output_directory, status);
  if (status.unit_count > 0 && status.saved_count + status.failed_count == status.unit_count) {
    status.state = status.failed_count == 0 ? JobState::kComplete : JobState::kFailed;
    status.message.clear();
  } else if (status.state != JobState::kCancelled) {
    status.state = JobState::kInterrupted;
  }
}

// A `metacomm retry` of a stopped job discards its units when the job runs.
void ApplyPendingRetries(const Path& output_directory, JobStatus& status) {
  if (ReadRequestedSteering(output_directory).pending_retries.empty()) return;
  try {
    const ResultReader reader(output_directory);
    const LogState& state = reader.state();
    RangeSet units = SelectPendingRetryUnits(output_directory, state);
    if (!status.stages.empty()) units.Erase(state.withdrawn_units);
    if (units.empty()) return;
    const auto count_remaining = [&](const RangeSet& outcomes, uint64_t count) {
      if (status.stages.empty()) count = outcomes.size();
      return count - std::min(count, outcomes.Intersect(units).size());
    };
    status.saved_count = count_remaining(state.saved_units, status.saved_count);
    status.failed_count = count_remaining(state.failed_units, status.failed_count);
    // The log does not give the stage of a unit. Without a remaining failure, none is needed.
    for (StageStatus& stage : status.stages) {
      if (status.failed_count > 0) break;
      status.unit_count += stage.blocked_count;
      stage.ready_count += std::exchange(stage.failed_count, 0);
      stage.waiting_count += std::exchange(stage.blocked_count, 0);
    }
    status.saved_bytes =
        state.saved_size / std::max<uint64_t>(state.saved_units.size(), 1) * status.saved_count;
    std::vector<uint64_t> counts = ListSiteSavedCounts(state.site_saved_counts, status.sites.size());
    if (!status.stages.empty())
      std::ranges::transform(status.sites, counts.begin(), &SiteStatus::saved_count);
    for (const RetryRequest& retry : ListPendingRetries(output_directory, state)) {
      const std::vector<uint64_t> discarded_counts = ListSiteSavedCounts(retry.site_counts, counts.size());
      for (size_t index = 0; index < counts.size(); ++index)
        counts[index] -= std::min(counts[index], discarded_counts[index]);
    }
    ApportionSavedCount(counts, status);
    if (status.state == JobState::kComplete || status.state == JobState::kFailed) {
      status.state = JobState::kInterrupted;
      status.message =
          "`metacomm retry` has selected units; repeat the `metacomm run` command to compute them";
    }
  } catch (const Error& error) {
    status.warnings.emplace_back(error.what());
  }
}

bool MayHaveGoneOnElsewhere(const Path& output_directory) {
  return std::filesystem::exists(output_directory / kTakeoverFile) &&
         !GetLogDirectory(output_directory).IsKnownLatest();
}

TakeoverStatus ReadTakeoverStatus(const Path& output_directory, const JobDescription& job, bool has_ended) {
  if (job.GetHolderCount() == 1) return {.reason = "the log has no replicas; see log_replicas"};
  if (has_ended) return {.reason = "the job is not running"};
  const Json stored = ReadJsonFile(output_directory / kTakeoverFile);
  if (stored.empty()) return {.reason = "no replica on another host has answered"};
  return ConvertOrDefault<TakeoverStatus>(stored);
}

// The master's report may precede the command, or be that of an earlier launch.
void AddRequestedDrains(const Path& output_directory, const SteeringState& steering, JobStatus& status) {
  for (size_t index = 0; index < status.sites.size(); ++index) {
    std::string& drain = status.sites[index].drain;
    if (!steering.IsSiteDraining(index)) {
      drain.clear();
    } else if (steering.IsSiteAbandoned(index)) {
      drain = "abandoned";
    } else if (drain != "drained") {
      drain = HasEnded(status.state) && !MayRunElsewhere(output_directory, status) ? "drained" : "draining";
    }
  }
}

void AddGivenUpWarnings(const Path& output_directory, JobStatus& status) {
  std::error_code is_missing;
  for (const Path& copy :
       std::filesystem::directory_iterator(output_directory / kGivenUpDirectory, is_missing)) {
    if (const std::optional<std::string> commands = ReadFileIfExists(copy / kGivenUpCommandsFile)) {
      status.result_warnings.push_back(fmt::format(
          "`metacomm takeover` has given up these commands, so repeat those that still apply: {}",
          fmt::join(SplitText(std::string_view(*commands).substr(0, commands->size() - 1), '\n'), ", ")));
    }
    const std::optional<std::string> list = ReadFileIfExists(copy / kGivenUpUnitsFile);
    if (!list || list->empty()) continue;
    status.result_warnings.push_back(
        fmt::format("`metacomm takeover` has given up the results of {} units, which are computed again; {} "
                    "lists them, and `metacomm export {}` has them",
                    std::ranges::count(*list, '\n'), (copy / kGivenUpUnitsFile).string(), copy.string()));
  }
}

void AddProcesses(const Path& output_directory, bool is_supervised, JobStatus& status) {
  // After a reboot, the recorded ids belong to other processes.
  if (!is_supervised && !FindLivePlan(output_directory)) return;
  const auto table = ConvertOrDefault<ProcessTable>(ReadJsonFile(output_directory / kProcessesFile));
  const auto is_running = [is_supervised, host = GetHostName()](const auto& process) {
    return process.host == host ? kill(process.pid, 0) == 0 || errno == EPERM : is_supervised;
  };
  std::ranges::copy_if(table.processes, std::back_inserter(status.processes), is_running);
  std::ranges::copy_if(table.agents, std::back_inserter(status.agents), is_running);
}

}  // namespace

RunStatus ReadRunStatus(const Path& output_directory) {
  return ConvertOrDefault<RunStatus>(ReadJsonFile(output_directory / kRunStatusFile));
}

bool MayHaveOrphanedHosts(const Path& output_directory) {
  const std::optional<LaunchPlan> plan = ReadLaunchPlan(output_directory);
  return plan && !ReadRunStatus(output_directory).exit_status &&
         std::ranges::count(plan->agents, AgentPlacement::kFixedHost, &AgentPlan::placement) != 0;
}

bool MayRunElsewhere(const Path& output_directory, const JobStatus& status) {
  return status.state == JobState::kInterrupted && !FindOriginalDirectory(output_directory) &&
         (MayHaveGoneOnElsewhere(output_directory) || MayHaveOrphanedHosts(output_directory));
}

void AddDiskWarning(const Path& output_directory, JobStatus& status) {
  std::error_code error;
  const std::filesystem::space_info space =
      std::filesystem::space(output_directory / kResultLogDirectory, error);
  if (error) return;
  CheckDiskSpace(space.available, space.capacity, status);
  if (status.state == JobState::kStalled && !status.is_current && space.available == 0)
    status.message = "no space is left on the disk of the output directory, and " + status.message;
}

JobStatus ReadJobStatus(const Path& output_directory, bool includes_processes) {
  JobDescription job = ReadJobDescription(FindJobDirectory(output_directory));
  const HolderState holder = ReadHolderState(output_directory);
  job.master_site = job.GetHolderSite(holder.master_index.value_or(kOriginHolder));
  const bool is_supervised = FindLockHolder(output_directory / kSupervisorLock).has_value();
  const RunStatus run = ReadRunStatus(output_directory);
  // The master's clock may differ from this host's.
  const std::optional<Duration> age =
      is_supervised ? MeasureFileAge(output_directory / kMasterStatusFile, output_directory / kRunDirectory)
                    : std::nullopt;
  auto status = ConvertOrDefault<JobStatus>(ReadJsonFile(output_directory / kMasterStatusFile));
  const double master_time = age ? status.updated_at + ToSeconds(*age) : GetUnixTime();
  status = DeriveJobStatus(job, std::move(status), run, is_supervised, master_time);
  status.output_directory = std::filesystem::absolute(output_directory);
  const SteeringState steering = ReadRequestedSteering(output_directory);
  status.excluded_hosts = steering.excluded_hosts;
  AddRequestedDrains(output_directory, steering, status);
  if (run.message == kMissingResultsMessage) status.state = JobState::kInterrupted;
  if (status.state == JobState::kInterrupted || status.state == JobState::kCancelled ||
      status.state == JobState::kError) {
    ReadCountsFromLog(output_directory, status);
  }
  if (HasEnded(status.state)) {
    ApplyUnreportedLimit(output_directory, status);
    ApplyPendingRetries(output_directory, status);
  }
  // The report is that of the previous run's master.
  if (status.state == JobState::kStarting && status.incarnation != 0 &&
      (!status.started_at || status.updated_at < *status.started_at)) {
    ReadCountsFromLog(output_directory, status);
    status.message.clear();
  }
  if (status.state == JobState::kStarting) ApplyPendingRetries(output_directory, status);
  AddDiskWarning(output_directory, status);
  status.takeover = ReadTakeoverStatus(output_directory, job, HasEnded(status.state));
  if (status.state == JobState::kInterrupted && MayHaveGoneOnElsewhere(output_directory)) {
    status.is_current = false;
    status.takeover.reason = "the job is not running here";
    status.warnings.emplace_back(
        "the job was not stopped here, and may have gone on elsewhere; ask on a replica's host");
  }
  // The master may have been lost before its first status was mirrored.
  const bool has_report = status.incarnation != 0 && status.updated_at >= status.started_at.value_or(0);
  if (status.state == JobState::kStarting && !has_report && holder.has_seen_master &&
      !holder.has_live_master &&
      std::ranges::count(status.takeover.holders, HolderRole::kMaster, &HolderStatus::role) == 0) {
    status.state = JobState::kStalled;
    status.message = status.takeover.reason;
  }
  AddGivenUpWarnings(output_directory, status);
  std::ranges::copy(status.result_warnings, std::back_inserter(status.warnings));
  std::ranges::copy(status.rejected_workers, std::back_inserter(status.warnings));
  std::erase_if(status.sites, [&](const SiteStatus& site) {
    return site.saved_count == 0 &&
           std::ranges::find(job.sites, site.name, &SiteDescription::name)->IsRetired();
  });
  if (includes_processes) AddProcesses(output_directory, is_supervised, status);
  return status;
}

}  // namespace metacomm
