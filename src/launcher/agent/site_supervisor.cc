#include "launcher/agent/site_supervisor.h"

#include <algorithm>

#include "launcher/agent/restart_policy.h"

namespace metacomm {

void SiteSupervisor::SetAgents(const RangeSet& agent_ids, RangeSet supervisor_ids, TimePoint now) {
  agent_ids.ForEach([&](uint64_t id) { agents_.try_emplace(id, Agent{now, now}); });
  std::erase_if(agents_, [&](const auto& entry) { return !agent_ids.Contains(entry.first); });
  supervisor_ids_ = std::move(supervisor_ids);
}

void SiteSupervisor::HandleSurvey(const RangeSet& connected_ids, TimePoint now) {
  const bool is_first = !survey_time_ || now - *survey_time_ > kSurveyLifetime;
  survey_time_ = now;
  for (auto& [id, agent] : agents_) {
    const bool is_connected = id == own_id_ || connected_ids.Contains(id);
    if (is_first || is_connected) agent.presence_time = now;
    if (!is_connected || agent.is_starting) continue;
    agent.start_count = agent.rejection_count = 0;
    agent.start_time = now;
  }
}

bool SiteSupervisor::IsMissing(const Agent& agent) const {
  return survey_time_ && *survey_time_ - agent.presence_time >= kAbsenceTimeout;
}

bool SiteSupervisor::IsResponsible(TimePoint now) const {
  if (has_launch_ended_ || !survey_time_ || now - *survey_time_ > kSurveyLifetime) return false;
  return std::ranges::all_of(agents_, [&](const auto& entry) {
    return entry.first >= own_id_ || !supervisor_ids_.Contains(entry.first) || IsMissing(entry.second);
  });
}

std::vector<uint32_t> SiteSupervisor::BeginStarts(TimePoint now) {
  if (!IsResponsible(now)) return {};
  size_t start_count = 0, handshake_count = 0;
  std::vector<uint32_t> due_ids;
  for (const auto& [id, agent] : agents_) {
    start_count += agent.is_starting ? 1 : 0;
    handshake_count += agent.is_starting && now < agent.start_time + SiteAccess::kHandshakeDuration ? 1 : 0;
    if (!agent.is_starting && IsMissing(agent) && now >= agent.start_time) due_ids.push_back(id);
  }
  std::ranges::stable_sort(due_ids, {}, [this](uint32_t id) { return agents_.at(id).start_time; });
  std::vector<uint32_t> started_ids;
  for (const uint32_t id : due_ids) {
    if (start_count++ >= kMaximumStartCount || handshake_count++ >= kMaximumHandshakeCount ||
        !access_.MayStartAttempt(now))
      break;
    access_.StartAttempt(now);
    Agent& agent = agents_.at(id);
    agent.is_starting = true;
    agent.start_time = now;
    started_ids.push_back(id);
  }
  return started_ids;
}

void SiteSupervisor::HandleStartOutcome(uint32_t agent_id, AgentStartOutcome outcome, TimePoint now) {
  using enum AgentStartOutcome;
  Agent removed_agent;
  const auto entry = agents_.find(agent_id);
  Agent& agent = entry != agents_.end() ? entry->second : removed_agent;
  agent.is_starting = false;
  agent.start_time =
      now + GetRestartDelay(++agent.start_count) + (outcome == kRunning ? kAbsenceTimeout : 0s);
  has_launch_ended_ = has_launch_ended_ || outcome == kLaunchEnded;
  if (outcome == kFailed) {
    access_.RecordFailure();
  } else if (outcome == kRejected) {
    agent.start_time = now + GetRejectionDelay(++agent.rejection_count);
    access_.RecordRejection(now, agent.rejection_count > 1);
  } else {
    access_.RecordSuccess(now);
    access_.RecordDisconnection();
  }
}

}  // namespace metacomm
