#include "ensemble/master/leases/outage_detector.h"

#include <ranges>

namespace metacomm {

using enum LeaseState;

// Returns the saved units which show that the remaining ones can succeed. Those of an earlier revision do
// not, nor those before a retry of all the units that are left.
RangeSet OutageDetector::SelectReferenceUnits() const {
  const GenerationHistory& history = log_.generations;
  RangeSet units = history.SelectUnitsOfRevision(log_.saved_units, history.GetRevision());
  const auto retry =
      std::find_if(history.generations().rbegin(), history.generations().rend(),
                   [](const Generation& generation) { return generation.record.request_id != 0; });
  if (retry == history.generations().rend()) return units;
  const RangeSet& retried_units = retry->record.discarded_units;
  return SelectWithoutOutcome(log_, round_.units).Subtract(retried_units).empty()
             ? units.Intersect(retried_units)
             : units;
}

OutageDetector::CanaryPlan OutageDetector::PlanCanary(const SiteRecord& site, TimePoint now) const {
  if (!site.IsActive()) return {};
  if (site.load.has_canary) return {now < site.worker_time + timings_.silence_timeout};
  if (!site.load.needs_health_check) return {};
  // A program need not be able to make the inputs of an earlier round.
  const RangeSet saved_units = SelectReferenceUnits().Intersect(round_.units);
  if (!saved_units.empty() && (!site.transfers.empty() || site.input_request_count > 0)) return {true};
  // A site that asks again could not use the previous one, for example because its ABI refuses it.
  // That may hold for all saved units, so the distance to the next one doubles.
  const RangeSet units =
      saved_units.Subtract(site.canaries).TakeLast(std::max<uint64_t>(site.canaries.size(), 1));
  return {!units.empty(), units};
}

OutageDetector::HealthCheckPlan OutageDetector::PlanHealthChecks(const SiteRecord& site,
                                                                 const RangeSet& leasable_units) const {
  if (!site.IsActive() || site.load.worker_count == 0 || site.load.usable_count > 0 || site.load.has_canary ||
      site.input_request_count > 0 || !site.transfers.empty())
    return {};
  const auto select_untried = [&](const RangeSet& units) {
    return units.Subtract(tried_units_)
        .Subtract(site.refused_units)
        .Subtract(site.outlasting_units)
        .Subtract(site.unfit_units);
  };
  uint64_t usable_count = 0, unstarted_count = leasable_units.size();
  for (const SiteRecord& other : sites_ | std::views::filter(&SiteRecord::IsActive)) {
    usable_count += other.load.usable_count;
    unstarted_count += other.leases[kQueued].size();
  }
  // If nothing else succeeds, it must try each unit. Otherwise the last units are left to the usable workers.
  if (usable_count == 0 ? !select_untried(site.leases[kQueued]).empty()
                        : !site.leases[kQueued].empty() || unstarted_count <= 2 * usable_count)
    return {};
  RangeSet units = select_untried(leasable_units).TakeFirst(usable_count == 0 ? site.load.worker_count : 1);
  if (!units.empty() || usable_count == 0) return {std::move(units)};
  const auto donor = std::ranges::max_element(sites_, {}, [](const SiteRecord& other) {
    return other.IsActive() ? other.leases[kQueued].size() : 0;
  });
  return {
      {}, select_untried(donor->leases[kQueued]).TakeLast(1), static_cast<size_t>(donor - sites_.begin())};
}

// Whether a worker with a closed circuit breaker runs a unit, has one to run, or has yet to start.
bool OutageDetector::IsSuccessExpected(TimePoint now) const {
  if (!HaveAllWorkersStarted(job_, sites_, now >= start_time_ + timings_.silence_timeout) &&
      now < start_time_ + job_.site_autonomy)
    return true;
  RangeSet unstarted_units = SelectWithoutOutcome(log_, round_.units).Subtract(attempts_.deferred_units());
  for (const SiteRecord& site : sites_) unstarted_units.Erase(site.leases[kStarted]);
  return std::ranges::any_of(sites_, [&](const SiteRecord& site) {
    return site.IsActive() && site.load.usable_count > 0 &&
           (site.load.idle_count < site.load.usable_count ||
            !unstarted_units.Subtract(site.refused_units).Subtract(site.unfit_units).empty());
  });
}

// Without a canary, bad units look like an outage. Failures then count unconfirmed until the next success: at
// once if no unit has ever succeeded, and otherwise once each remaining unit has failed and a wait has
// passed. In the second case they are provisional.
void OutageDetector::UpdateConfirmation(TimePoint now) {
  if (IsSuccessExpected(now)) return;
  if (SelectReferenceUnits().empty()) {
    confirms_failures_ = false;
    return;
  }
  const RangeSet units = SelectWithoutOutcome(log_, round_.units).Subtract(attempts_.deferred_units());
  if (!confirms_failures_ || now <= progress_time_ + GetOutageTimeout(units.size()) ||
      !units.Subtract(tried_units_).empty())
    return;
  confirms_failures_ = false;
  provisional_units_ = units;
}

// Bad units of the last wave are common, since no success follows them.
Duration OutageDetector::GetOutageTimeout(uint64_t remaining_unit_count) const {
  uint64_t worker_count = 0;
  for (const SiteRecord& site : sites_) worker_count += site.max_worker_count;
  const Duration stall_limit =
      remaining_unit_count > worker_count ? job_.stall_timeout - timings_.silence_timeout : 0s;
  return std::min(timings_.silence_timeout + (progress_time_ - round_.start_time),
                  std::max(timings_.max_assumed_unit_time, stall_limit));
}

}  // namespace metacomm
