// The master's part in blaming a unit or a worker: evidence, stalls and failures
// (docs/internals/scheduling.md).
#include <cmath>
#include <ranges>

#include "ensemble/master/leases/lease_scheduler.h"

namespace metacomm {

using enum LeaseState;

void LeaseScheduler::ResolveDeferredUnits(TimePoint now) {
  if (attempts_.deferred_units().empty()) return;
  if (unleased_units_.empty()) RequeueUnits(attempts_.TakeUnitsToRunLast());
  const bool has_other_work =
      !SelectWithoutOutcome(round_units_).Subtract(attempts_.deferred_units()).empty();
  const Duration unit_time = FromSeconds(planner_.EstimateCosts(job_.master_site).seconds);
  for (const UnitFailure& failure : attempts_.FindFailures(has_other_work, unit_time, now)) FailUnit(failure);
}

// Whether a worker that has not failed runs a unit, has one to run or has yet to start, or any worker can run
// a control unit.
bool LeaseScheduler::IsSuccessExpected(TimePoint now) const {
  if (!HaveAllWorkersStarted(now, timings_.silence_timeout) && now < start_time_ + job_.site_autonomy)
    return true;
  RangeSet unstarted_units = SelectWithoutOutcome(round_units_).Subtract(attempts_.deferred_units());
  for (const SiteRecord& site : sites_) unstarted_units.Erase(site.leases[kStarted]);
  return std::ranges::any_of(sites_, [&](const SiteRecord& site) {
    return site.IsActive() &&
           (site.load.trusted_running_count > 0 ||
            (site.load.trusted_count > 0 && !unstarted_units.Subtract(site.refused_units).empty()) ||
            (site.load.has_control_unit && now < site.worker_time + timings_.silence_timeout));
  });
}

// A program need not be able to make the inputs of an earlier round. What succeeded in an earlier revision,
// or before a retry of all the units that are left, does not show that any of those can.
RangeSet LeaseScheduler::SelectControlUnits() const {
  const GenerationHistory& history = log_.generations;
  RangeSet units =
      history.SelectUnitsOfRevision(log_.saved_units.Intersect(round_units_), history.GetRevision());
  if (history.generations().empty()) return units;
  const RangeSet& retried_units = history.generations().back().record.discarded_units;
  return SelectWithoutOutcome(round_units_).Subtract(retried_units).empty() ? units.Intersect(retried_units)
                                                                            : units;
}

// A control unit that cannot run twice looks like an outage that never ends. Each unit at stake doubles the
// wait.
void LeaseScheduler::CheckStall(TimePoint now) {
  if (!GetStallCause()) stall_time_ = now;
  if (stall_time_ == now) return;
  const double seconds = ToSeconds(timings_.silence_timeout +
                                   std::min(stall_time_ - start_time_, timings_.max_assumed_unit_time));
  const auto unit_count = static_cast<double>(SelectWithoutOutcome(round_units_).size());
  if (ToSeconds(now - stall_time_) > seconds * std::exp2(unit_count)) has_stall_expired_ = true;
}

// Sends a control unit if the site needs one. Returns false if the site must charge failures without
// evidence, because no unit is known to succeed and none is expected to.
bool LeaseScheduler::ObtainEvidence(SiteRecord& site, TimePoint now) {
  if (has_stall_expired_) return false;
  if (!site.load.needs_evidence || site.load.has_control_unit) return true;
  const RangeSet saved_units = SelectControlUnits();
  if (!saved_units.empty() && (!site.transfers.empty() || site.input_request_count > 0)) return true;
  // A site that asks again could not use the previous one, for example because its ABI refuses it.
  // That may hold for all saved units, so the distance to the next one doubles.
  RangeSet units =
      saved_units.Subtract(site.control_units).TakeLast(std::max<uint64_t>(site.control_units.size(), 1));
  if (units.empty()) return IsSuccessExpected(now);
  site.control_units.Insert(units);
  RequestInputs(site, {.units = units.TakeFirst(1), .kind = LeaseKind::kControl});
  return true;
}

// No worker gets a withheld input, so none is blamed for it.
void LeaseScheduler::HandleWithheldInputs(SiteRecord& site, const InputRequest& request, TimePoint now) {
  if (request.kind == LeaseKind::kControl) return;  // ObtainEvidence selects another one.
  for (const auto& [unit_id, reason] : request.withholding_reasons) {
    if (log_.HasOutcome(unit_id)) continue;
    attempts_.RecordWithheldInput(unit_id, reason, now);
    unleased_units_.Erase(unit_id);
    // The site that was to get a copy may itself have the original, so it keeps the lease.
    if (request.kind == LeaseKind::kCopy && site.leases[kInTransit].Contains(unit_id))
      site.leases.SetState(RangeSet::Of(unit_id), kStarted);
  }
}

std::optional<std::string> LeaseScheduler::GetStallCause() const {
  std::optional<std::string> cause;
  for (const SiteRecord& site : sites_ | std::views::filter(&SiteRecord::IsActive)) {
    if (site.load.usable_count > 0) return std::nullopt;
    if (!site.quarantined_workers.empty())
      cause = "units fail on every worker: " + site.quarantined_workers.front().reason;
  }
  return cause;
}

}  // namespace metacomm
