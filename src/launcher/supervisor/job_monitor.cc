#include "launcher/supervisor/job_monitor.h"

#include <fmt/format.h>

#include <algorithm>

#include "launcher/agent/restart_policy.h"
#include "launcher/ownership/output_directory.h"
#include "launcher/plan/automatic_workers.h"
#include "status/queue_reason.h"

namespace metacomm {
namespace {

// Attempts to reach an agent that span at least a minute.
constexpr uint32_t kUnreachableFailureCount = 12;
// The same for a worker under [mpi_reissue], whose loss is no failure: at least 12 s.
constexpr uint32_t kUnreachableReissuedFailureCount = 8;
constexpr uint32_t kMaximumWarningsPerGroup = 5;
// After the last result, workers have nothing to deliver, and only those inside a duplicate unit are slow.
constexpr Duration kFinalDrainTimeout = 300ms;

std::pair<ProcessRole, uint32_t> GetPlannedIdentity(const ProcessState& state) {
  if (!state.holder_index) return {state.role, state.index};
  if (*state.holder_index == 0) return {ProcessRole::kMaster, kMasterRank};
  return {ProcessRole::kReplica, *state.holder_index - 1};
}

}  // namespace

JobMonitor::JobMonitor(const std::vector<AgentPlan>& agents, const JobMonitorOptions& options)
    : agents_(agents), options_(options), directive_{.mode = options.mode} {
  for (const AgentPlan& agent : agents) {
    for (const ProcessRange& range : agent.ranges) {
      for (uint32_t index = range.first_index; index - range.first_index < range.count; ++index) {
        groups_[{range.role, agent.site}][index] = {&agent,
                                                    {.role = range.role, .index = index, .host = agent.host}};
      }
    }
  }
}

template <typename Function>
void JobMonitor::ForEachProcessOf(size_t agent_index, Function function) {
  const AgentPlan& agent = agents_[agent_index];
  for (const ProcessRange& range : agent.ranges) {
    Group& group = groups_.at({range.role, agent.site});
    for (uint32_t offset = 0; offset < range.count; ++offset) {
      // Another agent may have taken a rank over.
      if (Entry& entry = group.at(range.first_index + offset); entry.agent == &agent) function(entry);
      if (!range.has_additional_workers) continue;
      const Rank rank = range.first_index + offset;
      const auto end = group.lower_bound(GetAdditionalRank(rank, kMaximumAutomaticWorkerCount));
      for (auto entry = group.lower_bound(GetAdditionalRank(rank, 0)); entry != end; ++entry)
        function(entry->second);
    }
  }
  ++revision_;
}

std::string JobMonitor::DescribeFailure(const Entry& entry) {
  return DescribeProcessFailure(entry.state, entry.agent->site);
}

void JobMonitor::AddWarning(const Entry& entry) {
  if (entry.state.role == ProcessRole::kAllocation && entry.state.failure_count == 0) {
    warnings_.push_back(fmt::format("an allocation of site {} has ended", entry.agent->site));
  } else if (++warning_counts_[{entry.state.role, entry.agent->site}] <= kMaximumWarningsPerGroup) {
    warnings_.push_back(DescribeFailure(entry) + (entry.state.has_ended ? "" : " (restarting it)"));
  }
}

void JobMonitor::UpdateProcess(size_t agent_index, const ProcessState& state) {
  const auto [role, index] = GetPlannedIdentity(state);
  const auto group = !state.is_reissued
                         ? groups_.find({role, agents_[agent_index].site})
                         : std::ranges::find_if(groups_, [&](const auto& item) {
                             return item.first.first == state.role && item.second.contains(state.index);
                           });
  if (group == groups_.end()) return;
  if (role == ProcessRole::kWorker && index > GetAdditionalRank(0, 0))
    group->second.try_emplace(index, Entry{&agents_[agent_index]});
  if (!group->second.contains(index)) return;
  Entry& entry = group->second.at(index);
  if (state.is_reissued) {
    reissues_workers_ = true;
    if (state.incarnation < entry.state.incarnation) return;
    entry.agent = &agents_[agent_index];
  }
  const bool is_new_exit = state.pid == 0 && state.incarnation != 0 &&
                           (entry.state.pid != 0 || entry.state.incarnation != state.incarnation);
  if (state.pending_reason != entry.state.pending_reason && state.pending_reason.is_blocking &&
      ++warning_counts_[{role, entry.agent->site}] <= kMaximumWarningsPerGroup) {
    warnings_.push_back(DescribePendingAllocation(entry.agent->site, state.pending_reason));
  }
  const bool has_run = entry.state.has_run || state.has_run;  // A new agent knows no earlier incarnation.
  entry.state = state;
  entry.state.has_run = has_run;
  entry.is_unreachable = false;
  directive_.mode = std::max(directive_.mode, state.mode);
  ++revision_;
  if (outcome_) return;
  // Its agent is stopping by itself, as in a shutdown of the host. The gateways move the rank.
  if (state.is_reissued && DecideRestart(state, directive_) == RestartDecision::kRestart)
    entry.state.has_ended = false;

  if (directive_.mode == ProcessMode::kMpi && IsRank(state.role) && entry.state.has_ended) {
    const bool was_killed_when_done = state.is_stateless && state.is_finished && WasKilled(state.exit);
    const bool has_failed = (!state.exit.IsSuccess() && !was_killed_when_done) || state.is_aborted ||
                            (state.mode == ProcessMode::kMpi && !state.is_finished);
    // Under [mpi_reissue], the other ranks may exit before the one that has aborted the job.
    if (has_failed && (!first_rank_failure_ || (reissues_workers_ && state.is_aborted))) {
      const char* note = state.is_aborted || !state.exit.IsSuccess() ? "" : " (it did not call MPI_Finalize)";
      first_rank_failure_ = {kExitFailure, DescribeFailure(entry) + note, GetShellStatus(state.exit)};
    }
    if (state.is_aborted || (has_failed && state.is_reissued && !state.is_finished))
      EndJob(*first_rank_failure_);
  } else if (state.role == ProcessRole::kMaster) {
    CheckMaster(entry);
  } else if (state.is_aborted && state.is_finished && directive_.mode != ProcessMode::kMpi) {
    EndJob({kExitInterrupted, kRemovalMessage});
  }
  // Workers die routinely, and the status counts them.
  const bool is_notable = state.role == ProcessRole::kWorker ? state.failure_count == 2
                          : state.has_ended                  ? !IsRank(state.role) && !state.exit.IsSuccess()
                                                             : state.failure_count <= 1;
  if (is_new_exit && is_notable && !outcome_) AddWarning(entry);
}

void JobMonitor::CheckMaster(const Entry& master) {
  const ProcessState& state = master.state;
  if (!state.has_ended) {
    if (state.failure_count < kMaximumFailureCount) return;
    EndJob({state.mode == ProcessMode::kUnknown ? kExitInvalidUsage : kExitInterrupted,
            fmt::format("{} (failure {} in a row without a new saved result)", DescribeFailure(master),
                        state.failure_count)});
  } else if (state.final_state) {
    const JobOutcome outcome = GetFinalOutcome(state, master.agent->site);
    // This holder's log may lack the results of another holder's master. Leadership compares the two logs,
    // and then provides the outcome.
    const bool is_of_other_holder =
        options_.holder_index && state.holder_index && state.holder_index != options_.holder_index;
    if (!is_of_other_holder || outcome.exit_status > kExitFailure) EndJob(outcome);
  } else if (state.mode == ProcessMode::kUnknown && state.failure_count > 0) {
    EndJob({kExitInvalidUsage, DescribeFailure(master)});
  }
}

void JobMonitor::RecordAgentFailure(size_t agent_index, uint32_t failure_count, const std::string& reason) {
  const AgentPlan& agent = agents_[agent_index];
  if (failure_count == 2 && !outcome_ && ++warning_counts_[{}] <= kMaximumWarningsPerGroup) {
    warnings_.push_back(fmt::format("cannot reach the agent of site {} on host {}: {} (retrying)", agent.site,
                                    agent.host, reason));
  }
  // The processes of an agent that has been reached may well be running.
  bool has_reported = false;
  ForEachProcessOf(agent_index, [&](Entry& entry) {
    has_reported |= entry.state.incarnation != 0;
    entry.is_unreachable = failure_count >= (entry.state.is_reissued ? kUnreachableReissuedFailureCount
                                                                     : kUnreachableFailureCount);
  });
  if (has_reported) return;
  ForEachProcessOf(agent_index, [&](Entry& entry) {
    entry.state.failure_count = failure_count;
    entry.state.failure = "could not be started: " + reason;
  });
}

std::vector<ProcessId> JobMonitor::RecordAgentReplacement(size_t agent_index) {
  std::vector<ProcessId> lost_workers;
  ForEachProcessOf(agent_index, [&](Entry& entry) {
    ProcessState& state = entry.state;
    if (IsRank(state.role) && !state.has_ended && !state.is_reissued && state.incarnation != 0 &&
        directive_.mode == ProcessMode::kMpi) {
      state.failure = "was lost with its agent";
      EndJob({kExitFailure, DescribeFailure(entry)});
      directive_.stop_stage = std::max(directive_.stop_stage, StopStage::kDraining);
    }
    if (state.role == ProcessRole::kWorker && state.pid != 0 && directive_.mode == ProcessMode::kEnsemble)
      lost_workers.push_back({state.index, state.incarnation});
    state.has_run |= state.pid != 0;  // As in CountFailure, a killed process has not failed to start.
    state.pid = 0;
  });
  return lost_workers;
}

bool JobMonitor::HaveMpiRanksEnded(size_t agent_index) const {
  bool has_rank = false;
  for (const auto& [key, group] : groups_) {
    for (const auto& [index, entry] : group) {
      if (!IsRank(key.first) || entry.agent != &agents_[agent_index]) continue;
      if (!entry.state.has_ended) return false;
      has_rank = true;
    }
  }
  return has_rank && directive_.mode == ProcessMode::kMpi;
}

void JobMonitor::CheckStartFailures(const Group& group) {
  if (options_.is_continuation) return;
  const auto cannot_start = [&](const Group::value_type& item) {
    const ProcessState& state = item.second.state;
    // Such a worker is not restarted, so its first failure is its last.
    const bool is_waiting = state.role == ProcessRole::kWorker && state.incarnation != 0 &&
                            directive_.mode == ProcessMode::kUnknown;
    if (state.incarnation == 0 && directive_.mode != ProcessMode::kMpi &&
        options_.dispensable_sites.contains(item.second.agent->site))
      return false;
    return !state.has_run && state.pid == 0 && state.failure_count >= (is_waiting ? 1 : kMaximumFailureCount);
  };
  // Under [mpi_reissue], the gateways move the ranks of a host that is never reached.
  const bool has_started = !std::ranges::all_of(group, cannot_start);
  const auto is_moved = [&](const ProcessState& state) {
    return reissues_workers_ && has_started && state.role == ProcessRole::kWorker && state.incarnation == 0;
  };
  // An ensemble does without some of its workers; an MPI job needs each rank.
  const auto failed = std::ranges::find_if(group, [&](const Group::value_type& item) {
    return cannot_start(item) && !is_moved(item.second.state);
  });
  if (failed == group.end() ||
      (failed->second.state.role == ProcessRole::kMaster && failed->second.state.incarnation != 0)) {
    return;
  }
  if ((directive_.mode == ProcessMode::kMpi && IsRank(failed->second.state.role)) || !has_started) {
    EndJob({kExitInvalidUsage, DescribeFailure(failed->second)});
  }
}

void JobMonitor::CheckRanks() {
  if (awaits_committed_end_) return;
  const bool is_mpi = directive_.mode == ProcessMode::kMpi;
  bool has_ended_rank = false;
  bool has_finished_service = false;
  const Entry* lost_rank = nullptr;
  for (const auto& [key, group] : groups_) {
    // Only the master's exit ends an ensemble that has one here.
    if (key.first == ProcessRole::kMaster && !is_mpi) return;
    for (const auto& [index, entry] : group) {
      if (entry.state.role == ProcessRole::kMaster && !is_mpi) return;
      has_finished_service |= IsService(key.first) && entry.state.is_finished;
      if (!IsRank(key.first) || entry.state.is_released) continue;
      if (entry.state.has_ended) {
        has_ended_rank = true;
      } else if (is_mpi && entry.is_unreachable) {
        if (!entry.state.is_reissued) lost_rank = &entry;
      } else {
        return;
      }
    }
  }
  if (lost_rank != nullptr) {
    EndJob({kExitFailure, fmt::format("the other ranks have ended, and host {} of rank {} cannot be reached",
                                      lost_rank->state.host, lost_rank->state.index)});
  } else if (has_ended_rank || has_finished_service) {
    EndJob(first_rank_failure_.value_or(JobOutcome{}));
  }
}

void JobMonitor::EndJob(const JobOutcome& outcome) {
  if (!outcome_) outcome_ = outcome;
}

void JobMonitor::EndJobWithoutDrain(const JobOutcome& outcome, Duration linger) {
  options_.drain_timeout = 0s;
  options_.linger = linger;
  always_lingers_ = true;
  EndJob(outcome);
}

void JobMonitor::InterruptJob() {
  if (end_time_) options_.drain_timeout = options_.linger = 0s;
  EndJob({kExitInterrupted, kInterruptionMessage});
}

bool JobMonitor::IsDrained() const {
  return std::ranges::all_of(groups_, [](const auto& item) {
    return !IsDrainedFirst(item.first.first) ||
           std::ranges::all_of(item.second, [](const auto& entry) { return entry.second.state.pid == 0; });
  });
}

Directive JobMonitor::UpdateDirective(TimePoint now) {
  if (!outcome_ && std::exchange(checked_revision_, revision_) != revision_) {
    for (const auto& [key, group] : groups_) {
      if (!has_master_moved_) CheckStartFailures(group);
    }
    CheckRanks();
  }
  if (!outcome_) return directive_;
  if (!end_time_) end_time_ = now;
  directive_.outcome = outcome_;
  const bool is_interrupted = outcome_->exit_status == kExitInterrupted;
  const Duration elapsed = now - *end_time_;
  const bool has_drained =
      IsDrained() || elapsed >= (is_interrupted ? options_.drain_timeout : kFinalDrainTimeout);
  const bool has_lingered =
      (outcome_->exit_status > kExitFailure && !always_lingers_) || elapsed >= options_.linger;
  directive_.stop_stage = std::max(
      directive_.stop_stage, has_drained && has_lingered ? StopStage::kTerminating : StopStage::kDraining);
  return directive_;
}

std::vector<ProcessStatus> JobMonitor::ListProcesses() const {
  std::vector<ProcessStatus> processes;
  for (const auto& [key, group] : groups_) {
    if (key.first > ProcessRole::kReplica) break;
    for (const auto& [index, entry] : group) {
      const ProcessState& state = entry.state;
      if (state.pid == 0 || state.is_idle_spare) continue;
      ProcessStatus& process = processes.emplace_back(ProcessStatus{
          GetRoleName(state.role), entry.agent->site, state.host, state.pid, state.incarnation});
      (IsRank(state.role) ? process.rank : process.index) = state.index;
      if (state.role != ProcessRole::kWorker) process.data_directory = state.data_directory;
    }
  }
  return processes;
}

std::map<std::string, QueueReason> JobMonitor::ListPendingReasons() const {
  std::map<std::string, QueueReason> reasons;
  for (const auto& [key, group] : groups_) {
    if (key.first != ProcessRole::kAllocation) continue;
    for (const auto& [index, entry] : group) {
      const QueueReason& reason = entry.state.pending_reason;
      if (!reason.text.empty() && !reasons[key.second].is_blocking) reasons[key.second] = reason;
    }
  }
  return reasons;
}

std::map<std::string, std::string> JobMonitor::ListRequestFailures() const {
  std::map<std::string, std::string> failures;
  for (const auto& [key, group] : groups_) {
    if (key.first != ProcessRole::kAllocation) continue;
    for (const auto& [index, entry] : group) {
      if (entry.state.failure_count > 0 && failures[key.second].empty())
        failures[key.second] = entry.state.failure;
    }
  }
  return failures;
}

LostSites JobMonitor::ListLostSites() const {
  for (const auto& [key, group] : groups_) {
    if (key.first == ProcessRole::kMaster) return group.at(kMasterRank).state.lost_sites;
  }
  return {};
}

Incarnation JobMonitor::GetMasterIncarnation() const {
  Incarnation incarnation = 0;
  for (const auto& [key, group] : groups_) {
    if (key.first != ProcessRole::kMaster && key.first != ProcessRole::kReplica) continue;
    for (const auto& [index, entry] : group) {
      if (entry.state.role == ProcessRole::kMaster)
        incarnation = std::max(incarnation, entry.state.incarnation);
    }
  }
  return incarnation;
}

}  // namespace metacomm
