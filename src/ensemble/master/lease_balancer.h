// Decides how many units each site should hold so that all sites finish together.
#pragma once

#include <vector>

#include "ensemble/protocol/messages.h"

namespace metacomm {

struct SiteLoad {
  const SiteReport* report = nullptr;
  uint64_t load = 0;  // Leased units that no worker has: in transit, queued, or computed and not yet saved.
};

struct LeaseTarget {
  uint64_t desired_load = 0;  // Lease up to this load.
  uint64_t fair_load = 0;     // A higher load would end after the other sites.
  bool is_starving = false;   // Its workers run out of units before a recall from another site could arrive.
};

struct LeasePlan {
  std::vector<LeaseTarget> targets;  // One per SiteLoad.
  std::optional<Duration> remaining_time;
};

LeasePlan PlanLeases(const std::vector<SiteLoad>& sites, uint64_t unleased_count, Duration site_autonomy);

}  // namespace metacomm
