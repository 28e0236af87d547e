#include "launcher/agent/site_autonomy.h"

#include "launcher/agent/launch_record.h"
#include "liveness/liveness_timing.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

// A connection that is lost without notice stays open for hours, so only the heartbeats count.
constexpr Duration kMinimumSupervisorTimeout = 4 * kSupervisorHeartbeatInterval;

}  // namespace

SiteAutonomy::SiteAutonomy(NodeAgent& agent, Path directory, const StartRequest& request)
    : agent_(agent),
      directory_(std::move(directory)),
      name_(request.plan.name),
      session_(request.session),
      has_record_(!request.plan.site_connector_command.empty()),
      has_allocations_(HasRole(request.plan, ProcessRole::kAllocation)) {
  if (has_record_) WriteLaunchRecord(directory_, name_, {session_});
  if (!request.site_agents.empty()) {
    starter_.emplace(directory_ / kJobDirectory, request,
                     [](const std::string& message) { LogMessage("site supervisor: " + message); });
  }
  agent_.SetSurveyHandler(std::bind_front(&SiteAutonomy::HandleSurvey, this));
}

void SiteAutonomy::HandleRequest(const StartRequest& request) {
  if (starter_) starter_->SetAgents(request.site_agents);
}

bool SiteAutonomy::IsSupervisorSilent() const {
  return agent_.is_ensemble() &&
         silent_time_ >
             std::max(kMinimumSupervisorTimeout, LivenessTiming(agent_.job().reissue_timeout).holder_timeout);
}

bool SiteAutonomy::HasAutonomyExpired() const {
  return agent_.GetMasterSilence() > agent_.job().site_autonomy;
}

void SiteAutonomy::AdvanceTime() {
  silent_time_ += kSupervisorHeartbeatInterval;
  const SiteMonitor* monitor = agent_.site_monitor();
  if (monitor == nullptr) return;
  if (has_launch_ended_) return EndLaunch(ended_takeover_count_);
  if (const LaunchEnd& end = monitor->launch_end();
      end.launch_id == session_ && !monitor->IsGivenUp(end.takeover_count))
    return EndLaunch(end.takeover_count);
  if (starter_ && starter_->has_launch_ended()) return EndLaunch(monitor->takeover_count());
  if (!IsSupervisorSilent() || monitor->GetFinalState() || agent_.is_stopping()) return;
  if (starter_ || has_allocations_)
    agent_.SendToGateways(FrameType::kSiteSurvey, Serialize(SiteSurveyRequest()));
  if (starter_ && !HasAutonomyExpired()) starter_->StartMissingAgents(agent_.GetMasterSilence());
}

void SiteAutonomy::HandleSurvey(const SiteSurvey& survey) {
  if (starter_) starter_->HandleSurvey(survey.agent_ids);
  if (!survey.work || !IsSupervisorSilent()) return;
  demand_.startable_count = HasAutonomyExpired() ? 0 : survey.work->startable_count;
  // Until site_autonomy has passed, an idle allocation waits for the master.
  demand_.is_stalled = !survey.work->has_master && !HasAutonomyExpired();
  demand_.is_draining = survey.work->is_draining || (demand_.is_draining && !survey.work->has_master);
  if (HasAutonomyExpired()) demand_.waiting_classes.clear();
  agent_.SetDemand(demand_);
}

void SiteAutonomy::EndLaunch(uint64_t takeover_count) {
  if (!agent_.is_ensemble()) return;
  ended_takeover_count_ = takeover_count;
  agent_.SendToGateways(FrameType::kSiteSurvey, Serialize(SiteSurveyRequest{{session_, takeover_count}}));
  if (!std::exchange(has_launch_ended_, true) && has_record_)
    WriteLaunchRecord(directory_, name_, {session_, true});
}

void SiteAutonomy::HandleChildExit(pid_t pid, ExitCode exit) {
  if (starter_) starter_->HandleChildExit(pid, exit);
}

}  // namespace metacomm
