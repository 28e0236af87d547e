#include "launcher/plan/worker_removal.h"

#include <algorithm>
#include <queue>
#include <ranges>
#include <set>

namespace metacomm {

std::map<std::string, uint32_t> CountWorkersByHost(const std::vector<AgentPlan>& agents,
                                                   const std::string& site) {
  std::map<std::string, uint32_t> counts;
  for (const AgentPlan& agent : agents) {
    if (agent.site == site) counts[agent.host] += ListWorkers(agent).size();
  }
  return counts;
}

uint32_t RemoveWorkers(std::vector<AgentPlan>& agents, const SiteConfig& site, uint32_t current_count) {
  const std::set<std::string> hosts(site.hosts.begin(), site.hosts.end());
  uint32_t removed_count = 0;
  const auto has_excess = [&] { return current_count - removed_count > site.worker_count; };
  std::map<std::string, std::vector<std::pair<AgentPlan*, Rank>>> workers_by_host;
  for (AgentPlan& agent : agents) {
    if (agent.site != site.name) continue;
    const RangeSet workers = ListWorkers(agent);
    if (hosts.empty() || hosts.contains(agent.host)) {
      workers.ForEach([&](uint64_t rank) { workers_by_host[agent.host].emplace_back(&agent, rank); });
    } else {
      agent.removed_workers.Insert(workers);
      removed_count += workers.size();
    }
  }
  std::priority_queue<std::pair<size_t, std::string>> hosts_by_count;
  for (const auto& [host, workers] : workers_by_host) hosts_by_count.emplace(workers.size(), host);
  for (; has_excess() && !hosts_by_count.empty(); ++removed_count) {
    const auto [count, host] = hosts_by_count.top();
    hosts_by_count.pop();
    const auto [agent, rank] = workers_by_host[host][count - 1];
    agent->removed_workers.Insert(rank);
    if (count > 1) hosts_by_count.emplace(count - 1, host);
  }
  for (AgentPlan& agent : agents | std::views::reverse) {
    for (const ProcessRange& range : agent.ranges | std::views::reverse) {
      if (agent.site != site.name || range.role != ProcessRole::kAllocation || !has_excess() ||
          agent.removed_allocations.Contains(range.first_index))
        continue;
      agent.removed_allocations.Insert(range.first_index);
      removed_count += range.allocation.share.worker_count;
    }
  }
  return removed_count;
}

}  // namespace metacomm
