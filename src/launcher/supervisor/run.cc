#include "launcher/supervisor/run.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "base/checksum.h"
#include "base/quantity.h"
#include "base/text.h"
#include "ensemble/identity/code_pin.h"
#include "ensemble/master/requested_steering.h"
#include "launcher/agent/agent_daemon.h"
#include "launcher/config/emulated_site.h"
#include "launcher/config/job_directory.h"
#include "launcher/emulation/emulated_hosts.h"
#include "launcher/faults/fault_schedule.h"
#include "launcher/ownership/job_continuity.h"
#include "launcher/ownership/manual_restoration.h"
#include "launcher/ownership/output_directory.h"
#include "launcher/ownership/rejoin.h"
#include "launcher/ownership/replica_retirement.h"
#include "launcher/ownership/run_restoration.h"
#include "launcher/ownership/run_selection.h"
#include "launcher/supervisor/console.h"
#include "launcher/supervisor/control.h"
#include "launcher/supervisor/job_monitor.h"
#include "launcher/supervisor/run_extension.h"
#include "launcher/supervisor/status_reader.h"
#include "launcher/supervisor/supervisor.h"
#include "launcher/takeover/holder_directory.h"
#include "launcher/takeover/master_inputs.h"
#include "status/status_text.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr Duration kAgentExitTimeout = 10s;
// Ends a run whose supervisor keeps dying.
constexpr int kMaximumSupervisorRestarts = 10;
// An active supervisor restarts the dead agent of a replica within this time, if the host is well.
constexpr Duration kAgentRestartTimeout = 10s;
// A shutdown signals all processes of the host within this time.
constexpr Duration kShutdownSignalDelay = 2s;
constexpr const char* kMissingRowsMessage = "the job has ended without the appended rows";

bool IsExtension(const std::optional<LaunchPlan>& live_plan, const RunOptions& options) {
  return live_plan && live_plan->program_checksum == ComputeProgramChecksum(options.program) &&
         live_plan->config_text != options.config.text;
}

// A running job keeps its code, so its results would not be those of the files that the command names now.
void CheckPinnedCode(const Path& directory, const LaunchPlan& plan) {
  std::set<std::string> changed_paths;
  std::error_code is_missing;
  for (const auto& entry : std::filesystem::directory_iterator(
           directory / kCodeDirectory / std::to_string(plan.session), is_missing)) {
    for (const Path& path : CodePin(entry.path()).ListChangedOriginals()) changed_paths.insert(path);
  }
  if (changed_paths.empty()) return;
  throw Error(ErrorCode::kInvalidArgument,
              fmt::format("this run differs from the job that is running in {0} in: {1}. Restore that to "
                          "reattach, or end the job with `metacomm cancel {0}` and add --accept-changes",
                          directory.string(), fmt::join(changed_paths, "; ")));
}

void CheckUnitTimeout(const RunOptions& options) {
  const Path& directory = options.output_directory;
  if (!options.overrides_unit_timeout ||
      ReadJobDescription(directory / kJobDirectory).unit_timeout == options.config.settings.unit_timeout)
    return;
  throw Error(ErrorCode::kInvalidArgument,
              fmt::format("--unit-timeout differs from that of the job that is running in {0}; omit it to "
                          "reattach, or end the job with `metacomm cancel {0}` and repeat this command",
                          directory.string()));
}

void PrepareLaunch(RunOptions options, PortReservation& reservation) {
  const Path& directory = options.output_directory;
  ContinueJob(directory, options.job_directory, options.adopts_run, options.config);
  RecordDroppedReplicas(directory, options.config);
  if (!options.job_directory.empty()) ImportJobFiles(options.job_directory, directory / kJobDirectory);
  const bool may_share_job = std::filesystem::exists(directory / kJobDirectory / kJobFile);
  if (options.prepare) options.prepare(directory);
  QueueLaunch(directory, options.accepts_changes, options.recomputes, options.adopts_run);
  for (const char* name : {kRunStatusFile, kProcessesFile, kHolderStateFile})
    std::filesystem::remove(directory / name);
  for (const char* name : {kStandardOutputFile, kStandardErrorFile}) {
    std::error_code is_missing;
    std::filesystem::rename(directory / name, directory / (name + std::string(".1")), is_missing);
  }
  const JobDescription given_job =
      options.job_directory.empty() ? JobDescription() : ReadJobDescription(options.job_directory);
  const PreparedJob prepared =
      PrepareJobDirectory(directory / kJobDirectory, options.config, reservation, given_job.sites);
  // Its existence tells commands that another holder may have gone on, also if this launch fails.
  if (prepared.job.replica_hosts.empty() && !prepared.job.HasReplicaSites()) {
    std::filesystem::remove(directory / kTakeoverFile);
  } else if (std::filesystem::exists(directory / kTakeoverFile)) {
    WriteStatusFile(directory / kTakeoverFile, TakeoverStatus{.reason = "no master has opened the log"});
  }
  if (!prepared.emulated_links.empty() || HasEmulatedHosts(options.config))
    WriteEmulatorConfiguration(directory, prepared.emulated_links);
  const SiteConfig& master_site = options.config.sites[options.config.master_site];
  const CommandLine master_command = GetRankCommand(master_site, options.program);
  options.run = SelectRun(directory, {options.config, master_command, may_share_job, options.adopts_run,
                                      options.accepts_changes});

  const uint64_t previous_session = ReadLaunchPlan(directory).value_or(LaunchPlan()).session;
  LaunchPlan plan{.session = std::max(previous_session + 1, GetUnixMicroseconds()),
                  .run = options.run,
                  .program_checksum = ComputeProgramChecksum(options.program),
                  .config_text = options.config.text,
                  .is_mpiexec = options.is_mpiexec,
                  .is_temporary = options.is_temporary,
                  .has_manual_sites = std::ranges::count(options.config.sites, LauncherKind::kManual,
                                                         &SiteConfig::launcher) != 0,
                  .reserved_ports = reservation.ports(),
                  .agents = PlanAgents(options, prepared.job),
                  .origin_connector_command = MakeOriginConnectorCommand(options)};
  std::erase_if(plan.agents, [](const AgentPlan& agent) { return agent.connector_command.empty(); });
  WriteLaunchPlan(directory, plan);
}

// Returns the working directory as the user's shell names it.
Path GetLogicalWorkingDirectory() {
  const Path path = GetEnvironmentVariable("PWD");
  std::error_code is_missing;
  return path.is_absolute() && std::filesystem::equivalent(path, ".", is_missing)
             ? path
             : std::filesystem::current_path();
}

// The foreground process of a run. The job does not depend on it.
class Launcher {
 public:
  Launcher(RunOptions& options, const ProcessLock& lock)
      : options_(options),
        lock_(lock),
        directory_(options.output_directory),
        signals_(
            loop_, [this] { HandleStopRequest(); },
            [this](pid_t pid, ExitCode exit) {
              if (pid != supervisor_child_) return;
              supervisor_child_ = 0;
              supervisor_exit_ = exit;
              PollJob();
            }) {}

  // `live_plan` is the result of FindLivePlan.
  int Run(std::optional<LaunchPlan> live_plan) {
    if (!live_plan && !options_.is_temporary) {
      const Config& config = options_.config;
      const bool is_restored =
          RestoreRun(directory_, options_.job_directory,
                     {.config = config,
                      .master_command = GetRankCommand(config.sites[config.master_site], options_.program),
                      .adopts_run = options_.adopts_run,
                      .accepts_changes = options_.accepts_changes});
      live_plan = JoinLiveRun(directory_);
      // A running job keeps its revision, so only a launch would apply the changes.
      if (is_restored && options_.accepts_changes &&
          (!live_plan || live_plan->program_checksum != ComputeProgramChecksum(options_.program))) {
        UndoRestoration(directory_);
        ThrowChangedRestoration(directory_);
      }
      if (live_plan && live_plan->program_checksum != ComputeProgramChecksum(options_.program) &&
          options_.match_live_program && !options_.accepts_changes)
        options_.program = options_.match_live_program(directory_);
      // The run may end before it has sent the table.
      if (live_plan && live_plan->program_checksum == ComputeProgramChecksum(options_.program) &&
          live_plan->config_text == options_.config.text && options_.prepare)
        options_.prepare(directory_);
    }
    if (!live_plan) {
      PrepareLaunch(options_, reservation_);
      offer_.emplace(directory_,
                     GetRankCommand(options_.config.sites[options_.config.master_site], options_.program));
      RemoveMasterInputs(directory_);
      if (!options_.should_stop) ForwardStandardInput(directory_);
    } else {
      CheckPinnedCode(directory_, *live_plan);
      CheckUnitTimeout(options_);
    }
    OpenConsole();
    if (IsExtension(live_plan, options_)) {
      console_->PrintMessage(fmt::format("{} the job that is running in {}",
                                         ExtendRun(options_, *live_plan, reservation_, options_.prepare),
                                         directory_.string()));
    } else if (live_plan) {
      if (live_plan->program_checksum != ComputeProgramChecksum(options_.program) ||
          live_plan->config_text != options_.config.text) {
        throw Error(ErrorCode::kInvalidArgument,
                    fmt::format("a job with another program or configuration is running in {0}; repeat its "
                                "command to reattach, or end it with `metacomm cancel {0}`",
                                directory_.string()));
      }
      console_->PrintMessage("reattached to the job that is running in " + directory_.string());
    }
    if (live_plan && options_.accepts_changes) {
      console_->PrintMessage("a running job keeps its revision; cancel it first to accept other changes");
    }
    is_replica_ = ReadHolderState(directory_).IsReplica();
    if (!is_replica_ && !FindLockHolder(directory_ / kSupervisorLock))
      supervisor_child_ = StartSupervisor(directory_);
    loop_.StartPeriodicTimer(20ms, [this] { PollJob(); });
    if (options_.should_stop) {
      loop_.StartPeriodicTimer(100ms, [this] {
        if (interruption_count_ == 0 && options_.should_stop(ReadJobStatus(directory_)))
          ++interruption_count_;
      });
    }
    loop_.Run();
    console_->FinishOutput();
    ResumeIfIncomplete();
    if (const std::optional<std::string> loss = DescribeDirectoryLoss(directory_, lock_)) {
      console_->PrintMessage(*loss);
      return kExitInterrupted;
    }
    if (IsRunReplaced()) throw Error(ErrorCode::kInvalidArgument, offer_->DescribeRefusal());
    unlink((directory_ / kStandardInputFifo).c_str());  // It remains if no agent was started.
    const int exit_status = ReportOutcome();
    return ReportOutputError() && exit_status == kExitSuccess ? kExitFailure : exit_status;
  }

 private:
  // In a shutdown, the supervisor gets SIGTERM as well, and the job is not to be cancelled.
  void HandleStopRequest() {
    const std::optional<LaunchPlan> plan = ReadLaunchPlan(directory_);
    if (signals_.stop_signal() == SIGTERM && interruption_count_ == 0 && plan && HasOtherHosts(*plan))
      forwarding_time_ = GetMonotonicTime() + kShutdownSignalDelay;
    ++interruption_count_;
  }

  // Returns whether there was one. A reader that has closed its pipe needs no more output.
  bool ReportOutputError() {
    const int error = console_->output_error();
    if (error == 0 || error == EPIPE) return false;
    console_->PrintMessage(
        fmt::format("cannot write to standard output: {}{}", std::generic_category().message(error),
                    options_.is_temporary
                        ? ""
                        : "; the program's output is in " + (directory_ / kStandardOutputFile).string()));
    return true;
  }

  bool IsRunReplaced() const { return offer_ && offer_->state() != RunOffer::State::kOffered; }

  void OpenConsole() {
    console_.emplace(directory_, options_.should_stop ? ConsoleLevel::kSilent
                                 : options_.is_quiet  ? ConsoleLevel::kOutput
                                                      : ConsoleLevel::kProgress);
  }

  bool LacksResults() const { return run_status_.message == kMissingResultsMessage; }

  bool LacksAppendedRows() const {
    return options_.has_appended_rows && run_status_.exit_status.value_or(kExitInterrupted) <= kExitFailure &&
           !DescribeDirectoryLoss(directory_, lock_) && !options_.has_appended_rows();
  }

  // A master copies the replicas' log at its start, and adds the rows that a takeover has given up.
  void ResumeIfIncomplete() {
    if (!LacksResults() && !LacksAppendedRows()) return;
    std::unique_ptr<ProcessLock> launcher_lock;
    if (!options_.additional_lock_name.empty()) {
      // The launcher that has the lock resumes the job first.
      std::unique_lock lock(loop_.mutex());
      while (interruption_count_ == 0 && !DescribeDirectoryLoss(directory_, lock_) &&
             !(launcher_lock = ProcessLock::TryAcquire(directory_ / kLauncherLock)))
        loop_.RunOnce(lock, 100ms);
      if (launcher_lock) run_status_ = ReadRunStatus(directory_);
    }
    if (LacksResults()) {
      // Another command may have appended rows, and stored their table.
      const std::optional<LaunchPlan> plan = ReadLaunchPlan(directory_);
      ResumeJob(fmt::format("{}; resuming it to copy them", kMissingResultsMessage),
                !plan || plan->program_checksum == ComputeProgramChecksum(options_.program));
    }
    if (LacksAppendedRows() && options_.prepare)
      ResumeJob(fmt::format("{}; resuming it to add them", kMissingRowsMessage), true);
    if (!LacksAppendedRows()) return;
    run_status_.exit_status = kExitInterrupted;
    run_status_.message = kMissingRowsMessage;
  }

  void ResumeJob(const std::string& message, bool stores_table) {
    if (interruption_count_ > 0 || DescribeDirectoryLoss(directory_, lock_) ||
        !WaitUntil(kAgentExitTimeout, [&] { return !FindLivePlan(directory_); }))
      return;
    console_->PrintMessage(message);
    RunOptions options = options_;
    options.accepts_changes = options.recomputes = options.adopts_run = false;
    if (!stores_table) options.prepare = nullptr;
    try {
      PrepareLaunch(options, reservation_);
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kDiskFull) throw;
      run_status_ = {};
      return;
    }
    OpenConsole();
    has_ended_ = false;
    supervisor_exit_.reset();
    supervisor_child_ = StartSupervisor(directory_);
    loop_.Run();
    console_->FinishOutput();
  }

  void PollJob() {
    if (has_ended_) return;
    if (DescribeDirectoryLoss(directory_, lock_)) {
      has_ended_ = supervisor_child_ == 0;
      if (has_ended_) loop_.Stop();
      return;
    }
    console_->UpdateOutput();
    if (IsRunReplaced() || (options_.is_mpiexec && console_->output_error() != 0))
      interruption_count_ = std::max(interruption_count_, 1);
    if (supervisor_child_ != 0 && forwarded_count_ == interruption_count_) return;
    const std::optional<LockHolder> supervisor = FindLockHolder(directory_ / kSupervisorLock);
    if (supervisor && forwarded_count_ < interruption_count_ && GetMonotonicTime() >= forwarding_time_ &&
        !IsHostShuttingDown(directory_)) {
      if (forwarded_count_ == 0 && ReadHolderState(directory_).IsStandby()) {
        QueueCommand(directory_, {SteeringCommand::Kind::kCancel});
      } else if (!InterruptSupervisor(directory_)) {
        return;
      }
      if (forwarded_count_++ == 0) console_->PrintMessage("stopping");
    }
    if (supervisor) supervisor_time_ = GetMonotonicTime();
    if (supervisor || supervisor_child_ != 0) return;

    run_status_ = ReadRunStatus(directory_);
    const bool is_shutdown = IsHostShuttingDown(directory_) && (interruption_count_ > 0 || !is_replica_);
    if (is_replica_ && !run_status_.exit_status && !is_shutdown &&
        GetMonotonicTime() < supervisor_time_ + kAgentRestartTimeout)
      return;
    const bool has_exited = supervisor_exit_ && supervisor_exit_->signal == 0;
    if (run_status_.exit_status || has_exited || is_replica_ || is_shutdown ||
        ++restart_count_ > kMaximumSupervisorRestarts ||
        !std::filesystem::exists(directory_ / kLaunchPlanFile)) {
      has_ended_ = true;
      return loop_.Stop();
    }
    console_->PrintMessage("the supervisor has died (restarting it)");
    forwarded_count_ = 0;
    supervisor_child_ = StartSupervisor(directory_);
  }

  int ReportOutcome() {
    if (!run_status_.exit_status && IsHostShuttingDown(directory_)) {
      console_->PrintMessage(
          "this host has stopped after SIGTERM, and the others go on; the same command rejoins or resumes "
          "the job");
      return kExitInterrupted;
    }
    if (!run_status_.exit_status) {
      std::error_code ignored;
      const bool is_full = std::filesystem::space(directory_, ignored).available < (1 << 20);
      console_->PrintMessage(is_full ? fmt::format("no space is left on the file system of {}; free some, "
                                                   "and the same command resumes the job",
                                                   directory_.string())
                                     : "the supervisor ended without recording an outcome in " +
                                           directory_.string());
      return kExitInterrupted;
    }
    const JobStatus status = ReadJobStatus(directory_);
    const bool is_ensemble = status.mode == JobMode::kEnsemble;
    // The limit may have been raised after the last result.
    const bool needs_more_units =
        *run_status_.exit_status <= kExitFailure && status.state == JobState::kInterrupted;
    const int exit_status = needs_more_units ? kExitInterrupted : *run_status_.exit_status;
    if (is_ensemble && exit_status != kExitInvalidUsage &&
        !(options_.is_quiet && exit_status == kExitSuccess)) {
      console_->PrintMessage(fmt::format("{} after {}: {}", GetStatusName(status.state),
                                         FormatDuration(GetMonotonicTime() - start_time_),
                                         FormatSummary(status)));
    }
    for (const std::string& warning :
         exit_status == kExitInvalidUsage ? std::vector<std::string>() : status.result_warnings)
      console_->PrintMessage("warning: " + warning);
    const std::string& message = run_status_.message;
    if (!message.empty() && !(is_ensemble && message == GetStatusName(status.state)))
      console_->PrintMessage(message);
    if (is_ensemble && exit_status == kExitInterrupted && !options_.is_temporary) {
      console_->PrintMessage("the same command resumes the job");
    }
    if (status.failed_count > 0 && exit_status == kExitFailure && !options_.is_temporary) {
      console_->PrintMessage(
          fmt::format("`metacomm failures {0}` shows the causes, and `metacomm retry {0}` clears them",
                      directory_.string()));
    }
    const int rank_exit_status = run_status_.rank_exit_status;
    return options_.is_mpiexec && rank_exit_status != 0 ? rank_exit_status : exit_status;
  }

  RunOptions& options_;
  const ProcessLock& lock_;
  const Path& directory_;
  TimePoint start_time_ = GetMonotonicTime();
  EventLoop loop_;
  SignalHandler signals_;
  PortReservation reservation_;
  std::optional<Console> console_;
  pid_t supervisor_child_ = 0;  // 0 if the supervisor is not a running child of this process.
  std::optional<ExitCode> supervisor_exit_;
  bool is_replica_ = false;                  // The supervisor is then a thread of the agent.
  TimePoint supervisor_time_ = start_time_;  // When it was last seen running.
  TimePoint forwarding_time_;                // The earliest, for an interruption.
  int interruption_count_ = 0;
  int forwarded_count_ = 0;
  int restart_count_ = 0;
  bool has_ended_ = false;
  std::optional<RunOffer> offer_;
  RunStatus run_status_;
};

}  // namespace

uint64_t ComputeProgramChecksum(const CommandLine& program) { return ComputeChecksum(Serialize(program)); }

int RunJob(RunOptions options) {
  if (!options.fault_schedule.empty()) {
    LoadFaultSchedule(options.fault_schedule);
    options.fault_schedule = std::filesystem::absolute(options.fault_schedule);
  }
  const Path path = ResolveRunDirectory(options.output_directory);
  if (!ReadLaunchPlan(path) && std::filesystem::exists(path / kLaunchPlanFile) &&
      FindLockHolder(path / kSupervisorLock)) {
    throw Error(
        ErrorCode::kInvalidArgument,
        fmt::format("another release of metacomm runs the job in {0}; wait for its end, or end it with "
                    "`metacomm cancel {0}`, and repeat this command",
                    path.string()));
  }
  // After a takeover, the agent here may outlive the supervisor of a run that has ended.
  WaitUntil(kAgentExitTimeout, [&] { return !FindLivePlan(path) || !ReadRunStatus(path).exit_status; });
  // The launcher of an extension runs beside any that is attached, and excludes only other extensions.
  const std::optional<LaunchPlan> live_plan = FindLivePlan(path);
  if (IsExtension(live_plan, options))
    options.additional_lock_name = fmt::format("extension-{}", live_plan->extension_count);
  const bool is_additional = live_plan && !options.additional_lock_name.empty();
  const OutputDirectoryLock directory(
      path, is_additional
                ? fmt::format("{}/{}{}", kRunDirectory, options.additional_lock_name, kLockExtension)
                : kLauncherLock);
  options.config.settings.origin_alias =
      (GetLogicalWorkingDirectory() / options.output_directory).lexically_normal();
  options.output_directory = directory.path();
  if (HasEmulatedHosts(options.config)) {
    BindEmulatedSites(directory.path(), options.config);
    EmulatedHosts::WriteHostTable(directory.path(), options.config);
  }
  return Launcher(options, directory.lock()).Run(is_additional ? live_plan : FindLivePlan(directory.path()));
}

}  // namespace metacomm
