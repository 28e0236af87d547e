#include "ensemble/master/leases/stall_monitor.h"

#include <fmt/format.h>

#include <ranges>

namespace metacomm {

using enum LeaseState;

// The time does not count while a site that is cut off or waits for an allocation may yet succeed.
void StallMonitor::UpdateDuration(Duration interval, TimePoint progress_time, TimePoint now) {
  if (now - progress_time < stall_duration_) stall_duration_ = {};
  if (!GetStallCause()) return;
  for (size_t index = 0; index < sites_.size(); ++index) {
    const SiteRecord& site = sites_[index];
    const bool is_absent =
        !site.IsActive() || (site.load.worker_count == 0 && site.quarantined_workers.empty() &&
                             CountStartableUnits(static_cast<SiteIndex>(index)) > 0);
    if (is_absent && job_.sites[index].worker_count > 0 &&
        now < std::max(site.worker_time, start_time_) + job_.site_autonomy)
      return;
  }
  stall_duration_ += interval;
}

std::optional<std::string> StallMonitor::GetStallCause() const {
  if (const RangeSet units = restrictions_.SelectUnrunnableUnits(round_.unleased_units);
      !units.empty() && units.size() == SelectWithoutOutcome(log_, round_.units).size())
    return ListWarnings().front();
  std::optional<std::string> cause;
  for (const SiteRecord& site : sites_ | std::views::filter(&SiteRecord::IsActive)) {
    if (site.load.usable_count > 0) return std::nullopt;
    if (!site.quarantined_workers.empty())
      cause = "units fail on every worker: " + site.quarantined_workers.front().reason;
  }
  return cause;
}

std::vector<std::string> StallMonitor::ListWarnings() const {
  std::vector<std::string> warnings;
  if (const RangeSet units = restrictions_.SelectUnrunnableUnits(round_.unleased_units); !units.empty()) {
    warnings.push_back(
        fmt::format("{} units, such as unit {}, take longer than the time limit of every site; "
                    "raise a limit, or save checkpoints",
                    units.size(), units.front()));
  }
  if (const RangeSet& units = attempts_.preempted_units(); !units.empty()) {
    warnings.push_back(
        fmt::format("{} units, such as unit {}, were each interrupted by the end of {} or more "
                    "allocations; raise the time limit, or save checkpoints",
                    units.size(), units.front(), kInterruptionsPerMove));
  }
  for (size_t index = 0; index < sites_.size(); ++index) {
    if (!sites_[index].load.warning.empty())
      warnings.push_back(fmt::format("site {}: {}", job_.sites[index].name, sites_[index].load.warning));
  }
  return warnings;
}

uint64_t StallMonitor::CountStartableUnits(SiteIndex index) const {
  const auto count_acceptable = [&, &site = sites_[index]](const RangeSet& units) {
    return units.size() - units.Intersect(site.refused_units).size() -
           units.Intersect(site.outlasting_units).size();
  };
  uint64_t count = count_acceptable(round_.unleased_units);
  for (const SiteRecord& site : sites_) {
    count += site.contact == SiteContact::kConnected
                 ? count_acceptable(site.leases[kInTransit]) + count_acceptable(site.leases[kQueued])
                 : count_acceptable(site.leases.units());
  }
  return count;
}

}  // namespace metacomm
