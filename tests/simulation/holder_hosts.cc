#include "holder_hosts.h"

#include "launcher/agent/restart_policy.h"
#include "liveness/liveness_timing.h"

namespace metacomm::simulation {

HolderAgent::HolderAgent(HolderHosts& hosts, HolderIndex index, uint64_t session)
    : Process(hosts.world.events, {}),
      hosts_(hosts),
      world_(hosts.world),
      index_(index),
      log_node_(HolderHosts::GetLogNode(index)),
      node_(hosts.GetNode(index)),
      leadership_({index, world_.processes.size(), session, fmt::format("holder{}", index)}, hosts.size(),
                  hosts.timeout, now()) {
  node_.memory = {};
  Post(world_.events.DrawDuration(Leadership::kReportInterval),
       [this] { StartPeriodicTimer(Leadership::kReportInterval, [this] { HandleTimer(); }); });
}

void HolderAgent::Kill(bool closes_connections) {
  Process::Kill(closes_connections);
  if (master_ != nullptr && master_->is_alive()) master_->Kill(closes_connections);
  EnterStage(Stage::kIdle);
}

void HolderAgent::KillProcess() {
  // The end is committed within the agent.
  if (stage_ != Stage::kCommittingEnd) EnterStage(Stage::kIdle);
}

void HolderAgent::ReceiveReport(const HolderReport& report) {
  Post(100us, [this, report] {
    if (report.notice) UpdateProcessState();  // As in LogHolder::HandleFrame.
    leadership_.HandleReport(report);
  });
}

// Ends the process of the previous stage.
void HolderAgent::EnterStage(Stage stage, Duration duration) {
  if (master_ != nullptr && master_->is_alive()) master_->Kill(true);
  world_.log_cluster.StopProcess(log_node_);
  constexpr std::array kNames = {"idle",   "replica",        "loading",
                                 "master", "postprocessing", "committing the end"};
  hosts_.Trace(index_, kNames.at(static_cast<size_t>(stage)));
  if (stage < Stage::kPostprocessing) master_ = nullptr;
  stage_ = stage;
  stage_end_time_ = now() + duration;
}

void HolderAgent::UpdateProcessState() {
  const uint8_t commit_count = master_ != nullptr ? master_->record->GetHeartbeatCount() : 0;
  leadership_.SetProcessState(node_.memory, commit_count, commit_count != 0 && master_->record->IsFinished());
}

void HolderAgent::HandleTimer() {
  UpdateProcessState();
  if (const std::optional<RunEnd> end = hosts_.GetDirectory(index_).ReadCommittedSteering().end)
    leadership_.SetCommittedEnd(*end);
  leadership_.AdvanceTime(now());
  if (!HasStopped()) leadership_.outcome() ? EndRun(*leadership_.outcome()) : RunProcess();
  report_time_ = now();
  hosts_.SendReport(leadership_.report());
}

void HolderAgent::RunProcess() {
  const bool is_master_stage = stage_ >= Stage::kLoading;
  if (stage_ != Stage::kIdle && stage_ != Stage::kCommittingEnd && is_master_stage != leadership_.IsMaster())
    EnterStage(Stage::kIdle);
  if (stage_ == Stage::kReplica && !node_.replica) {
    REQUIRE(node_.error->code() == ErrorCode::kSystem, "a replica failed: {}", node_.error->what());
    EnterStage(Stage::kIdle);
  }
  if (stage_ == Stage::kIdle && leadership_.IsMaster()) {
    EnterStage(Stage::kLoading, hosts_.load_time);
  } else if (stage_ == Stage::kIdle && leadership_.report().phase == HolderPhase::kFollowing &&
             !node_.is_disk_hung) {
    EnterStage(Stage::kReplica);
    world_.log_cluster.StartReplica(log_node_);
  } else if (stage_ == Stage::kLoading && now() >= stage_end_time_ && !hosts_[index_].hangs_at_start &&
             !node_.is_disk_hung) {
    EnterStage(Stage::kMaster);
    world_.StartMaster(log_node_);
    master_ = world_.master;
  } else if (stage_ == Stage::kMaster && !master_->is_alive()) {
    const bool is_finished = master_->exit_state.is_finished;
    EnterStage(Stage::kPostprocessing, is_finished ? world_.events.DrawDuration(2 * hosts_.timeout) : 0s);
    if (!is_finished) HandleProgramExit();
  } else if (stage_ == Stage::kPostprocessing && now() >= stage_end_time_) {
    HandleProgramExit();
  } else if (stage_ == Stage::kCommittingEnd) {
    CommitEnd();
  }
}

void HolderAgent::HandleProgramExit() {
  master_->record->SetHolderMemory(node_.memory);
  const auto end = PlanRunEnd(master_->exit_state, *master_->record, leadership_.report().session, "site");
  if (!end) return HandleMasterExit();
  end_ = *end;
  if (master_->exit_state.is_finished) hosts_.final_exit_status = end_.exit_status;
  EnterStage(Stage::kCommittingEnd, hosts_.timeout);
  if (!node_.is_disk_hung) world_.log_cluster.StartMaster(log_node_);
}

void HolderAgent::CommitEnd() {
  master_->record->CountHeartbeat();
  try {
    if (node_.error) throw Error(*node_.error);
    const bool awaits_origin = leadership_.GetHolders().contains(kOriginHolder);
    const bool is_committed =
        node_.master && !node_.is_disk_hung && node_.master->CommitEnd(end_, awaits_origin);
    if (!is_committed && now() < stage_end_time_) return;
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kFenced) master_->record->SetMasterFault(MasterFault::kFenced);
  }
  HandleMasterExit();
}

void HolderAgent::HandleMasterExit() {
  const ProcessState& state = master_->exit_state;
  const ProcessRecord& record = *master_->record;
  const bool has_resigned = leadership_.HandleMasterExit(ClassifyMasterExit(state, &record),
                                                         record.GetMasterFault(), state.failure);
  if (has_resigned || DecideRestart(state, {}) == RestartDecision::kRestart) return EnterStage(Stage::kIdle);
  EndRun(GetFinalOutcome(state, "site"));
}

// The agent passes the outcome on while the job's other processes stop.
void HolderAgent::EndRun(const JobOutcome& outcome) {
  leadership_.SetProcessState(node_.memory, 0, false);
  leadership_.AnnounceStop(outcome);
  hosts_.Trace(index_, fmt::format("stopping with status {}", leadership_.outcome()->exit_status));
  Post(350ms, [this] { Kill(true); });
}

HolderHosts::HolderHosts(World& world)
    : world(world),
      timeout(LivenessTiming(world.job.reissue_timeout).holder_timeout),
      load_time(world.events.Draw(8) == 0 ? 12s : world.events.DrawDuration(500ms)),
      hosts_(world.job.replicas.size() + 1) {
  world.log_cluster.replication_options.holder_timeout = timeout;
  world.log_cluster.replication_options.has_takeover = true;
  world.is_end_held = true;
  GetDirectory(kOriginHolder).CreateLatestMarker();
  RunLog();
}

HolderHosts::~HolderHosts() {
  for (const Host& host : hosts_) {
    if (host.agent != nullptr && host.agent->is_alive()) host.agent->Kill(false);
  }
}

size_t HolderHosts::GetLogNode(HolderIndex index) {
  const auto& indexes = SimulatedLogCluster::kHolderIndexes;
  return std::ranges::find(indexes, index) - indexes.begin();
}

void HolderHosts::Launch() {
  ++session_;
  is_launch_pending_ = true;
  for (HolderIndex index = 0; index < size(); ++index) {
    HolderAgent* agent = hosts_[index].agent;
    if (agent != nullptr && agent->is_alive()) agent->Kill(true);
    if (hosts_[index].down_count == 0) StartAgent(index);
  }
}

void HolderHosts::ChangeProgram() {
  ++world.program_version;
  recomputes_ = world.events.Draw(2) == 0;
}

void HolderHosts::StartAgent(HolderIndex index) {
  Trace(index, fmt::format("agent of session {}", session_));
  GetNode(index).disk.ClearFailures();
  GetDirectory(index).RemoveCommands(
      [](const SteeringCommand& command) { return command.kind == SteeringCommand::Kind::kCancel; });
  if (index == kOriginHolder && std::exchange(is_launch_pending_, false)) {
    if (world.origin_rollback >= OriginRollback::kRefused) {
      world.origin_rollback = OriginRollback::kAdopting;
      world.QueueCommand(GetLogNode(index), {SteeringCommand::Kind::kAdopt});
    }
    world.QueueCommand(GetLogNode(index), {.kind = SteeringCommand::Kind::kLaunch,
                                           .value = world.program_version > 1 ? session_ : 0,
                                           .recomputes = recomputes_});
  }
  auto agent = std::make_unique<HolderAgent>(*this, index, session_);
  hosts_[index].agent = agent.get();
  hosts_[index].is_frozen = false;
  world.processes.push_back(std::move(agent));
}

void HolderHosts::CrashHost(HolderIndex index) {
  Host& host = hosts_[index];
  if (host.down_count++ > 0) return;
  if (host.agent->is_alive()) host.agent->Kill(false);
  GetNode(index).disk.LosePower();
}

void HolderHosts::RestoreHost(HolderIndex index) {
  if (--hosts_[index].down_count == 0) StartAgent(index);
}

void HolderHosts::SetFrozen(HolderIndex index, bool is_frozen) {
  Host& host = hosts_[index];
  host.is_frozen = is_frozen;
  for (Process* process : std::initializer_list<Process*>{host.agent->master(), host.agent}) {
    if (process != nullptr && process->is_alive()) is_frozen ? process->Pause() : process->Resume();
  }
}

void HolderHosts::SendReport(const HolderReport& report) {
  for (HolderIndex index = 0; index < size(); ++index) {
    HolderAgent* agent = hosts_[index].agent;
    if (index != report.index && agent != nullptr &&
        !world.log_cluster.cuts.contains({GetLogNode(report.index), GetLogNode(index)})) {
      agent->ReceiveReport(report);
    }
  }
}

void HolderHosts::Trace(HolderIndex index, const std::string& event) {
  const HolderMemory& memory = GetNode(index).memory;
  fmt::print(stderr, "{:.2f} s, holder {} (promise {}, log {}/{}{}): {}\n",
             ToSeconds(world.events.now() - TimePoint(1h)), index, memory.promised_epoch, memory.synced_epoch,
             memory.synced_position, memory.is_voter ? ", voter" : "", event);
}

const ResultLog* HolderHosts::FindLog() {
  for (HolderIndex index = 0; index < size(); ++index) {
    const ResultLog* log = GetNode(index).master.get();
    if (log != nullptr && log->epoch() == world.history.latest_epoch && log->IsReady()) return log;
  }
  return nullptr;
}

void HolderHosts::RunLog() {
  world.events.Schedule(10ms, [this] { RunLog(); });
  SimulatedLogCluster& cluster = world.log_cluster;
  const auto get_master = [this](HolderIndex index) {
    MasterProcess* master = hosts_[index].agent != nullptr ? hosts_[index].agent->master() : nullptr;
    return master != nullptr && master->is_alive() ? master : nullptr;
  };
  for (HolderIndex index = 0; index < size(); ++index) {
    const MasterProcess* master = get_master(index);
    GetNode(index).is_paused = hosts_[index].is_frozen || (master != nullptr && !master->IsRunning());
  }
  if (world.events.now() - cluster.now >= 100ms) {
    cluster.AdvanceTime(world.events.now() - cluster.now);
    CheckCurrentCopies();
  }
  for (uint64_t count = world.events.Draw(40); count > 0; --count) {
    bool has_stepped = false;
    for (HolderIndex index = 0; index < size(); ++index) has_stepped |= cluster.RunStep(GetLogNode(index));
    if (!has_stepped) break;
  }
  for (HolderIndex index = 0; index < size(); ++index) {
    if (MasterProcess* master = get_master(index); master != nullptr && master->IsRunning())
      master->FollowLog();
  }
}

// Readers trust a holder that calls itself current.
void HolderHosts::CheckCurrentCopies() {
  const TimePoint now = world.events.now();
  if (const ResultLog* log = FindLog()) commit_history_[now] = log->commit_point();
  const auto next = commit_history_.upper_bound(now - timeout - 2s);
  if (next == commit_history_.begin()) return;
  const CommitPoint& point = std::prev(next)->second;
  for (const Host& host : hosts_) {
    if (host.agent == nullptr || !host.agent->IsRunning() || host.agent->HasStopped()) continue;
    if (now - host.agent->report_time() > 1s) continue;  // Readers check the age of its status.
    const HolderReport& report = host.agent->leadership().report();
    REQUIRE(!report.is_current || report.GetLogEnd() >= LogEnd(0, point.epoch, point.position),
            "holder {} takes its log for current, but lacks position {} of epoch {}", report.index,
            point.position, point.epoch);
  }
}

}  // namespace metacomm::simulation
