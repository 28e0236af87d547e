#include "launcher/batch/site_demand.h"

#include <algorithm>

namespace metacomm {
namespace {

constexpr Duration kDemandLifetime = 5s;

}  // namespace

SiteDemand ComputeSiteDemand(const JobStatus& status, const std::string& site_name) {
  const auto site = std::ranges::find(status.sites, site_name, &SiteStatus::name);
  SiteDemand demand{.excluded_hosts = status.excluded_hosts};
  if (status.mode != JobMode::kEnsemble || !status.is_current || status.state == JobState::kStarting)
    return demand;
  if (status.state == JobState::kPaused)
    return {.startable_count = 0, .excluded_hosts = status.excluded_hosts};
  if (site == status.sites.end() || site->state != SiteState::kConnected) return demand;
  demand.startable_count = site->startable_count;
  for (const WaitingClassStatus& units : site->waiting_classes)
    demand.waiting_classes.push_back(
        {units.core_count, units.memory_bytes, units.gpu_count, units.node_count, units.unit_count});
  demand.is_stalled = status.state == JobState::kStalled;
  for (const QuarantinedWorkerStatus& worker : status.quarantined_workers) {
    if (worker.site == site_name) demand.quarantined_ranks.insert(worker.rank);
  }
  return demand;
}

void DemandTracker::RecordDemand(const SiteDemand& demand, TimePoint now) {
  startable_count_ = demand.startable_count.value_or(startable_count_);
  idle_expiry_time_ = demand.startable_count == 0U && !demand.is_stalled ? now + kDemandLifetime : now;
  expiry_time_ = demand.startable_count ? now + kDemandLifetime : now;
  has_new_demand_ = true;
  is_draining_ = demand.is_draining;
  excluded_hosts_ = demand.excluded_hosts;
  quarantined_ranks_ = demand.quarantined_ranks;
}

bool DemandTracker::IsWorkerUsable(uint64_t rank, const std::string& host, TimePoint now) const {
  return now >= expiry_time_ || (!excluded_hosts_.contains(host) && !quarantined_ranks_.contains(rank));
}

bool DemandTracker::AreHostsExcluded(const std::set<std::string>& hosts) const {
  return std::ranges::includes(excluded_hosts_, hosts);
}

bool DemandTracker::TakeRequestOpportunity(TimePoint now) {
  return std::exchange(has_new_demand_, false) || now >= expiry_time_;
}

}  // namespace metacomm
