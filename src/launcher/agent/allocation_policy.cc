#include "launcher/agent/allocation_policy.h"

namespace metacomm {
namespace {

constexpr Duration kDemandLifetime = 5s;

}  // namespace

SiteDemand ComputeSiteDemand(const JobStatus& status, const std::string& site_name) {
  const auto site = std::ranges::find(status.sites, site_name, &SiteStatus::name);
  if (status.mode != JobMode::kEnsemble || !status.is_current || status.state == JobState::kStarting)
    return {};
  if (status.state == JobState::kPaused) return {.startable_count = 0};
  if (site == status.sites.end() || site->state != SiteState::kConnected) return {};
  return {site->startable_count, status.state == JobState::kStalled};
}

void DemandTracker::RecordDemand(const SiteDemand& demand, TimePoint now) {
  startable_count_ = demand.startable_count.value_or(startable_count_);
  idle_expiry_time_ = demand.startable_count == 0U && !demand.is_stalled ? now + kDemandLifetime : now;
  expiry_time_ = demand.startable_count ? now + kDemandLifetime : now;
  has_new_demand_ = true;
}

bool DemandTracker::TakeRequestOpportunity(TimePoint now) {
  return std::exchange(has_new_demand_, false) || now >= expiry_time_;
}

}  // namespace metacomm
