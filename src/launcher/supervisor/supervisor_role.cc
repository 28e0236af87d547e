#include "launcher/supervisor/supervisor_role.h"

#include <fmt/format.h>

#include "launcher/config/job_files.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr Duration kReadInterval = 50ms;
// Longer than an election.
constexpr Duration kMasterTimeout = 3s;

Path GetAgentDirectory(const Path& holder_directory) { return holder_directory.parent_path().parent_path(); }

std::optional<HolderIndex> FindHolderIndex(const AgentPlan& agent) {
  if (HasRole(agent, ProcessRole::kMaster)) return kOriginHolder;
  const auto replica = std::ranges::find(agent.ranges, ProcessRole::kReplica, &ProcessRange::role);
  return replica == agent.ranges.end() ? std::nullopt : std::optional<HolderIndex>(replica->first_index + 1);
}

CommandLine MakeLocalConnectorCommand(const std::string& name, const Path& directory) {
  return {GetExecutablePath(), "agent", "--name", name, "--directory", directory};
}

}  // namespace

SupervisorRole::SupervisorRole(Path directory, LaunchPlan& plan)
    : directory_(std::move(directory)),
      job_(ReadJobDescription(directory_ / kJobDirectory)),
      session_(plan.session),
      state_(ReadHolderState(directory_, {.session = session_})),
      master_time_(GetMonotonicTime()),
      has_master_moved_(state_.master_index.value_or(kOriginHolder) != kOriginHolder) {
  if (IsOrigin()) return;
  const auto own_agent = std::ranges::find(plan.agents, state_.agent_name, &AgentPlan::name);
  const std::string own_site = own_agent != plan.agents.end() ? own_agent->site : "";
  for (AgentPlan& agent : plan.agents) {
    if (IsOwnAgent(agent)) {
      agent.connector_command = MakeLocalConnectorCommand(agent.name, GetAgentDirectory(directory_));
    } else if (agent.placement == AgentPlacement::kSupervisorHost) {
      agent.name += fmt::format("+holder{}", state_.index);
      agent.host = GetHostName();
      agent.is_remote = true;
      agent.connector_command = MakeLocalConnectorCommand(agent.name, GetAgentDirectory(directory_));
    } else if (HasRole(agent, ProcessRole::kMaster)) {
      agent.connector_command = plan.origin_connector_command;
    } else if (agent.site == own_site && !agent.site_connector_command.empty()) {
      agent.connector_command = agent.site_connector_command;
    }
  }
}

void SupervisorRole::RefreshState(TimePoint now, bool is_forced) {
  if (now < next_read_time_ && !is_forced) return;
  next_read_time_ = now + kReadInterval;
  state_ = ReadHolderState(directory_, state_);
  has_master_moved_ |= state_.master_index.value_or(kOriginHolder) != kOriginHolder;
  if (state_.has_live_master) master_time_ = now;
  has_lost_master_ = now - master_time_ > kMasterTimeout;
}

bool SupervisorRole::MayLackGateway(const AgentPlan& agent) const {
  if (!job_.HasReplicaSites() || !HasRole(agent, ProcessRole::kGateway)) return false;
  const auto get_site = [this](HolderIndex index) { return job_.sites[job_.GetHolderSite(index)].name; };
  const auto is_at_agent_site = [&](HolderIndex index) { return get_site(index) == agent.site; };
  if (is_at_agent_site(state_.index)) return std::ranges::all_of(state_.reachable_holders, is_at_agent_site);
  return IsOrigin() && std::ranges::count(job_.remote_replicas, agent.site, &RemoteReplica::site) != 0 &&
         std::ranges::none_of(state_.reachable_holders, is_at_agent_site);
}

bool SupervisorRole::IsResponsibleFor(const AgentPlan& agent) const {
  if (agent.placement == AgentPlacement::kOrigin && IsOrigin()) return true;
  // Allocations are requested at the origin's site, wherever the master is.
  if (agent.placement == AgentPlacement::kSupervisorHost &&
      !IsAtOriginSite(state_.master_index.value_or(kOriginHolder)))
    return IsOrigin();
  if (IsStandby() && MayLackGateway(agent)) return !GetOutcome();
  const std::optional<HolderIndex> holder = FindHolderIndex(agent);
  const bool is_missing = holder && !state_.IsReachable(*holder);
  if (IsStandby()) return is_missing && has_lost_master_ && !GetOutcome();
  // The origin's agent starts a supervisor for the rest of that host.
  return agent.placement != AgentPlacement::kOrigin || is_missing;
}

std::set<std::string> SupervisorRole::ListDispensableSites() const {
  std::set<std::string> names;
  if (!job_.HasReplicaSites()) return names;
  for (const SiteDescription& site : job_.sites) names.insert(site.name);
  names.erase(job_.sites.at(job_.origin_site).name);
  return names;
}

bool SupervisorRole::MayStartAgent(const AgentPlan& agent) const {
  return !(has_lost_master_ && state_.has_seen_master) || FindHolderIndex(agent) || MayLackGateway(agent) ||
         (agent.placement == AgentPlacement::kOrigin && IsOrigin());
}

}  // namespace metacomm
