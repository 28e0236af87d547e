// Executions with side effects that outlast the saved one of their unit (docs/internals/scheduling.md).
#include <ranges>

#include "ensemble/master/leases/lease_scheduler.h"

namespace metacomm {

bool LeaseScheduler::PresumesSideEffects(const SiteRecord& site) const {
  return has_side_effects_ || (site.load.has_unobserved_workers && !HasObservedSite());
}

bool LeaseScheduler::HasRedundantWriter() const {
  if (!unleased_rewrites_.Intersect(round_units_).empty()) return true;
  return std::ranges::any_of(sites_, [&](const SiteRecord& site) {
    // Its only worker may be restarting.
    const bool has_workers =
        site.load.usable_count > 0 ||
        (site.load.worker_count == 0 && plan_time_ < site.worker_time + timings_.silence_timeout);
    return site.contact == SiteContact::kConnected && site.leases.units().empty() &&
           (site.load.running_count > site.load.canary_count ||
            (!site.load.rewritten_units.empty() && has_workers)) &&
           PresumesSideEffects(site);
  });
}

void LeaseScheduler::LogRewrites() {
  if (duplicated_units_.empty() && logged_rewrites_.empty()) return;
  duplicated_units_ = duplicated_units_.Intersect(log_.saved_units);
  abandoned_rewrites_ = abandoned_rewrites_.Intersect(duplicated_units_);
  // Another revision would write other files than those of the saved result.
  abandoned_rewrites_.Insert(unleased_rewrites_.Subtract(
      log_.generations.SelectUnitsOfRevision(unleased_rewrites_, log_.generations.GetRevision())));
  RangeSet units;
  for (const SiteRecord& site : sites_) {
    units.Insert(site.load.rewritten_units);
    // The site may not know yet that they are saved.
    if (!site.IsActive()) continue;
    for (const auto& [id, execution] : site.executions) {
      if (execution.units.size() == 1 && duplicated_units_.Contains(execution.units.front()))
        units.Insert(execution.units);
    }
  }
  unleased_rewrites_ =
      unleased_rewrites_.Subtract(abandoned_rewrites_).Subtract(units).Intersect(duplicated_units_);
  units.Insert(unleased_rewrites_);
  units.Insert(abandoned_rewrites_);
  units = units.Intersect(duplicated_units_);
  units.Subtract(logged_rewrites_).ForEach([&](uint64_t unit_id) {
    environment_.AppendRewrite(unit_id, saving_sites_.at(unit_id));
  });
  logged_rewrites_.Subtract(units).ForEach(
      [&](uint64_t unit_id) { environment_.AppendRewrite(unit_id, std::nullopt); });
  logged_rewrites_ = std::move(units);
}

// One at a time, so that a unit whose transfer is not confirmed goes to no second site.
void LeaseScheduler::LeaseRewrite() {
  if (is_starting_ || is_paused_) return;
  RangeSet units = unleased_rewrites_.Intersect(round_units_);
  if (units.empty()) return;
  const auto has_unit_in_transit = [&](const SiteRecord& site) {
    return site.IsActive() && (site.input_request_count > 0 ||
                               std::ranges::any_of(site.transfers, [&](const SiteRecord::Transfer& transfer) {
                                 return !transfer.units.Intersect(units).empty();
                               }));
  };
  const auto is_usable = [](const SiteRecord& site) { return site.IsActive() && site.load.usable_count > 0; };
  auto site = std::ranges::find_if(sites_, is_usable);
  // Only the site that has saved the unit is known to finish it.
  if (const SiteIndex index = saving_sites_.at(units.front());
      index < sites_.size() &&
      (is_usable(sites_[index]) || plan_time_ < start_time_ + timings_.silence_timeout))
    site = sites_.begin() + index;
  if (site != sites_.end() && is_usable(*site) && std::ranges::none_of(sites_, has_unit_in_transit))
    RequestInputs(*site, {.units = units.TakeFirst(1), .kind = LeaseKind::kRewrite});
}

}  // namespace metacomm
