#include "launcher/agent/agent_starter.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "launcher/process/output_pipe.h"

namespace metacomm {
namespace {

constexpr Duration kAgentStartTimeout = 2min;

}  // namespace

std::vector<SiteAgent> ListSiteAgents(const std::vector<AgentPlan>& agents, const std::string& site) {
  std::vector<SiteAgent> site_agents;
  for (uint32_t index = 0; index < agents.size(); ++index) {
    const AgentPlan& agent = agents[index];
    if (agent.site == site && !agent.site_connector_command.empty() && !IsRemovedAgent(agent))
      site_agents.push_back({index + 1, agent});
  }
  return site_agents;
}

bool IsServiceAgent(const AgentPlan& agent) {
  return HasRole(agent, ProcessRole::kGateway) || HasRole(agent, ProcessRole::kReplica);
}

AgentStarter::AgentStarter(Path job_directory, const StartRequest& request, LogFunction log_message)
    : job_directory_(std::move(job_directory)),
      session_(request.session),
      run_(request.run),
      is_inside_site_(request.agent_id != 0),
      log_message_(std::move(log_message)),
      supervisor_(request.agent_id) {
  SetAgents(request.site_agents);
}

void AgentStarter::SetAgents(std::vector<SiteAgent> agents) {
  agents_ = std::move(agents);
  RangeSet agent_ids, supervisor_ids;
  for (const SiteAgent& agent : agents_) {
    agent_ids.Insert(agent.id);
    if (HasRole(agent.plan, ProcessRole::kGateway)) supervisor_ids.Insert(agent.id);
  }
  supervisor_.SetAgents(is_inside_site_ ? agent_ids : supervisor_ids, supervisor_ids, GetMonotonicTime());
}

void AgentStarter::StartMissingAgents(Duration master_silence) {
  const TimePoint now = GetMonotonicTime();
  for (const auto& [pid, start] : starts_) {
    if (now > start.deadline) kill(-pid, SIGKILL);
  }
  for (const uint32_t id : supervisor_.BeginStarts(now)) {
    try {
      StartAgent(*std::ranges::find(agents_, id, &SiteAgent::id), master_silence);
    } catch (const Error& error) {
      FinishStart(id, AgentStartOutcome::kFailed, error.what());
    }
  }
}

void AgentStarter::StartAgent(const SiteAgent& agent, Duration master_silence) {
  StartRequest request{.session = session_,
                       .run = run_,
                       .plan = agent.plan,
                       .files = ReadJobFiles(job_directory_, IsServiceAgent(agent.plan)),
                       .directive = {.mode = ProcessMode::kEnsemble},
                       .agent_id = agent.id,
                       .master_silence = master_silence};
  if (HasRole(agent.plan, ProcessRole::kGateway)) request.site_agents = agents_;
  const FileDescriptor input = CreateMemoryFile(AsText(Serialize(request)));
  Start start{agent.id, GetMonotonicTime() + kAgentStartTimeout, CreateMemoryFile("")};
  const CommandLine& command =
      is_inside_site_ ? agent.plan.site_connector_command : agent.plan.connector_command;
  const pid_t pid = SpawnProcess({.command = ssh_wrapper_.WrapCommand(AppendHostArgument(command, "--start")),
                                  .input = input.get(),
                                  .error = start.errors.get()});
  starts_.emplace(pid, std::move(start));
}

void AgentStarter::HandleChildExit(pid_t pid, ExitCode exit) {
  using enum AgentStartOutcome;
  const auto start = starts_.extract(pid);
  if (!start) return;
  const uint32_t id = start.mapped().agent_id;
  if (exit.IsSuccess()) return FinishStart(id, kRunning, "");
  if (exit.status == kLaunchEndedExitStatus)
    return FinishStart(id, kLaunchEnded, "it has seen the end of the job");
  const std::string errors = ReadMemoryFile(start.mapped().errors);
  const std::string rejection = FindAuthenticationFailure(errors);
  if (!rejection.empty()) return FinishStart(id, kRejected, rejection + "; see site_ssh_command");
  FinishStart(id, IsSilentSshFailure(exit.status, errors) ? kRejected : kFailed,
              errors.empty() ? "ssh " + exit.Describe() : GetLastLine(errors));
}

void AgentStarter::FinishStart(uint32_t agent_id, AgentStartOutcome outcome, const std::string& failure) {
  supervisor_.HandleStartOutcome(agent_id, outcome, GetMonotonicTime());
  const auto agent = std::ranges::find(agents_, agent_id, &SiteAgent::id);
  const auto [logged, is_first] = logged_failures_.try_emplace(agent_id, failure);
  if (agent == agents_.end() || (!is_first && std::exchange(logged->second, failure) == failure)) return;
  log_message_(failure.empty()
                   ? fmt::format("the agent on host {} runs again", agent->plan.host)
                   : fmt::format("cannot start the agent on host {}: {}", agent->plan.host, failure));
}

}  // namespace metacomm
