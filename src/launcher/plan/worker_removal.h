#pragma once

#include "launcher/plan/launch_plan.h"

namespace metacomm {

// Of the workers that the agents of `site` still run, by host. Those of allocations are not included.
std::map<std::string, uint32_t> CountWorkersByHost(const std::vector<AgentPlan>& agents,
                                                   const std::string& site);

// Marks the workers as removed that `site` no longer has, and returns their number: those of the hosts that
// it does not list, and then as many of the `current_count` as exceed its worker_count, from the fullest
// hosts. An allocation is removed as a whole, so fewer than worker_count may remain.
uint32_t RemoveWorkers(std::vector<AgentPlan>& agents, const SiteConfig& site, uint32_t current_count);

}  // namespace metacomm
