#include "launcher/supervisor/manual_start.h"

#include <fmt/format.h>

#include <algorithm>
#include <list>
#include <thread>

#include "base/system/executable.h"
#include "ensemble/identity/process_code.h"
#include "launcher/agent/node_agent.h"
#include "launcher/config/job_files.h"
#include "launcher/config/placement.h"
#include "launcher/ownership/job_continuity.h"
#include "launcher/ownership/manual_restoration.h"
#include "launcher/ownership/output_directory.h"
#include "launcher/ownership/run_selection.h"
#include "launcher/plan/automatic_workers.h"
#include "launcher/process/child_process.h"
#include "launcher/ssh/ssh_wrapper.h"
#include "launcher/supervisor/control.h"
#include "launcher/supervisor/status_reader.h"
#include "launcher/supervisor/status_writer.h"
#include "launcher/takeover/master_inputs.h"
#include "status/status_text.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

// Late workers take ranks in [kFirstLateRank, 2^31), which no configured worker has.
constexpr Rank kFirstLateRank = 1 << 24;
// For the results that workers hold at --time-limit.
constexpr Duration kTimeLimitDrainTimeout = 500ms;

bool HaveRole(const std::vector<AgentPlan>& agents, ProcessRole role) {
  return std::ranges::any_of(agents, [&](const AgentPlan& agent) { return HasRole(agent, role); });
}

bool IsInputForwarder(pid_t pid) { return ReadMetacommCommand(pid) == "forward-input"; }

// The last plan has the master, if any has.
class ForegroundRun {
 public:
  // `master_input` is invalid at first, and outlives this object for its successor.
  ForegroundRun(const ManualStartOptions& options, std::vector<AgentPlan> plans, FileDescriptor& master_input)
      : master_input_(master_input),
        job_directory_(FindJobDirectory(options.job)),
        program_(options.program),
        host_deadline_(options.host_deadline),
        plans_(std::move(plans)),
        monitor_(plans_,
                 {.drain_timeout = kBatchDrainTimeout,
                  .linger = HaveRole(plans_, ProcessRole::kGateway) || HaveRole(plans_, ProcessRole::kReplica)
                                ? 1s
                                : 0s}),
        signals_(
            loop_, [this] { monitor_.InterruptJob(); },
            [this](pid_t pid, ExitCode exit) {
              for (NodeAgent& agent : agents_) agent.HandleChildExit(pid, exit);
            }) {
    const bool is_in_output_directory = std::filesystem::exists(job_directory_.parent_path() / kRunDirectory);
    directory_ = !options.directory.empty() ? std::filesystem::absolute(options.directory)
                 : is_in_output_directory   ? job_directory_.parent_path()
                                            : job_directory_ / "data";
    if (HaveRole(plans_, ProcessRole::kMaster)) {
      TakeOutputDirectory(options);
    } else if (is_in_output_directory) {
      FollowRun(job_directory_.parent_path());
    }
  }

  // Returns nullopt if the replicas have a run to restore, which needs another ForegroundRun.
  std::optional<int> Run() {
    AdoptOrphans();
    // A process that has taken a provisional run could not serve the one that replaces it.
    const bool is_provisional = launcher_lock_ && IsRunProvisional(directory_);
    if (launcher_lock_) offer_.emplace(directory_, plans_.back().ranges.front().command);
    for (size_t index = 0; index < plans_.size(); ++index) {
      plans_[index].master_command = GetMasterCommand();
      NodeAgentOptions options{
          plans_[index], run_, job_directory_, directory_, master_input_.get(), true, code_directory_.path(),
          true,          0,    host_deadline_};
      options.has_started_master = has_started_master_;
      options.hides_run = is_provisional;
      if (is_provisional && !HasRole(plans_[index], ProcessRole::kMaster)) options.run = {};
      agents_.emplace_back(
          loop_, std::move(options),
          NodeAgent::Callbacks{[this, index](const ProcessState& state) {
                                 has_released_worker_ |= state.is_released;
                                 monitor_.UpdateProcess(index, state);
                               },
                               [](int stream, std::string_view text) { WriteAll(stream, text); }});
    }
    loop_.StartPeriodicTimer(20ms, [this] { SuperviseJob(); });
    loop_.Run();
    if (status_writer_) status_writer_->WaitForNotifications();
    const bool is_replaced = GetOfferState() == RunOffer::State::kReplaced;
    KillChildren(is_replaced ? IsInputForwarder : nullptr);
    agents_.clear();  // They may still be writing files.
    if (is_replaced) return std::nullopt;
    if (GetOfferState() == RunOffer::State::kBlocked)
      throw Error(ErrorCode::kInvalidArgument, offer_->DescribeRefusal());
    if (status_writer_ && !DescribeDirectoryLoss(status_directory_, *supervisor_lock_)) {
      status_writer_->WriteFinalStatus(monitor_);
      if (monitor_.mode() == ProcessMode::kEnsemble)
        LogMessage(FormatSummary(ReadJobStatus(status_directory_)));
    }
    const JobOutcome outcome = *monitor_.outcome();
    if (has_reached_time_limit_) {
      LogMessage("no remaining unit fits the time limit of this host");
      return launcher_lock_ ? kExitInterrupted : kExitSuccess;
    }
    if (!outcome.message.empty()) LogMessage(outcome.message);
    return outcome.exit_status;
  }

 private:
  RunOffer::State GetOfferState() const { return offer_ ? offer_->state() : RunOffer::State::kOffered; }

  void TakeOutputDirectory(const ManualStartOptions& options) {
    directory_ = launcher_lock_.emplace(directory_).path();
    supervisor_lock_ = ProcessLock::TryAcquire(directory_ / kSupervisorLock);
    if (!supervisor_lock_) {
      throw Error(ErrorCode::kInvalidArgument, "another master is running in " + directory_.string());
    }
    Config config = LoadConfig(job_directory_ / kConfigFile);
    ContinueJob(directory_, job_directory_, options.adopts_run, config);
    JobFiles files = ReadJobFiles(job_directory_, true);
    JobDescription job = ParseJobDescription(files[kJobFile]);
    job.earlier_origins = job.ListOriginLocations();
    job.origin_host = GetHostName();
    job.origin_directory = directory_;
    job.origin_birth_time = config.settings.origin_birth_time;
    job.origin_inode = config.settings.origin_inode;
    files[kJobFile] = FormatJobDescription(job);
    WriteJobFiles(directory_ / kJobDirectory, files);
    std::filesystem::remove(directory_ / kLaunchPlanFile);
    QueueLaunch(directory_, options.accepts_changes, options.recomputes, options.adopts_run);
    run_ = SelectRun(directory_, {.config = config,
                                  .master_command = plans_.back().ranges.front().command,
                                  .adopts_run = options.adopts_run,
                                  .accepts_changes = options.accepts_changes});
    std::filesystem::remove(directory_ / kHolderStateFile);
    if (!has_started_master_) {
      RemoveMasterInputs(directory_);
      ForwardStandardInput(directory_);
      master_input_ = TakeStandardInput(directory_);
    }
    status_writer_.emplace(status_directory_ = directory_);
  }

  // Ends with the `metacomm run` that this process joins, whose ports the next run may not have.
  void FollowRun(const Path& output_directory) {
    followed_directory_ = output_directory;
    PinDirectory(output_directory);
    run_ = ReadRunFile(output_directory).value_or(RunFile()).run;
    loop_.StartPeriodicTimer(500ms, [this, output_directory] {
      if (const std::optional<JobOutcome> loss = FindLossOfFollowedRun())
        return monitor_.EndJobWithoutDrain(*loss);
      const RunStatus run = ReadRunStatus(output_directory);
      if (!run.exit_status || !std::filesystem::exists(output_directory / kLaunchPlanFile)) return;
      monitor_.EndJob({*run.exit_status <= kExitFailure ? kExitSuccess : kExitInterrupted,
                       "the run in " + output_directory.string() + " has ended"});
    });
  }

  std::optional<JobOutcome> FindLossOfFollowedRun() const {
    const bool is_lost = !followed_directory_.empty() &&
                         (HasPinnedDirectoryMoved(followed_directory_) ||
                          (run_.id != 0 && HasLostOutputDirectory(followed_directory_, run_.id)));
    if (!is_lost) return std::nullopt;
    return JobOutcome{kExitInterrupted, followed_directory_.string() + " was removed or renamed"};
  }

  CommandLine GetMasterCommand() const {
    if (program_.empty() || !std::filesystem::exists(job_directory_ / kConfigFile)) return {};
    const Config config = LoadConfig(job_directory_ / kConfigFile);
    return GetRankCommand(config.sites[config.master_site], program_);
  }

  // Returns the origin if it is here, and otherwise a replica, unless takeover is impossible.
  LogHolder* FindHolder() {
    LogHolder* found = nullptr;
    for (const NodeAgent& agent : agents_) {
      for (HolderSlot* slot : agent.holder_slots()) {
        if (slot->holder() != nullptr && (found == nullptr || slot->holder()->state().index == kOriginHolder))
          found = slot->holder();
      }
    }
    return found;
  }

  void FollowHolder(const LogHolder& holder) {
    // The agent creates a replica's directory again after its removal.
    const bool is_recreated = !launcher_lock_ && supervisor_lock_ && !supervisor_lock_->IsHeld() &&
                              std::filesystem::exists(status_directory_ / kTakeoverFile);
    if (status_directory_.empty() || is_recreated) {
      supervisor_lock_.reset();
      status_writer_.reset();
      status_directory_ = holder.directory();
      PinDirectory(status_directory_);
      supervisor_lock_ = ProcessLock::TryAcquire(status_directory_ / kSupervisorLock);
      if (supervisor_lock_) status_writer_.emplace(status_directory_);
    }
    const HolderState& state = holder.state();
    if (state.has_seen_master) monitor_.AwaitCommittedEnd();
    if (status_writer_) status_writer_->SetStandby(state.IsStandby());
    if (std::exchange(has_seen_outcome_, state.outcome.has_value()) || !state.outcome) return;
    // A replica stays for the resume of a run that was only stopped.
    if (state.index == kOriginHolder || !state.IsStandby() || state.outcome->exit_status <= kExitFailure) {
      monitor_.EndJob(*state.outcome);
    } else {
      RemoveCancellations(status_directory_);
    }
  }

  // Like a signal, the limit stops only this host. Its master, gateways and replicas serve until then.
  void CheckTimeLimit() {
    const bool is_released = has_released_worker_ && !launcher_lock_ && monitor_.ListProcesses().empty() &&
                             std::ranges::all_of(agents_, [](const NodeAgent& agent) {
                               return !agent.has_ranks() || agent.HaveRanksEnded();
                             });
    if (monitor_.outcome() ||
        (!is_released && GetMonotonicTime() < host_deadline_.value_or(TimePoint::max())))
      return;
    has_reached_time_limit_ = true;
    monitor_.InterruptJob();
    loop_.StartTimer(kTimeLimitDrainTimeout, [this] { monitor_.InterruptJob(); });
  }

  void SuperviseJob() {
    CheckTimeLimit();
    if (GetOfferState() != RunOffer::State::kOffered) monitor_.InterruptJob();
    const LogHolder* holder = FindHolder();
    if (holder != nullptr) FollowHolder(*holder);
    const auto loss = launcher_lock_ ? DescribeDirectoryLoss(directory_, *supervisor_lock_) : std::nullopt;
    if (loss) monitor_.EndJobWithoutDrain({kExitInterrupted, *loss}, kRemovalLinger);
    if (std::ranges::all_of(agents_,
                            [](const NodeAgent& agent) { return agent.DescribeLossOfRun().has_value(); }))
      monitor_.EndJobWithoutDrain({kExitInterrupted, *agents_.front().DescribeLossOfRun()});
    Directive directive = monitor_.UpdateDirective(GetMonotonicTime());
    // A signal stops only this host, and another one takes over the master.
    const bool is_standby = holder != nullptr && holder->state().IsStandby();
    if (!loss && directive.outcome && (is_standby || directive.outcome->message == kInterruptionMessage))
      directive.outcome.reset();
    for (NodeAgent& agent : agents_) agent.ApplyDirective(directive);
    monitor_.TakeWarnings();  // The agents show every exit here.
    if (status_writer_ && !loss) status_writer_->UpdateStatus(monitor_);
    if (std::ranges::all_of(agents_, &NodeAgent::IsStopped)) loop_.Stop();
  }

  FileDescriptor& master_input_;
  const bool has_started_master_ = static_cast<bool>(master_input_);
  Path job_directory_;
  CommandLine program_;
  std::optional<TimePoint> host_deadline_;
  bool has_released_worker_ = false, has_reached_time_limit_ = false;
  Path directory_;
  Path status_directory_;  // The output directory, or the directory of a replica that may take over.
  bool has_seen_outcome_ = false;
  TemporaryDirectory code_directory_;
  std::vector<AgentPlan> plans_;
  JobMonitor monitor_;
  EventLoop loop_;
  SignalHandler signals_;
  Path followed_directory_;
  RunIdentity run_;  // Without one, each process learns it from its peers.
  std::optional<OutputDirectoryLock> launcher_lock_;
  std::unique_ptr<ProcessLock> supervisor_lock_;
  std::optional<StatusWriter> status_writer_;
  std::optional<RunOffer> offer_;
  std::list<NodeAgent> agents_;
};

int RunInForeground(const ManualStartOptions& options, const std::vector<AgentPlan>& plans) {
  for (FileDescriptor master_input;;) {
    if (const std::optional<int> exit_status = ForegroundRun(options, plans, master_input).Run())
      return *exit_status;
  }
}

std::string GetHost(const ManualStartOptions& options) {
  return options.host.empty() ? GetHostName() : options.host;
}

// If a manual site has a command_prefix, replaces this process by the same command under that prefix.
void ApplyCommandPrefix(const ManualStartOptions& options, const std::string& site_name) {
  const Path config_path = FindJobDirectory(options.job) / kConfigFile;
  if (options.skips_command_prefix || !std::filesystem::exists(config_path)) return;
  const Config config = LoadConfig(config_path);
  const auto site = std::ranges::find(config.sites, site_name, &SiteConfig::name);
  if (site == config.sites.end() || site->launcher != LauncherKind::kManual || site->command_prefix.empty())
    return;
  CommandLine arguments = ReadCommandLine();
  arguments.erase(arguments.begin());
  arguments.insert(arguments.begin() + 1, "--no-command-prefix");
  const CommandLine command = MakeSiteCommand(*site, false, arguments);
  execvp(command.front().c_str(), ListStringPointers(command).data());
  ThrowSystemError(
      fmt::format("cannot execute {}, the command_prefix of site {}", command.front(), site_name));
}

int StartRange(const ManualStartOptions& options, const SiteDescription& site, const ProcessRange& range) {
  ApplyCommandPrefix(options, site.name);
  return RunInForeground(
      options, {{.name = site.name, .site = site.name, .host = GetHost(options), .ranges = {range}}});
}

const SiteDescription& SelectSite(const JobDescription& job, const std::string& name) {
  if (name.empty() && job.CountActiveSites() > 1) {
    throw Error(ErrorCode::kInvalidArgument, "--site is required, because the job has several sites");
  }
  return job.sites[name.empty() ? job.origin_site : job.GetSiteIndex(name)];
}

}  // namespace

int StartMaster(const ManualStartOptions& options) {
  const JobDescription job = ReadJobDescription(FindJobDirectory(options.job));
  return StartRange(options, job.sites[job.origin_site],
                    {ProcessRole::kMaster, kMasterRank, 1, options.program});
}

int StartWorkers(const ManualStartOptions& options, std::optional<Rank> first_rank,
                 std::optional<uint32_t> worker_count) {
  // A starting `metacomm run` writes table_program, the workers' command, before the job's description.
  const Path output_directory = options.job;
  while (!exists(output_directory / kJobDirectory / kJobFile) &&
         FindLockHolder(output_directory / kLauncherLock))
    std::this_thread::sleep_for(50ms);
  const JobDescription job = ReadJobDescription(FindJobDirectory(options.job));
  const SiteDescription& site = SelectSite(job, options.site);
  const uint32_t count = worker_count.value_or(CountAutomaticWorkers(site.cores_per_worker));
  const Rank rank =
      first_rank.value_or(kFirstLateRank + GenerateRandomNumber() % (INT32_MAX - kFirstLateRank - count));
  const uint64_t end = uint64_t{rank} + count;
  const bool is_in_site = rank >= site.first_rank && end <= site.first_rank + site.worker_count;
  if (!is_in_site && (rank < job.GetWorldSize() || end > INT32_MAX)) {
    throw Error(
        ErrorCode::kInvalidArgument,
        fmt::format("ranks {} to {} are neither among the {} ranks of site {}, which start at {}, nor "
                    "between the world size {} and 2^31",
                    rank, end - 1, site.worker_count, site.name, site.first_rank, job.GetWorldSize()));
  }
  return StartRange(options, site, {ProcessRole::kWorker, rank, count, options.program});
}

int StartService(const ManualStartOptions& options, ProcessRole role, uint32_t index) {
  const JobDescription job = ReadJobDescription(FindJobDirectory(options.job));
  const bool is_gateway = role == ProcessRole::kGateway;
  const SiteDescription& site = is_gateway ? SelectSite(job, options.site) : job.sites[job.origin_site];
  const size_t count = is_gateway ? site.gateways.size() : job.replicas.size();
  if (index >= count) {
    throw Error(ErrorCode::kInvalidArgument, fmt::format("--index is {}, but site {} has {} {}s", index,
                                                         site.name, count, GetRoleName(role)));
  }
  return StartRange(options, site, MakeServiceRange(role, index));
}

int StartNode(const ManualStartOptions& options) {
  const Path job_directory = FindJobDirectory(options.job);
  const LaunchRequest request{.config = LoadStoredConfig(job_directory), .program = options.program};
  const Config& config = request.config;
  const std::string host = GetHost(options);
  std::vector<AgentPlan> plans = PlanAgents(request, ReadJobDescription(job_directory));
  std::erase_if(
      plans, [&](const AgentPlan& agent) { return !agent.connector_command.empty() || agent.host != host; });
  if (host == config.master_host) {
    const SiteConfig& site = config.sites[config.master_site];
    plans.push_back(
        {.name = site.name,
         .site = site.name,
         .host = host,
         .working_directory = site.working_directory,
         .ranges = {{ProcessRole::kMaster, kMasterRank, 1, GetRankCommand(site, options.program)}}});
  }
  if (plans.empty()) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("{} gives host {} no process at a manual site; --host sets the name of this host",
                            (job_directory / kConfigFile).string(), host));
  }
  const auto get_prefix = [&](const AgentPlan& agent) {
    return std::ranges::find(config.sites, agent.site, &SiteConfig::name)->command_prefix;
  };
  if (std::ranges::adjacent_find(plans, std::not_equal_to(), get_prefix) != plans.end()) {
    throw Error(
        ErrorCode::kInvalidArgument,
        fmt::format("the sites of host {} differ in command_prefix; start each role with its own command",
                    host));
  }
  ApplyCommandPrefix(options, plans.front().site);
  return RunInForeground(options, plans);
}

}  // namespace metacomm
