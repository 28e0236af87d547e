#include "holder_faults.h"

#include "result_log/reader/result_reader.h"

namespace metacomm::simulation {
namespace {

using Kind = SteeringCommand::Kind;

// For elections that follow each other, each with twice the time for the start.
constexpr Duration kRecoveryTimeout = 10min;

}  // namespace

bool HolderFaults::RunUntil(Duration timeout, const std::function<bool()>& condition) {
  for (const TimePoint deadline = events_.now() + timeout; !condition(); events_.RunFor(50ms)) {
    if (events_.now() >= deadline) return false;
    ResumeStoppedJob();
  }
  return true;
}

void HolderFaults::ResumeStoppedJob() {
  bool has_stopped = false;
  for (HolderIndex index = 0; index < hosts_.size(); ++index)
    has_stopped |= hosts_[index].agent->HasStopped() && hosts_[index].down_count == 0;
  if (!has_stopped || !resumes_job_ || std::exchange(is_resume_scheduled_, true)) return;
  events_.Schedule(500ms + events_.DrawDuration(3s), [this] {
    is_resume_scheduled_ = false;
    hosts_.Launch();
  });
}

bool HolderFaults::IsHealthy() {
  const ResultLog* log = hosts_.FindLog();
  if (log == nullptr || is_resume_scheduled_ || log->state().steering.is_cancelled) return false;
  const HolderSet& holder_set = log->state().holder_set;
  return holder_set.previous_voters.empty() && std::ranges::all_of(holder_set.voters, [&](const auto& voter) {
           const SimulatedLogCluster::Node& node = hosts_.GetNode(voter.first);
           const HolderSet& own_set = node.replica ? node.replica->store().state().holder_set : holder_set;
           return node.IsRunning() && node.memory.token == voter.second &&
                  !lost_tokens_.contains(voter.second) && node.memory.promised_epoch == log->epoch() &&
                  node.memory.synced_epoch == log->epoch() &&
                  node.memory.synced_position >= log->commit_point().position && own_set == holder_set &&
                  hosts_[voter.first].agent->leadership().report().is_current;
         });
}

void HolderFaults::RequireHealth() {
  REQUIRE(RunUntil(kRecoveryTimeout, [this] { return open_fault_count_ == 0 && IsHealthy(); }),
          "the log did not get a master and three voters after the faults had ended");
}

// The master's holder is the most likely one.
HolderIndex HolderFaults::DrawHolder() {
  const ResultLog* log = hosts_.FindLog();
  return log != nullptr && events_.Draw(3) == 0 ? log->holder_index() : events_.Draw(hosts_.size());
}

void HolderFaults::ScheduleUndo(Undo undo) {
  ++open_fault_count_;
  events_.Schedule(1ms + events_.DrawDuration(8 * hosts_.timeout / (1 << events_.Draw(5))),
                   [this, undo = std::move(undo)] {
                     --open_fault_count_;
                     undo();
                   });
}

HolderFaults::Undo HolderFaults::CutLinks(HolderIndex index) {
  const size_t node = HolderHosts::GetLogNode(index);
  const uint64_t directions = 1 + events_.Draw(3);
  const HolderIndex only_peer = events_.Draw(2 * hosts_.size());
  std::vector<std::pair<size_t, size_t>> cuts;
  for (HolderIndex peer = 0; peer < hosts_.size(); ++peer) {
    if (peer == index || (only_peer < hosts_.size() && peer != only_peer)) continue;
    if ((directions & 1) != 0) cuts.emplace_back(node, HolderHosts::GetLogNode(peer));
    if ((directions & 2) != 0) cuts.emplace_back(HolderHosts::GetLogNode(peer), node);
  }
  world_.log_cluster.cuts.insert(cuts.begin(), cuts.end());
  return [&all_cuts = world_.log_cluster.cuts, cuts] {
    for (const auto& cut : cuts) all_cuts.erase(all_cuts.find(cut));
  };
}

HolderFaults::Undo HolderFaults::FailHost(HolderIndex index) {
  HolderHosts::Host& host = hosts_[index];
  SimulatedLogCluster::Node& node = hosts_.GetNode(index);
  const auto pause = [](Process* process) -> Undo {
    if (process != nullptr) process->Pause();
    return [process] {
      if (process != nullptr) process->Resume();
    };
  };
  constexpr std::array kNames = {"crash",         "crash",     "frozen host", "frozen agent",
                                 "frozen master", "hung disk", "hung start",  "cut"};
  const uint64_t kind = events_.Draw(kNames.size());
  hosts_.Trace(index, fmt::format("fault: {}", kNames.at(kind)));
  switch (kind) {
    case 0:
    case 1:
      hosts_.CrashHost(index);
      return [this, index] { hosts_.RestoreHost(index); };
    case 2:
      hosts_.SetFrozen(index, true);
      return [this, index] { hosts_.SetFrozen(index, false); };
    case 3:
      return pause(host.agent);
    case 4:
      return pause(host.agent->master());
    case 5:
      node.is_disk_hung = true;
      return [&node] { node.is_disk_hung = false; };
    case 6:
      host.hangs_at_start = true;
      if (host.agent->is_alive()) host.agent->KillProcess();
      return [&host] { host.hangs_at_start = false; };
    default:
      return CutLinks(index);
  }
}

// The log tolerates the loss of one voter's disk at a time.
void HolderFaults::LoseDisk(HolderIndex index) {
  if (!IsHealthy() || has_rolled_back_disk_) return;
  if (rolls_back_disk_ && !snapshot_) {
    snapshot_.emplace(index, SimulatedFileSystem()).second.CopyFrom(hosts_.GetNode(index).disk, true);
    return;
  }
  if (rolls_back_disk_) index = snapshot_.value().first;
  SimulatedLogCluster::Node& node = hosts_.GetNode(index);
  hosts_.Trace(index, "fault: lost disk");
  if (node.memory.synced_position > 0) lost_tokens_.insert(node.memory.token);
  if (!rolls_back_disk_ && events_.Draw(2) == 0) {
    for (const std::string& name : node.disk.ListDirectory("log")) node.disk.RemoveFile("log/" + name);
    world_.removal_incarnations[index] = world_.processes.size();
    return;
  }
  hosts_.CrashHost(index);
  node.disk.CopyFrom(rolls_back_disk_ ? snapshot_.value().second : SimulatedFileSystem(), true);
  has_rolled_back_disk_ = rolls_back_disk_;
  if (rolls_back_disk_ && index == kOriginHolder) world_.origin_rollback = OriginRollback::kUnnoticed;
  ScheduleUndo([this, index] { hosts_.RestoreHost(index); });
}

void HolderFaults::InjectTransientFault() {
  const HolderIndex index = DrawHolder();
  const uint64_t kind = events_.Draw(20);
  if (kind < 9) {
    ScheduleUndo(FailHost(index));
    // The user notices nothing yet.
    if (kind < 4 && hosts_[index].down_count == 0) SubmitCommand(index, DrawCommand());
    return;
  }
  if (kind < 12) return LoseDisk(index);
  if (hosts_[index].down_count > 0 || !hosts_[index].agent->is_alive()) return;
  if (kind == 12) return hosts_[index].agent->KillProcess();
  if (kind == 13) {
    if (events_.Draw(2) == 0) hosts_.ChangeProgram();
    return hosts_.Launch();
  }
  SubmitCommand(index, kind == 14 ? SteeringCommand{Kind::kCancel} : DrawCommand());
}

// The spares replace the first three holders in turn. Two of those return empty, and the job is resumed
// before the spares answer.
void HolderFaults::ReplaceFirstHolders() {
  RequireHealth();
  for (HolderIndex index = 0; index < kVoterCount; ++index) {
    hosts_.CrashHost(index);
    RequireHealth();
  }
  RunFor(1s);
  for (HolderIndex index = kVoterCount; index < hosts_.size(); ++index) {
    hosts_.CrashHost(index);
    ++open_fault_count_;
    events_.Schedule(2 * hosts_.timeout, [this, index] {
      --open_fault_count_;
      ScheduleUndo([this, index] { hosts_.RestoreHost(index); });
    });
  }
  hosts_.Launch();
  for (HolderIndex index = 0; index < kVoterCount; ++index) {
    if (index != kOriginHolder) hosts_.GetNode(index).disk.CopyFrom(SimulatedFileSystem(), false);
    hosts_.RestoreHost(index);
  }
}

SteeringCommand HolderFaults::DrawCommand() {
  const uint64_t kind = events_.Draw(5);
  if (kind < 3) return {kind == 0 ? Kind::kPause : Kind::kResume};
  if (kind == 3) return {.kind = Kind::kExclude, .hosts = {fmt::format("unused{}", events_.Draw(100))}};
  const uint64_t first_unit = events_.Draw(world_.workload.unit_count);
  const RangeSet units(first_unit, first_unit + 1 + events_.Draw(1 + world_.workload.unit_count / 8));
  return {.kind = Kind::kRetry,
          .retry = RetryRequest{.unit_ranges = units.ranges().ToMap(),
                                .may_discard_rounds = events_.Draw(2) == 0}};
}

uint64_t HolderFaults::SubmitCommand(HolderIndex index, const SteeringCommand& command) {
  const uint64_t id = world_.QueueCommand(HolderHosts::GetLogNode(index), command);
  hosts_.Trace(index, fmt::format("command {:x} of kind {}", id, static_cast<int>(command.kind)));
  ++open_fault_count_;
  PollCommand(index, id, events_.now() + 10s + 2 * hosts_.timeout);
  return id;
}

void HolderFaults::PollCommand(HolderIndex index, uint64_t id, TimePoint deadline) {
  const LogDirectory directory = hosts_.GetDirectory(index);
  if (directory.ReadCommittedSteering().command_ids.contains(id)) {
    world_.history.confirmed_command_ids.insert(id);
  } else if (events_.now() < deadline) {
    return events_.Schedule(50ms, [this, index, id, deadline] { PollCommand(index, id, deadline); });
  } else {
    directory.RemoveCommands([id](const SteeringCommand& command) { return command.id == id; });
  }
  --open_fault_count_;
}

void HolderFaults::RequireCommand(HolderIndex index, const SteeringCommand& command) {
  for (const TimePoint deadline = events_.now() + kRecoveryTimeout;;) {
    const uint64_t id = SubmitCommand(index, command);
    RunUntil(kRecoveryTimeout, [this] { return open_fault_count_ == 0; });
    if (world_.history.confirmed_command_ids.contains(id)) return;
    REQUIRE(events_.now() < deadline, "no command on holder {} was committed", index);
  }
}

size_t HolderFaults::FinishJob(Duration work_time) {
  const HolderIndex failed_index = events_.Draw(2) == 0 ? hosts_.FindLog()->holder_index() : DrawHolder();
  resumes_job_ = false;
  if (events_.Draw(2) == 0) {
    FailHost(failed_index);
    // Every holder that has a link to the master's takes commands, also while a successor is elected.
    if (world_.log_cluster.cuts.empty()) RequireCommand((failed_index + 1) % hosts_.size(), {Kind::kResume});
    world_.is_end_held = false;
  } else {
    // The fault strikes around the program's exit.
    const auto has_ended = [this] {
      const ResultLog* log = hosts_.FindLog();
      const MasterProcess* master = log != nullptr ? hosts_[log->holder_index()].agent->master() : nullptr;
      return master != nullptr && master->HasEnded();
    };
    REQUIRE(RunUntil(work_time + kRecoveryTimeout, has_ended), "the job did not end: {}",
            world_.master->DescribeProgress());
    world_.is_end_held = false;
    RunFor(events_.DrawDuration(2 * hosts_.timeout));
    FailHost(failed_index);
  }
  const auto has_ended = [&] {
    for (HolderIndex index = 0; index < hosts_.size(); ++index) {
      if (index != failed_index && !hosts_[index].agent->HasStopped()) return false;
    }
    return true;
  };
  REQUIRE(RunUntil(work_time + kRecoveryTimeout, has_ended),
          "the job did not end on every host after a fault of holder {}", failed_index);
  REQUIRE(hosts_.final_exit_status, "the run has ended before the master's program");
  HolderIndex latest_index = 0;
  for (HolderIndex index = 0; index < hosts_.size(); ++index) {
    if (hosts_.GetDirectory(index).ReadCommitPoint() > hosts_.GetDirectory(latest_index).ReadCommitPoint())
      latest_index = index;
  }
  for (HolderIndex index = 0; index < hosts_.size(); ++index) {
    if (index == failed_index) continue;
    const JobOutcome& outcome = hosts_[index].agent->leadership().outcome().value();
    // `metacomm run` then resumes the job to copy the results.
    const bool lacks_results =
        index == kOriginHolder && outcome.message == kMissingResultsMessage &&
        hosts_.GetDirectory(index).ReadCommitPoint() < hosts_.GetDirectory(latest_index).ReadCommitPoint();
    REQUIRE(lacks_results || outcome.exit_status == hosts_.final_exit_status,
            "holder {} has the exit status {}", index, outcome.exit_status);
  }
  const ResultReader reader(hosts_.GetNode(latest_index).disk, "log");
  REQUIRE(hosts_.final_exit_status == (reader.state().failed_units.empty() ? kExitSuccess : kExitFailure),
          "the run has the exit status {} with {} failed units", *hosts_.final_exit_status,
          reader.state().failed_units.size());
  return HolderHosts::GetLogNode(latest_index);
}

size_t HolderFaults::RunJob(TimePoint other_faults_end_time, Duration work_time) {
  hosts_.Launch();
  const Duration mean_interval = 2 * hosts_.timeout / (1 + events_.Draw(6));
  for (uint64_t count = 5 + events_.Draw(25); count > 0; --count) {
    RunFor(events_.Draw(4) == 0 ? events_.DrawDuration(300ms) : events_.DrawDuration(2 * mean_interval));
    InjectTransientFault();
    if (hosts_.size() == 2 * kVoterCount && !rolls_back_disk_ && events_.Draw(40) == 0) ReplaceFirstHolders();
  }
  RunUntil(kRecoveryTimeout, [&] { return events_.now() > other_faults_end_time; });
  // A command that a crash has left in a queue is committed first, and may stop the job once more.
  do {
    RequireHealth();
    RunFor(2 * hosts_.timeout);
    RequireCommand(DrawHolder(), {Kind::kResume});
  } while (!IsHealthy());
  return FinishJob(work_time);
}

}  // namespace metacomm::simulation
