#include "liveness/failure_detector.h"

#include <utility>

namespace metacomm {
namespace {

// Endings are remembered to recognize repeated notices, which arrive within seconds.
constexpr size_t kMaxEndingCount = 100'000;
// How many rank timeouts a gateway waits if it reaches other sites but nothing in its own.
constexpr int kIsolationTimeoutCount = 4;

}  // namespace

FailureDetector::FailureDetector(const LivenessTiming& timing, TimePoint now)
    : timing_(timing), clock_(4 * timing.tick_interval, now) {}

void FailureDetector::AddMember(ProcessId process) {
  if (process.incarnation != 0) members_.erase({process.rank, 0});
  members_.try_emplace(process, Member{.activity_time = clock_.GetTime(), .evidence_time = clock_.GetTime()});
}

bool FailureDetector::HandleConnection(ProcessId process, TimePoint now) {
  if (const auto ending = endings_.find(process); ending != endings_.end()) {
    if (ending->second == Ending::kExited) return false;
    endings_.erase(ending);
  }
  AddMember(process);
  new_members_.push_back(process);
  RecordActivity(process, now);
  return true;
}

void FailureDetector::RecordActivity(ProcessId process, TimePoint now) {
  const auto member = members_.find(process);
  if (member == members_.end()) return;
  member->second.heard_at = now;
  member->second.activity_time = member->second.evidence_time = last_rank_time_ = clock_.GetTime(now);
}

void FailureDetector::MonitorRank(Rank rank) {
  const auto member = members_.lower_bound({rank, 0});
  if (member == members_.end() || member->first.rank != rank) AddMember({rank, 0});
}

void FailureDetector::RecordEnding(ProcessId process, Ending ending) {
  members_.erase(process);
  if (!endings_.insert_or_assign(process, ending).second) return;
  ending_order_.push_back(process);
  if (ending_order_.size() > kMaxEndingCount) {
    endings_.erase(ending_order_.front());
    ending_order_.pop_front();
  }
}

bool FailureDetector::HandleExit(ProcessId process) {
  const bool is_first_report = !endings_.contains(process);
  members_.erase({process.rank, 0});
  RecordEnding(process, Ending::kExited);
  return is_first_report;
}

bool FailureDetector::HandleSilence(ProcessId process) {
  if (endings_.contains(process)) return false;
  RecordEnding(process, Ending::kSilent);
  return true;
}

LivenessReport FailureDetector::HandleReport(const LivenessReport& report, TimePoint now) {
  for (const ProcessId& process : report.members) {
    if (!endings_.contains(process)) AddMember(process);
  }
  for (const auto& [process, silence] : report.silences) {
    const auto member = members_.find(process);
    if (member == members_.end() || silence < 0s) continue;
    for (TimePoint* time : {&member->second.activity_time, &member->second.evidence_time})
      *time = std::max(*time, clock_.GetTime(now) - silence);
  }
  LivenessReport answer;
  for (const ProcessId& process : report.suspects) {
    const auto member = members_.find(process);
    if (member == members_.end() || !member->second.heard_at) continue;
    answer.silences[process] = now - *member->second.heard_at;
  }
  return answer;
}

LivenessReport FailureDetector::GetFullReport() const {
  LivenessReport report;
  for (const auto& [process, member] : members_) {
    if (process.incarnation != 0) report.members.push_back(process);
  }
  return report;
}

// If every rank falls silent at once and no other gateway answers, the fault is probably this gateway's own.
bool FailureDetector::IsIsolated(Connectivity connectivity) {
  const TimePoint time = clock_.GetTime();
  if (connectivity == Connectivity::kNormal || time - last_rank_time_ < timing_.rank_timeout / 2) {
    last_connected_time_ = time;
    return false;
  }
  return connectivity == Connectivity::kNone ||
         time - last_connected_time_ < kIsolationTimeoutCount * timing_.rank_timeout;
}

FailureDetector::TickOutcome FailureDetector::Tick(TimePoint now, Connectivity connectivity) {
  // After a long pause the ranks have left this gateway, and get a full timeout to return. Those that were
  // silent for most of the timeout before it do not: handling many deaths can itself cause such a pause.
  const bool was_paused = clock_.Update(now) > timing_.gateway_heartbeat_interval;
  const bool is_isolated = IsIsolated(connectivity);
  const TimePoint time = clock_.GetTime();
  // While ranks do return between the pauses, these postpone a death by half a timeout in all, which keeps it
  // within reissue_timeout.
  const bool was_unreachable = was_paused && last_rank_time_ <= std::exchange(pause_time_, time);
  TickOutcome outcome;
  outcome.report.members = std::exchange(new_members_, {});
  const Duration suspicion_timeout = timing_.client_heartbeat_interval * 3 / 2;
  if (!is_isolated && !was_paused && time - oldest_evidence_time_ < suspicion_timeout) return outcome;
  oldest_evidence_time_ = time;
  for (auto& [process, member] : members_) {
    const bool may_return = was_paused && time - member.evidence_time < timing_.rank_timeout * 3 / 4;
    if (is_isolated || (may_return && was_unreachable)) member.activity_time = time;
    if (is_isolated || may_return)
      member.evidence_time = std::min(time, member.activity_time + timing_.rank_timeout / 2);
    oldest_evidence_time_ = std::min(oldest_evidence_time_, member.evidence_time);
    const Duration silence = time - member.evidence_time;
    if (silence >= timing_.rank_timeout) {
      outcome.dead.push_back(process);
    } else if (silence >= suspicion_timeout) {
      outcome.report.suspects.push_back(process);
    }
  }
  for (const ProcessId& process : outcome.dead) RecordEnding(process, Ending::kSilent);
  return outcome;
}

}  // namespace metacomm
