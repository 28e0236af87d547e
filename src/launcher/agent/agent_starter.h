#pragma once

#include "launcher/agent/agent_protocol.h"
#include "launcher/agent/site_supervisor.h"
#include "launcher/ssh/ssh_wrapper.h"

namespace metacomm {

// The status of `metacomm agent --start` for AgentStartOutcome::kLaunchEnded. No shell or ssh uses it.
constexpr int kLaunchEndedExitStatus = 77;

// Returns those of `agents` that the supervisor of `site` may start.
std::vector<SiteAgent> ListSiteAgents(const std::vector<AgentPlan>& agents, const std::string& site);
// Whether the agent gets every file of the job. A replica's host may later supervise the gateways.
bool IsServiceAgent(const AgentPlan& agent);

// Carries out the starts of a SiteSupervisor, each with one `metacomm agent --start` under ssh.
class AgentStarter {
 public:
  using LogFunction = std::function<void(const std::string& message)>;

  // `request` has the session, the run and site_agents. With an agent_id of 0, the owner is outside the site,
  // and starts only the agents that can supervise it.
  AgentStarter(Path job_directory, const StartRequest& request, LogFunction log_message);

  void SetAgents(std::vector<SiteAgent> agents);
  void HandleSurvey(const RangeSet& connected_ids) {
    supervisor_.HandleSurvey(connected_ids, GetMonotonicTime());
  }
  // Call about once a second while agents are to be started.
  void StartMissingAgents(Duration master_silence);
  // Call for each child that exits.
  void HandleChildExit(pid_t pid, ExitCode exit);
  bool has_launch_ended() const { return supervisor_.has_launch_ended(); }

 private:
  struct Start {
    uint32_t agent_id = 0;
    TimePoint deadline;
    FileDescriptor errors;
  };

  void StartAgent(const SiteAgent& agent, Duration master_silence);
  void FinishStart(uint32_t agent_id, AgentStartOutcome outcome, const std::string& failure);

  const Path job_directory_;
  const uint64_t session_;
  const RunIdentity run_;
  const bool is_inside_site_;
  const LogFunction log_message_;
  std::vector<SiteAgent> agents_;
  SiteSupervisor supervisor_;
  SshWrapper ssh_wrapper_;
  std::map<pid_t, Start> starts_;
  std::map<uint32_t, std::string> logged_failures_;  // The latest, by agent.
};

}  // namespace metacomm
