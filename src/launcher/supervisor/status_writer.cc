#include "launcher/supervisor/status_writer.h"

#include <fmt/format.h>

#include "launcher/config/job_files.h"
#include "launcher/process/output_pipe.h"
#include "launcher/supervisor/control.h"
#include "launcher/supervisor/status_reader.h"
#include "launcher/takeover/holder_directory.h"
#include "status/stall_detector.h"
#include "status/status_derivation.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr Duration kNotifyTimeout = 60s;

// The temporary runs of `preflight` and mpiexec notify nobody.
CommandLine ReadNotifyCommand(const Path& output_directory) {
  const Path path = FindJobDirectory(output_directory) / kConfigFile;
  if (ReadLaunchPlan(output_directory).value_or(LaunchPlan()).is_temporary || !std::filesystem::exists(path))
    return {};
  return LoadConfig(path).notify_command;
}

}  // namespace

StatusWriter::StatusWriter(Path output_directory)
    : output_directory_(std::move(output_directory)),
      job_(ReadJobDescription(FindJobDirectory(output_directory_))),
      history_(ReadJsonFile(output_directory_ / kStatusHistoryFile)),
      notify_command_(ReadNotifyCommand(output_directory_)) {
  LoadPreviousState();
}

void StatusWriter::SetStandby(bool is_standby) {
  if (!std::exchange(is_standby_, is_standby) || is_standby) return;
  history_ = StatusHistory(ReadJsonFile(output_directory_ / kStatusHistoryFile));
  written_revision_ = 0;
  LoadPreviousState();
}

// A supervisor that replaces a dead one continues its run.
void StatusWriter::LoadPreviousState() {
  const RunStatus previous = ReadRunStatus(output_directory_);
  started_at_ = previous.started_at && !previous.exit_status ? *previous.started_at : GetUnixTime();
  notified_ = previous.exit_status ? NotifiedConditions() : previous.notified;
}

RunStatus StatusWriter::BuildRunStatus(const JobMonitor& monitor) const {
  return {.mode = monitor.mode() == ProcessMode::kMpi        ? JobMode::kMpi
                  : monitor.mode() == ProcessMode::kEnsemble ? JobMode::kEnsemble
                                                             : JobMode::kUnknown,
          .supervisor = SupervisorStatus{GetHostName(), getpid()},
          .master_incarnation = monitor.GetMasterIncarnation(),
          .started_at = started_at_,
          .notified = notified_,
          .queue_reasons = monitor.ListPendingReasons(),
          .request_failures = monitor.ListRequestFailures(),
          .lost_sites = monitor.ListLostSites()};
}

JobStatus StatusWriter::DeriveStatus(const RunStatus& run) const {
  return DeriveJobStatus(job_,
                         ConvertOrDefault<JobStatus>(ReadJsonFile(output_directory_ / kMasterStatusFile)),
                         run, true, GetUnixTime());
}

void StatusWriter::RecordHistory(const JobStatus& status) {
  if (!history_.AddObservation(status, GetUnixTime())) return;
  try {
    WriteStatusFile(output_directory_ / kStatusHistoryFile, history_.Format());
  } catch (const Error&) {
    return;  // The next write has this sample too.
  }
}

void StatusWriter::ObserveStatus(const JobMonitor& monitor) {
  JobStatus status = DeriveStatus(BuildRunStatus(monitor));
  if (HasEnded(status.state) || monitor.outcome()) return;
  const bool is_ensemble = status.mode == JobMode::kEnsemble;
  if (is_ensemble) AddDiskWarning(output_directory_, status);
  if (status.updated_at >= started_at_) RecordHistory(status);
  // The origin may have been lost before its master's first status was mirrored.
  if (notified_.master_host.empty() && status.previous_master_host.empty() &&
      ReadHolderState(output_directory_).IsReplica()) {
    status.previous_master_host =
        ReadMasterCommand(output_directory_).value_or(MasterCommand()).origin_status_host;
  }
  const NotifiedConditions previous = notified_;
  for (JobEvent& event : DetectEvents(status, notified_)) NotifyOfEvent(std::move(event));
  if (notified_ != previous) written_revision_ = 0;
  if (is_ensemble) observed_status_ = std::move(status);
}

void StatusWriter::NotifyOfEvent(JobEvent event) {
  if (notify_command_.empty()) return;
  event.time = GetUnixTime();
  event.output_directory = output_directory_;
  notify_thread_.Submit([this, event] {
    std::string failure;
    try {
      const TimePoint deadline = GetMonotonicTime() + kNotifyTimeout;
      const CommandResult result = RunCommand(notify_command_, FormatJson(event), kNotifyTimeout);
      if (result.exit.IsSuccess()) return;
      failure = fmt::format(
          "{} {}", notify_command_.front(),
          GetMonotonicTime() > deadline ? "exceeded its timeout of 60 s" : result.exit.Describe());
      if (!result.output.empty()) failure += ": " + GetLastLine(result.output);
    } catch (const Error& error) {
      failure = error.what();
    }
    WriteAll(STDERR_FILENO,
             fmt::format("metacomm: the notify command for event {} failed: {}\n", event.event, failure));
  });
}

void StatusWriter::NotifyOfEnd(const RunStatus& run) {
  const JobStatus status = DeriveStatus(run);
  if (status.state == JobState::kCancelled || run.message == kInterruptionMessage) return;
  for (JobEvent& event : DetectEvents(status, notified_)) NotifyOfEvent(std::move(event));
  NotifyOfEvent(DescribeEnd(status));
  WaitForNotifications();
}

// No supervisor is active while no master can be elected, so the first holder that still answers reports it.
void StatusWriter::NotifyOfMissingMaster() {
  const TimePoint now = GetMonotonicTime();
  if (now < next_observation_time_) return;
  next_observation_time_ = now + 1s;
  const HolderState holder = ReadHolderState(output_directory_);
  if (holder.has_live_master || holder.outcome) missing_master_count_ = 0;
  if (!missing_master_count_ ||
      ++*missing_master_count_ < StallDetector(job_.reissue_timeout).minimum_timeout() / 1s)
    return;
  const JobStatus status = ReadJobStatus(output_directory_);
  const auto first = std::ranges::find_if(status.takeover.holders, [](const HolderStatus& other) {
    return other.role != HolderRole::kUnreachable && other.role != HolderRole::kSpare;
  });
  if (status.state == JobState::kStalled && first != status.takeover.holders.end() &&
      first->index == holder.index) {
    NotifyOfEvent({"stalled", status.message});
    missing_master_count_.reset();
  }
}

void StatusWriter::UpdateStatus(const JobMonitor& monitor) {
  if (is_standby_) return NotifyOfMissingMaster();
  if (GetMonotonicTime() >= next_observation_time_ && monitor.mode() != ProcessMode::kUnknown) {
    next_observation_time_ = GetMonotonicTime() + 1s;
    ObserveStatus(monitor);
  }
  const TimePoint start_time = GetMonotonicTime();
  if (monitor.revision() == written_revision_ || start_time < next_write_time_) return;
  WriteStatus(monitor, false);
  next_write_time_ = start_time + 10 * (GetMonotonicTime() - start_time);
}

void StatusWriter::WriteFinalStatus(const JobMonitor& monitor) { WriteStatus(monitor, true); }

void StatusWriter::SetAgent(const AgentPlan& agent, pid_t pid) {
  agents_[agent.name] = {agent.site, agent.host, pid};
}

void StatusWriter::WriteStatus(const JobMonitor& monitor, bool has_finished) {
  RunStatus status = BuildRunStatus(monitor);
  if (is_standby_) {
    status = ReadRunStatus(output_directory_);
    status.mode = JobMode::kEnsemble;
    status.master_incarnation =
        ReadJsonFile(output_directory_ / kMasterStatusFile).value("incarnation", uint64_t{0});
  }
  ProcessTable processes;
  if (has_finished) {
    status.ended_at = GetUnixTime();
    status.exit_status = monitor.outcome()->exit_status;
    status.rank_exit_status = monitor.outcome()->rank_exit_status;
    status.message = monitor.outcome()->message;
  } else {
    for (const auto& [name, agent] : agents_) processes.agents.push_back(agent);
  }
  try {
    // This form omits the empty fields, which would be a third of what every reader parses.
    Json table = processes;
    if (!has_finished)
      table["processes"] =
          std::move(FormatStatusDocument({.processes = monitor.ListProcesses()})["processes"]);
    WriteStatusFile(output_directory_ / kProcessesFile, table);
    WriteStatusFile(output_directory_ / kRunStatusFile, status);
    written_revision_ = monitor.revision();
    if (has_finished) RemoveCancellations(output_directory_);
  } catch (const Error&) {
    written_revision_ = 0;  // Tried again later.
  }
  if (has_finished && !is_standby_) NotifyOfEnd(status);
}

}  // namespace metacomm
