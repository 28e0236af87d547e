#include "launcher/agent/node_agent.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <csignal>

#include "base/system/process_status.h"
#include "base/system/processor_count.h"
#include "ensemble/worker/resources/host_resources.h"
#include "launcher/agent/restart_policy.h"
#include "launcher/agent/spawn_options.h"
#include "launcher/batch/slurm_commands.h"
#include "launcher/config/job_files.h"
#include "launcher/plan/automatic_workers.h"
#include "launcher/process/remaining_processes.h"
#include "launcher/process/replay_tracer.h"
#include "launcher/process/startup_watchdog.h"
#include "liveness/liveness_timing.h"
#include "store/blob_directory.h"
#include "wire/directory_layout.h"
#include "wire/rank_restart.h"

namespace metacomm {
namespace {

// Starting takes about 1 ms per process, during which no exit is reported.
constexpr Duration kStartRoundDuration = 5ms;
constexpr Duration kTerminationTimeout = 3s;
constexpr off_t kMaximumLogSize = 64 << 20;

int GetStopSignal(StopStage stage, ProcessRole role) {
  if (stage == StopStage::kDraining) return IsDrainedFirst(role) ? SIGTERM : 0;
  return stage == StopStage::kKilling || role == ProcessRole::kWorker ? SIGKILL : SIGTERM;
}

bool StartsRanks(const ProcessRange& range) { return IsRank(range.role) && !range.command.empty(); }

}  // namespace

struct NodeAgent::Process {
  const ProcessRange* range = nullptr;
  ProcessState state;
  TimePoint start_time;
  std::optional<RemainingProcesses> remaining_processes;  // After its exit.
  StartupWatchdog startup_watchdog;
  uint8_t successor_count = 0;      // See ProcessRecord::BeginSuccessor.
  bool is_requested_start = false;  // A gateway has asked for this rank.
  bool is_waiting_for_mode = false;
  bool is_idle_spare = false;  // A spare gateway that has not been needed yet.
  std::unique_ptr<ProcessRecord> record;
  std::optional<HolderSlot> holder_slot;
  std::vector<std::unique_ptr<OutputPipe>> pipes;  // Standard output, then standard error.
};

NodeAgent::NodeAgent(EventLoop& loop, NodeAgentOptions options, Callbacks callbacks)
    : loop_(loop),
      options_(std::move(options)),
      callbacks_(std::move(callbacks)),
      job_(ReadJobDescription(options_.job_directory)),
      allocations_(loop, options_, job_,
                   {callbacks_,
                    [this](const ProcessRange& range, const ProcessState& state) {
                      return MakeSpawnOptions(options_, job_, range, state, nullptr);
                    },
                    std::bind_front(&NodeAgent::WriteLog, this)}) {
  RaiseDescriptorLimit();
  const AgentPlan& plan = options_.plan;
  // It depends on a variable of the job step.
  const uint32_t automatic_worker_count =
      std::ranges::any_of(plan.ranges, &ProcessRange::has_additional_workers)
          ? CountAutomaticWorkers(job_.sites[job_.GetSiteIndex(plan.site)].cores_per_worker)
          : 0;
  const std::string resources_variable = FormatHostResourcesVariable(DetectHostResources());
  RemoveJobStepVariables();
  SetVariables(job_.variables);
  bool needs_gateways = false;
  for (const ProcessRange& range : plan.ranges) {
    // Without a supervisor, only the gateways tell it that no further allocation is needed.
    needs_gateways |= range.role == ProcessRole::kAllocation;
    if (range.command.empty() || range.role == ProcessRole::kAllocation) continue;
    if (range.role == ProcessRole::kWorker && !host_deadline_) {
      worker_variables_ = BindStepsToNode(options_.directory / "workers",
                                          job_.sites[job_.GetSiteIndex(plan.site)].cores_per_worker);
      worker_variables_.push_back(resources_variable);
      host_deadline_.emplace(loop_, options_.host_deadline, [this] {
        for (const auto& [pid, process] : running_processes_) {
          if (process->record) process->record->SetHostDeadline(GetHostDeadline());
        }
      });
    }
    // The site's supervisor takes an agent that the gateways do not hear for missing.
    needs_gateways |=
        IsRank(range.role) || range.role == ProcessRole::kReplica || !plan.site_connector_command.empty();
    for (uint32_t offset = 0; offset < range.count; ++offset)
      needs_gateways |= AddProcess(range, range.role, range.first_index + offset).is_idle_spare;
    if (range.has_additional_workers) {
      for (uint32_t index = 1; index < automatic_worker_count; ++index)
        AddProcess(range, range.role, GetAdditionalRank(range.first_index, index));
    }
  }
  if (needs_gateways) {
    const ProcessContext context{
        .job = job_,
        .secret = ReadFile(options_.job_directory / kSecretFile),
        .job_directory = options_.job_directory,
        .site = job_.GetSiteIndex(plan.site),
        .rank = options_.agent_id,
        .incarnation = GetUnixMicroseconds(),
        .host = plan.host,
        .data_directory = HasRole(plan, ProcessRole::kWorker) ? options_.directory : Path(),
        .run = options_.hides_run ? RunIdentity() : options_.run,
        .launch_id = options_.session};
    site_monitor_.emplace(job_, context.site, plan.host, GetMonotonicTime(), options_.master_silence);
    master_site_probe_.emplace(loop_, job_, context.site, plan.host);
    site_client_ = std::make_unique<AgentUplink>(loop_, context, MakeGatewayCallbacks());
    loop_.StartPeriodicTimer(SiteMonitor::kUpdateInterval, [this] { FollowSite(); });
  }
  loop_.StartPeriodicTimer(100ms, [this] {
    for (const auto& [pid, process] : running_processes_) {
      ReadRecord(*process);
      KillFrozenRank(*process);
    }
    FinishExitedProcesses();
  });
}

NodeAgent::~NodeAgent() = default;

NodeAgent::Process& NodeAgent::AddProcess(const ProcessRange& range, ProcessRole role, uint32_t index) {
  Process& process = *processes_.emplace_back(std::make_unique<Process>());
  process.range = &range;
  process.state = {.role = role,
                   .index = index,
                   .host = options_.plan.host,
                   .data_directory = GetDataDirectory(options_, role, index),
                   .is_reissued = role == ProcessRole::kWorker && job_.mpi_reissue.is_enabled()};
  if (role == ProcessRole::kMaster || role == ProcessRole::kReplica) CreateHolderSlot(process);
  if (role == ProcessRole::kGateway) {
    const SiteIndex site = job_.GetSiteIndex(options_.plan.site);
    process.is_idle_spare = job_.sites[site].IsSpareGateway(index) &&
                            !HasServedStore({.job = job_,
                                             .site = site,
                                             .rank = index,
                                             .host = options_.plan.host,
                                             .data_directory = process.state.data_directory,
                                             .run = options_.run});
  }
  if (!process.is_idle_spare) QueueStart(process);
  return process;
}

SiteClient::Callbacks NodeAgent::MakeGatewayCallbacks() {
  return {.on_connected = [this](size_t) { ReportRanks(); },
          .on_disconnected = [this](size_t index) { site_monitor_->HandleDisconnection(index); },
          .on_frame =
              [this](size_t index, FrameType type, const SharedBytes& frame) {
                if (type == FrameType::kRestartRank) RestartRank(Deserialize<ProcessId>(frame));
                if (type == FrameType::kSiteSurvey && on_survey_) on_survey_(Deserialize<SiteSurvey>(frame));
                if (type == FrameType::kRunState)
                  site_monitor_->HandleRunState(index, Deserialize<RunState>(frame));
              }};
}

void NodeAgent::FollowSite() {
  const bool expects_master = std::ranges::any_of(holder_slots_, [](HolderSlot* slot) {
    return slot->holder() != nullptr && slot->holder()->state().has_live_master;
  });
  site_monitor_->AdvanceTime(GetMonotonicTime(), !HasStaleMaster(), expects_master);
  master_site_probe_->UpdateProbes(site_monitor_->IsIsolated(), GetMonotonicTime());
  const std::optional<RunState> end = site_monitor_->GetFinalState();
  for (const auto& process : processes_) {
    ProcessState& state = process->state;
    if (state.has_ended) continue;
    if (state.role == ProcessRole::kMaster) {
      const std::optional<LostSites> sites = site_monitor_->FindLostSites();
      if (sites && std::exchange(state.lost_sites, *sites) != *sites) callbacks_.on_state(state);
    }
    if (process->is_idle_spare && site_monitor_->IsSpareNeeded(state.index)) {
      WriteLog(state, "this spare starts, because a gateway of the site does not answer");
      process->is_idle_spare = false;
      QueueStart(*process);
    }
    // That ends a manual start, unless the replica's holder awaits the committed end.
    if (end && state.role == ProcessRole::kReplica && !std::exchange(state.is_finished, true)) {
      state.is_aborted = end->is_aborted;
      callbacks_.on_state(state);
    }
    if (!end || !(state.role == ProcessRole::kWorker || process->is_idle_spare)) continue;
    if (state.pid == 0) {
      state.has_ended = state.is_finished = true;
      state.is_aborted = end->is_aborted;
      callbacks_.on_state(state);
    } else if (!process->record->IsFinished()) {
      // It is still starting, or runs a copy that nobody needs.
      if (end->is_aborted) process->record->SetAborted();
      process->record->SetFinished();
      kill(state.pid, SIGKILL);
    }
  }
}

bool NodeAgent::HasStaleMaster() const {
  return std::ranges::count(holder_slots_, ProcessRole::kMaster, &HolderSlot::GetRole) != 0 &&
         !HasLiveMaster();
}

bool NodeAgent::HasLiveMaster() const {
  return std::ranges::any_of(holder_slots_, [](HolderSlot* slot) {
    return slot->holder() ? slot->holder()->state().has_live_master : slot->GetRole() == ProcessRole::kMaster;
  });
}

std::optional<std::string> NodeAgent::DescribeLossOfRun() const {
  // A host with only replicas stays for the resume of a run that was stopped.
  const bool has_only_replicas = !has_ranks() && !HasRole(options_.plan, ProcessRole::kGateway);
  if (!site_monitor_ || HasLiveMaster() || has_only_replicas || allocations_.IsBusy()) return std::nullopt;
  // After the ensemble, workers take as long as they like, but a holder still waits for the outcome.
  if (site_monitor_->GetFinalState() && holder_slots_.empty()) return std::nullopt;
  return site_monitor_->DescribeLossOfRun(master_site_probe_->IsRefused());
}

void NodeAgent::ReportRanks() {
  if (!job_.mpi_reissue.is_enabled() || std::ranges::none_of(options_.plan.ranges, StartsRanks)) return;
  AgentRanks report;
  for (const auto& process : processes_) {
    if (process->state.is_reissued) report.ranks.Insert(process->state.index);
  }
  // Taking over at most doubles the load of a full host.
  const uint32_t limit = std::max<uint32_t>(report.ranks.size() - adopted_count_, GetProcessorCount());
  report.spare_count = limit - std::min(limit, adopted_count_);
  SendToGateways(FrameType::kAgentRanks, Serialize(report));
}

void NodeAgent::SendToGateways(FrameType type, ByteView content) {
  for (size_t index = 0; site_client_ && index < site_client_->GetGatewayCount(); ++index)
    site_client_->Send(index, type, content);
}

Duration NodeAgent::GetMasterSilence() const {
  return site_monitor_ ? site_monitor_->GetMasterSilence() : Duration::max();
}

void NodeAgent::RestartRank(ProcessId dead) {
  if (directive_.stop_stage != StopStage::kRunning) return;
  SetJobMode(ProcessMode::kMpi);
  const auto entry = std::ranges::find_if(processes_, [&](const auto& process) {
    return process->state.is_reissued && process->state.index == dead.rank;
  });
  if (entry == processes_.end()) {
    const auto range = std::ranges::find_if(options_.plan.ranges, StartsRanks);
    Process& process = AddProcess(*range, ProcessRole::kWorker, dead.rank);
    process.state.incarnation = dead.incarnation;
    process.is_requested_start = true;
    ++adopted_count_;
    return ReportRanks();
  }
  ProcessState& state = (*entry)->state;
  if (dead.incarnation != 0 && state.incarnation > dead.incarnation) return;
  // A request is repeated until the new process connects, and incarnation 0 does not tell the two apart.
  if (std::exchange((*entry)->is_requested_start, true) && dead.incarnation == 0 && !state.has_ended) return;
  if (state.pid != 0) {
    kill(state.pid, SIGKILL);
  } else if (state.has_ended) {
    state.has_ended = state.is_finished = false;
    QueueStart(**entry);
  }
  // The clock of another host may be ahead.
  minimum_incarnation_ = std::max(minimum_incarnation_, dead.incarnation + 1);
}

void NodeAgent::CreateHolderSlot(Process& process) {
  const auto follow_task = [this, &process] {
    if (process.state.pid == 0) return QueueStart(process);
    if (process.holder_slot->GetRole() != process.state.role) kill(process.state.pid, SIGKILL);
  };
  // This host may later run that master, so its code is pinned now.
  const auto pin_code = [this](const MasterCommand& master) {
    SpawnOptions options{.command = master.command, .working_directory = master.working_directory};
    if (options.command.front() != kMetacommCommand) UsePinnedCode(options_, ProcessRole::kMaster, options);
  };
  LogHolder::Callbacks callbacks{follow_task, callbacks_.on_output, pin_code,
                                 callbacks_.on_supervisor_needed};
  holder_slots_.push_back(&process.holder_slot.emplace(loop_, options_, job_, *process.range,
                                                       process.state.data_directory, std::move(callbacks)));
}

void NodeAgent::QueueStart(Process& process) {
  if (start_queue_.empty()) loop_.StartTimer(0s, [this] { StartQueuedProcesses(); });
  start_queue_.push_back(&process);
}

void NodeAgent::StartQueuedProcesses() {
  const TimePoint deadline = GetMonotonicTime() + kStartRoundDuration;
  while (!start_queue_.empty() && GetMonotonicTime() < deadline) {
    Process& process = *start_queue_.front();
    start_queue_.pop_front();
    // A holder's role can change while it waits for a restart.
    if (process.state.pid != 0 || process.state.has_ended ||
        (process.holder_slot && !process.holder_slot->GetRole()))
      continue;
    const bool is_restart = process.state.incarnation != 0;
    if (directive_.stop_stage == StopStage::kRunning && !IsRemovedWorker(process) &&
        (!is_restart || DecideRestart(process.state, directive_) == RestartDecision::kRestart)) {
      StartProcess(process);
    } else {
      ScheduleRestart(process);
    }
  }
  if (!start_queue_.empty()) loop_.StartTimer(0s, [this] { StartQueuedProcesses(); });
}

void NodeAgent::StartProcess(Process& process) {
  ProcessState& state = process.state;
  for (const auto& pipe : process.pipes) pipe->Flush(true);
  process.pipes.clear();
  process.record.reset();
  process.successor_count = 0;
  process.start_time = GetMonotonicTime();
  process.startup_watchdog = {};
  const bool may_replay = state.is_reissued && (state.incarnation != 0 || process.is_requested_start);
  state = {.role = state.role,
           .index = state.index,
           .incarnation = std::max({state.incarnation + 1, GetUnixMicroseconds(), minimum_incarnation_}),
           .host = state.host,
           .data_directory = state.data_directory,
           .has_run = state.has_run,
           .failure_count = state.failure_count,
           .is_reissued = state.is_reissued};
  try {
    if (process.holder_slot) {
      process.holder_slot->PrepareStart(state);
    } else if (IsService(state.role) && options_.run.id != 0) {
      state.data_directory = ClaimDataDirectory(GetDataDirectory(options_, state.role, state.index),
                                                {job_.job_id, options_.run});
    }
    SpawnOptions options = MakeSpawnOptions(options_, job_, *process.range, state,
                                            process.holder_slot ? &*process.holder_slot : nullptr);
    if (state.role == ProcessRole::kMaster) process.holder_slot.value().AddMasterInputs(options);
    if (state.is_reissued && job_.observes_units && !job_.mpi_reissue.has_stateless_workers &&
        directive_.mode != ProcessMode::kEnsemble) {
      options.command.insert(options.command.begin(), {GetExecutablePath(), kReplayCommand, "--"});
      if (may_replay) options.command.insert(options.command.begin() + 2, "--restart");
    }
    FileDescriptor record_file;
    if (state.role == ProcessRole::kWorker) AppendWords(options.variables, worker_variables_);
    if (IsRank(state.role) || IsService(state.role)) {
      process.record = std::make_unique<ProcessRecord>(record_file);
      process.record->SetHostDeadline(GetHostDeadline());
      if (process.holder_slot) process.holder_slot->AttachRecord(*process.record);
      options.inherited_descriptor = record_file.get();
      options.variables.push_back(fmt::format("METACOMM_RECORD_DESCRIPTOR={}", record_file.get()));
    }
    if (state.role == ProcessRole::kWorker)
      options.variables.push_back(fmt::format("{}={}", kAgentSocketVariable, site_client_->socket_name()));
    std::array<Pipe, 2> pipes;
    options.output = pipes[0].write_end.get();
    options.error = pipes[1].write_end.get();
    state.pid = SpawnProcess(options);
    running_processes_[state.pid] = &process;
    for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) {
      process.pipes.push_back(
          std::make_unique<OutputPipe>(loop_, std::move(pipes[stream - STDOUT_FILENO].read_end),
                                       [this, &process, stream](std::string_view text, bool is_forced) {
                                         return RouteOutput(process, stream, text, is_forced);
                                       }));
    }
    callbacks_.on_state(state);
  } catch (const Error& error) {
    state.failure = fmt::format("could not be started: {}", error.what());
    if (state.pid == 0) FinishIncarnation(process, {.status = 127});
  }
}

void NodeAgent::HandleChildExit(pid_t pid, ExitCode exit) {
  allocations_.HandleChildExit(pid, exit);
  if (host_deadline_) host_deadline_->HandleChildExit(pid, exit);
  if (const auto entry = running_processes_.find(pid); entry != running_processes_.end()) {
    entry->second->remaining_processes.reset();
    ReadRecord(*entry->second);
    pending_exits_.emplace(pid, exit);
  }
  FinishExitedProcesses();
}

bool NodeAgent::AwaitsProcessGroup(const Process& process, ExitCode exit) const {
  const ProcessState& state = process.state;
  if (!IsRank(state.role) || directive_.stop_stage != StopStage::kRunning || exit.signal != 0 ||
      process.record->IsAborted()) {
    return false;
  }
  if (directive_.mode != ProcessMode::kMpi)
    return state.role == ProcessRole::kMaster && process.record->IsFinished();
  return process.record->IsFinished() || (state.mode == ProcessMode::kUnknown && exit.IsSuccess());
}

bool NodeAgent::HasRemainingProcesses(Process& process) {
  const TimePoint now = GetMonotonicTime();
  if (!process.remaining_processes)
    process.remaining_processes.emplace(process.state.pid, process.record->GetOutputPipes(), now);
  std::set<std::string> commands;
  const bool has_any = process.remaining_processes->UpdateProcesses(
      [this](pid_t child) { return running_processes_.contains(child); }, now, commands);
  if (!commands.empty()) {
    callbacks_.on_output(
        STDERR_FILENO,
        fmt::format("metacomm: killed the background processes of rank {} after {} s: {}\n",
                    process.state.index, RemainingProcesses::kTimeout.count(), fmt::join(commands, ", ")));
  }
  return has_any;
}

void NodeAgent::KillFrozenRank(Process& process) const {
  if (!process.state.is_reissued || process.state.mode == ProcessMode::kEnsemble ||
      process.record->GetRunningUnit())
    return;
  const Duration timeout = LivenessTiming(job_.reissue_timeout).rank_timeout;
  if (process.startup_watchdog.IsFrozen(process.state.pid, timeout, GetMonotonicTime()))
    kill(process.state.pid, SIGKILL);
}

void NodeAgent::FinishExitedProcesses() {
  for (const auto& [pid, exit] : std::exchange(pending_exits_, {})) {
    Process& process = *running_processes_.at(pid);
    if (AwaitsProcessGroup(process, exit) && HasRemainingProcesses(process)) {
      pending_exits_.emplace(pid, exit);
      continue;
    }
    running_processes_.erase(pid);
    kill(-pid, SIGKILL);  // Its descendants.
    HandleProcessExit(process, exit);
  }
}

void NodeAgent::HandleProcessExit(Process& process, ExitCode exit) {
  for (const auto& pipe : process.pipes) {
    pipe->ReadRemainder();
    pipe->Flush(process.state.role == ProcessRole::kMaster);
  }
  ProcessState& state = process.state;
  const ExitReason reason = process.record ? process.record->GetExitReason() : ExitReason::kNone;
  state.failure = reason == ExitReason::kRestart ? "asked to be restarted" : exit.Describe();
  if (IsRank(state.role) && state.mode == ProcessMode::kUnknown && exit.signal == 0) {
    state.failure += " without calling mc_run_ensemble or MPI_Init";
  }
  if (const std::string line = GetLastLine(process.pipes.back()->tail());
      !line.empty() && reason != ExitReason::kRestart) {
    state.failure += "; its last error output was: " + line;
  }
  FinishIncarnation(process, exit);
}

void NodeAgent::FinishIncarnation(Process& process, ExitCode exit) {
  ProcessState& state = process.state;
  state.pid = 0;
  state.exit = exit;
  last_exit_time_ = GetMonotonicTime();
  IncarnationSummary summary{.lifetime = last_exit_time_ - process.start_time};
  if (process.record) {
    state.is_finished = process.record->IsFinished();
    state.is_aborted = process.record->IsAborted();
    state.is_stateless = state.is_reissued && job_.mpi_reissue.has_stateless_workers;
    summary.exit_reason = process.record->GetExitReason();
    state.is_released = summary.exit_reason == ExitReason::kTimeLimit;
    summary.was_running_unit = process.record->GetRunningUnit().has_value();
  }
  if (state.role == ProcessRole::kMaster) {
    summary.has_saved_results = ReadMasterStatus(process.holder_slot->GetOutputDirectory(), state);
    process.holder_slot->ApplyInputRefusal(state);
  }
  if (process.holder_slot && process.holder_slot->StartCommittingEnd(
                                 state, [this, &process, exit] { FinishIncarnation(process, exit); }))
    return;
  if (process.holder_slot && process.holder_slot->HandleExit(state)) return QueueStart(process);
  CountFailure(state, summary);
  // The gateways have not seen a rank that never called the library, but MPI ranks wait for it.
  if (state.mode != ProcessMode::kUnknown && site_client_) ReportExitToGateways(process);
  ScheduleRestart(process);
  if (directive_.stop_stage == StopStage::kRunning && !(state.has_ended && exit.IsSuccess())) {
    WriteLog(state, fmt::format("{:%FT%TZ} {}", fmt::gmtime(time(nullptr)), state.failure));
  }
}

bool NodeAgent::ReadMasterStatus(const Path& output_directory, ProcessState& state) {
  const auto status = ConvertOrDefault<JobStatus>(ReadJsonFile(output_directory / kMasterStatusFile));
  if (status.incarnation != state.incarnation) return false;
  if (HasEnded(status.state)) {
    state.final_state = status.state;
    state.final_message = status.message;
  }
  const bool has_progressed = status.saved_count > saved_count_;
  saved_count_ = std::max(saved_count_, status.saved_count);
  return has_progressed;
}

void NodeAgent::ReportLostWorkers(const std::vector<ProcessId>& workers) {
  if (!site_client_) return;
  for (const auto& [rank, incarnation] : workers)
    site_client_->ReportExit({.rank = rank, .incarnation = incarnation, .signal = SIGKILL});
}

void NodeAgent::ReportExitToGateways(const Process& process) {
  const ProcessState& state = process.state;
  ExitNotice notice;
  notice.rank = state.index;
  notice.incarnation = state.incarnation;
  notice.exit_status = state.exit.status;
  notice.signal = state.exit.signal;
  if (process.record) notice.running_unit = process.record->GetRunningUnit();
  notice.is_finished = state.is_finished;
  const bool has_drained =
      state.mode == ProcessMode::kEnsemble && state.exit.IsSuccess() && !notice.running_unit;
  notice.is_requested = (process.record && process.record->GetExitReason() != ExitReason::kNone) ||
                        directive_.stop_stage != StopStage::kRunning || state.exit.signal == SIGTERM ||
                        has_drained;
  if (!process.pipes.empty()) notice.error_output = process.pipes.back()->tail();
  site_client_->ReportExit(notice);
}

void NodeAgent::ScheduleRestart(Process& process) {
  ProcessState& state = process.state;
  state.is_released = state.is_released || IsRemovedWorker(process);
  const RestartDecision decision = DecideRestart(state, directive_);
  process.is_waiting_for_mode = decision == RestartDecision::kWaitForMode;
  if (decision == RestartDecision::kRestart) {
    loop_.StartTimer(GetRestartDelay(state.failure_count), [this, &process] {
      if (!process.state.has_ended) QueueStart(process);
    });
  } else if (decision == RestartDecision::kEnd) {
    state.has_ended = true;
    for (const auto& pipe : process.pipes) pipe->Flush(true);
    if (IsRank(state.role) && state.mode == ProcessMode::kUnknown && directive_.mode == ProcessMode::kMpi &&
        state.incarnation != 0) {
      ReportExitToGateways(process);
    }
  }
  callbacks_.on_state(state);
}

void NodeAgent::ReadRecord(Process& process) {
  if (!process.record) return;
  for (; process.successor_count < process.record->GetSuccessorCount(); ++process.successor_count) {
    if (site_client_)
      site_client_->ReportExit(
          {.rank = process.state.index, .incarnation = process.state.incarnation, .is_requested = true});
    ++process.state.incarnation;
    callbacks_.on_state(process.state);
  }
  if (process.holder_slot && process.holder_slot->UpdateProcessState(process.state))
    callbacks_.on_state(process.state);
  if (IsService(process.state.role) && !process.state.is_finished && process.record->IsFinished()) {
    process.state.is_finished = true;
    process.state.is_aborted = process.record->IsAborted();
    callbacks_.on_state(process.state);
  }
  process.state.mode = process.record->GetMode();
  if (process.state.mode > directive_.mode) {
    callbacks_.on_state(process.state);
    SetJobMode(process.state.mode);
  }
}

void NodeAgent::SetJobMode(ProcessMode mode) {
  if (mode <= directive_.mode) return;
  directive_.mode = mode;
  allocations_.SetDirective(directive_);
  for (const auto& process : processes_) {
    for (const auto& pipe : process->pipes) pipe->Flush(false);
    if (process->is_waiting_for_mode) ScheduleRestart(*process);
  }
}

void NodeAgent::ApplyDirective(const Directive& directive) {
  SetJobMode(directive.mode);
  if (directive.stop_stage <= directive_.stop_stage) return;
  directive_.stop_stage = directive.stop_stage;
  for (HolderSlot* slot : holder_slots_) slot->AnnounceStop(directive.outcome);
  allocations_.SetDirective(directive_);
  for (const auto& process : processes_) {
    const ProcessState& state = process->state;
    if (state.pid == 0) {
      if (!state.has_ended) ScheduleRestart(*process);
    } else if (const int signal = GetStopSignal(directive.stop_stage, state.role)) {
      kill(state.pid, signal);
      kill(state.pid, SIGCONT);
    }
  }
  if (directive.stop_stage == StopStage::kTerminating) {
    loop_.StartTimer(kTerminationTimeout, [this] { ApplyDirective({.stop_stage = StopStage::kKilling}); });
  }
}

void NodeAgent::FollowAddedSites() {
  JobDescription job = ReadJobDescription(options_.job_directory);
  if (job.CountActiveSites() <= job_.CountActiveSites()) return;
  job_.sites = std::move(job.sites);
  job_.links = std::move(job.links);
  for (const auto& [pid, process] : running_processes_) {
    const ProcessRole role = process->state.role;
    if (role == ProcessRole::kGateway) kill(pid, SIGTERM);
    if (role == ProcessRole::kMaster || role == ProcessRole::kLinkEmulator) kill(pid, SIGKILL);
  }
}

bool NodeAgent::IsRemovedWorker(const Process& process) const {
  const Rank rank = process.range->has_additional_workers ? process.range->first_index : process.state.index;
  return process.state.role == ProcessRole::kWorker && options_.plan.removed_workers.Contains(rank);
}

void NodeAgent::RemoveWorkers(const AgentPlan& plan) {
  options_.plan.removed_allocations = plan.removed_allocations;
  plan.removed_allocations.ForEach([this](uint64_t index) { allocations_.RetireShare(index); });
  if (std::exchange(options_.plan.removed_workers, plan.removed_workers) == plan.removed_workers) return;
  for (const auto& [pid, process] : running_processes_) {
    if (IsRemovedWorker(*process)) kill(pid, SIGTERM);
  }
}

bool NodeAgent::IsRemoved() const {
  return IsRemovedAgent(options_.plan) && running_processes_.empty() && !allocations_.HasRequests();
}

void NodeAgent::ReportAllStates() {
  for (const auto& process : processes_) callbacks_.on_state(process->state);
  allocations_.ReportAllStates();
}

void NodeAgent::SetOutputPaused(bool is_paused) {
  if (std::exchange(is_output_paused_, is_paused) == is_paused) return;
  allocations_.SetOutputPaused(is_paused);
  for (const auto& process : processes_) {
    for (const auto& pipe : process->pipes) pipe->SetPaused(is_paused);
  }
}

bool NodeAgent::IsStopped() const {
  if (directive_.stop_stage < StopStage::kTerminating || !running_processes_.empty() ||
      allocations_.HasRequests() ||
      std::ranges::any_of(
          holder_slots_,
          [](HolderSlot* slot) {
            return slot->holder() != nullptr && slot->holder()->IsAwaitingStopConfirmation();
          }))
    return false;
  return !site_client_ || !site_client_->HasUnacknowledgedExits() ||
         GetMonotonicTime() > last_exit_time_ + 100ms;
}

bool NodeAgent::HasRunningUnit() const {
  return std::ranges::any_of(running_processes_, [](const auto& entry) {
    return entry.second->record && entry.second->record->GetRunningUnit();
  });
}

std::optional<TimePoint> NodeAgent::GetHostDeadline() const {
  return host_deadline_ ? host_deadline_->GetDeadline() : std::nullopt;
}

bool NodeAgent::IsConnectedToGateway() const {
  for (size_t index = 0; site_client_ && index < site_client_->GetGatewayCount(); ++index) {
    if (site_client_->IsConnected(index)) return true;
  }
  return false;
}

bool NodeAgent::HaveRanksEnded() const {
  if (!allocations_.HaveSharesEnded() && !(site_monitor_ && site_monitor_->GetFinalState())) return false;
  return has_ranks() && std::ranges::all_of(processes_, [](const auto& process) {
           return !IsRank(process->state.role) || process->state.has_ended;
         });
}

bool NodeAgent::RouteOutput(Process& process, int stream, std::string_view text, bool is_forced) {
  const ProcessRole role = process.state.role;
  bool is_shown =
      options_.shows_all_output || role == ProcessRole::kMaster || role == ProcessRole::kFaultSchedule;
  if (!is_shown && role == ProcessRole::kWorker) {
    const ProcessMode mode = std::max(directive_.mode, process.record->GetMode());
    if (mode == ProcessMode::kUnknown && !is_forced) return false;
    is_shown = mode == ProcessMode::kMpi;
  }
  if (is_shown) {
    callbacks_.on_output(stream, text);
    if (role == ProcessRole::kMaster && process.holder_slot->holder() != nullptr)
      process.holder_slot->holder()->ForwardMasterOutput(stream, text);
  } else {
    WriteLog(process.state, text);
  }
  return true;
}

void NodeAgent::WriteLog(const ProcessState& state, std::string_view text) {
  std::string lines;
  while (!text.empty()) {
    const std::string_view line = text.substr(0, text.find('\n'));
    lines += fmt::format("[{} {}] {}\n", GetRoleName(state.role), state.index, line);
    text.remove_prefix(std::min(line.size() + 1, text.size()));
  }
  if (options_.shows_all_output) return callbacks_.on_output(STDERR_FILENO, lines);
  // Errors are ignored: a full disk must not stop the supervision.
  const Path path = ResolvePinnedPath(options_.directory / kLogsDirectory / (options_.plan.name + ".log"));
  if (log_ && lseek(log_.get(), 0, SEEK_END) > kMaximumLogSize) {
    std::ignore = rename(path.c_str(), (path.string() + ".1").c_str());
    log_ = {};
  }
  if (!log_) log_ = FileDescriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666));
  WriteAll(log_.get(), lines);
}

}  // namespace metacomm
