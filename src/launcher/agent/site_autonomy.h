#pragma once

#include "launcher/agent/agent_starter.h"
#include "launcher/agent/node_agent.h"

namespace metacomm {

// Does for the agent of an ensemble what the job's supervisor does, while that is silent: it gives the demand
// for allocations, supervises the site, and finds out that the launch has ended.
class SiteAutonomy {
 public:
  // `agent` has been created from `request`, in `directory`, and must outlive this object.
  SiteAutonomy(NodeAgent& agent, Path directory, const StartRequest& request);

  // A later request of the same session.
  void HandleRequest(const StartRequest& request);
  void HandleSupervisorDemand(const SiteDemand& demand) { agent_.SetDemand(demand_ = demand); }
  void RecordHeartbeat() { silent_time_ = {}; }
  // Call every kSupervisorHeartbeatInterval.
  void AdvanceTime();
  // Records the end on disk, and tells the gateways, which tell every site.
  void EndLaunch(uint64_t takeover_count);
  void HandleChildExit(pid_t pid, ExitCode exit);

  bool IsSupervisorSilent() const;
  bool has_launch_ended() const { return has_launch_ended_; }

 private:
  void HandleSurvey(const SiteSurvey& survey);
  bool HasAutonomyExpired() const;

  NodeAgent& agent_;
  const Path directory_;
  const std::string name_;
  const uint64_t session_;
  const bool has_record_, has_allocations_;
  std::optional<AgentStarter> starter_;
  SiteDemand demand_;       // Its exclusions outlast the supervisor.
  Duration silent_time_{};  // It counts calls of AdvanceTime, and so no pause of this process.
  bool has_launch_ended_ = false;
  uint64_t ended_takeover_count_ = 0;
};

}  // namespace metacomm
