// The master's part in attributing failures: canaries, stalls and failed units
// (docs/internals/scheduling.md).
#include <fmt/format.h>

#include <ranges>

#include "ensemble/master/leases/lease_scheduler.h"

namespace metacomm {

using enum LeaseState;

void LeaseScheduler::RecordFailures(SiteIndex index, const SiteReport& report, TimePoint now) {
  SiteRecord& site = sites_[index];
  for (const auto& [unit_id, record] : report.attempts) {
    if (log_.HasOutcome(unit_id) || !site.leases.units().Contains(unit_id)) continue;
    if (log_.job && unit_id >= log_.job->unit_count) continue;  // A retry has removed its round.
    const std::optional<AttemptCounts> counts = attempts_.MergeRecord(index, unit_id, record, now);
    if (counts && !provisional_units_.Contains(unit_id)) environment_.AppendAttempts(unit_id, *counts);
  }
  tried_units_.Insert(SelectWithoutOutcome(report.failed_units));
  // A unit that every site has returned avoids only the latest.
  const RangeSet avoided_units = SelectWithoutOutcome(report.avoided_units);
  RangeSet common_units = avoided_units;
  for (const SiteRecord& other : sites_) {
    if (&other != &site && other.load.usable_count > 0)
      common_units = common_units.Intersect(other.avoided_units);
  }
  // Another site gets a copy of those that this one keeps, if there is one.
  if (!has_side_effects_) {
    RangeSet kept_units =
        avoided_units.Subtract(common_units).Subtract(report.returned_units).Intersect({0, open_unit_count_});
    kept_units.Erase(attempts_.deferred_units());
    for (const SiteRecord& other : sites_) {
      if (&other != &site) kept_units.Erase(other.leases.units());
    }
    unleased_units_.Insert(kept_units);
  }
  for (SiteRecord& other : sites_) other.avoided_units.Erase(common_units);
  site.avoided_units.Insert(avoided_units);
  if (site.load.time_limit / 5 * 4 > site.outlasted_limit) site.outlasting_units = {};
  if (site.outlasting_units.empty()) site.outlasted_limit = site.load.time_limit;
  site.outlasting_units.Insert(SelectWithoutOutcome(report.outlasting_units));
  site.refused_units.Insert(SelectWithoutOutcome(report.refused_units));
  SelectWithoutOutcome(report.refused_units).ForEach([&](uint64_t unit_id) {
    const auto message = report.refusal_messages.find(unit_id);
    refusals_[unit_id] = {
        unit_id,
        "every site refused the unit: " +
            (message != report.refusal_messages.end() ? message->second : "its input or result does not fit"),
        job_.sites[index].name};
  });
}

void LeaseScheduler::ResolveDeferredUnits(TimePoint now) {
  if (attempts_.deferred_units().empty()) return;
  const auto has_queue = [](const SiteRecord& site) {
    return site.IsActive() && site.load.usable_count > 0 &&
           site.leases[kQueued].size() > site.load.usable_count;
  };
  if (unleased_units_.empty() && std::ranges::none_of(sites_, has_queue))
    RequeueUnits(attempts_.TakeUnitsToRunLast());
  const bool has_other_work =
      !SelectWithoutOutcome(round_units_).Subtract(attempts_.deferred_units()).empty();
  const Duration unit_time = FromSeconds(planner_.EstimateCosts(job_.master_site).seconds);
  const RangeSet held_units = has_other_work && !outage_.confirms_failures ? provisional_units_ : RangeSet();
  RangeSet retried_units;
  for (const UnitFailure& failure : attempts_.FindFailures(held_units, has_other_work, unit_time, now)) {
    if (outage_.confirms_failures && provisional_units_.Contains(failure.unit_id)) {
      retried_units.Insert(failure.unit_id);
    } else {
      FailUnit(failure);
    }
  }
  if (retried_units.empty()) return;
  attempts_.EraseRecords(retried_units);
  provisional_units_.Erase(retried_units);
  tried_units_.Erase(retried_units);
  RequeueUnits(retried_units);
}

// These units wait for a host with a longer time limit.
RangeSet LeaseScheduler::SelectUnrunnableUnits() const {
  RangeSet units;
  for (const SiteRecord& site : sites_) units.Insert(site.outlasting_units.Intersect(unleased_units_));
  for (size_t index = 0; index < sites_.size(); ++index) {
    const SiteRecord& site = sites_[index];
    if (job_.sites[index].worker_count > 0 || site.load.worker_count > 0)
      units.Erase(units.Subtract(site.outlasting_units).Subtract(site.refused_units));
  }
  return units;
}

// Returns the saved units which show that the remaining ones can succeed. Those of an earlier revision do
// not, nor those before a retry of all the units that are left.
RangeSet LeaseScheduler::SelectReferenceUnits() const {
  const GenerationHistory& history = log_.generations;
  RangeSet units = history.SelectUnitsOfRevision(log_.saved_units, history.GetRevision());
  const auto retry =
      std::find_if(history.generations().rbegin(), history.generations().rend(),
                   [](const Generation& generation) { return generation.record.request_id != 0; });
  if (retry == history.generations().rend()) return units;
  const RangeSet& retried_units = retry->record.discarded_units;
  return SelectWithoutOutcome(round_units_).Subtract(retried_units).empty() ? units.Intersect(retried_units)
                                                                            : units;
}

// Returns whether the site has a canary, or is about to get one.
bool LeaseScheduler::ProvideCanary(SiteRecord& site, TimePoint now) {
  if (has_side_effects_ || !site.IsActive()) return false;
  if (site.load.has_canary) return now < site.worker_time + timings_.silence_timeout;
  if (!site.load.needs_health_check) return false;
  // A program need not be able to make the inputs of an earlier round.
  const RangeSet saved_units = SelectReferenceUnits().Intersect(round_units_);
  if (!saved_units.empty() && (!site.transfers.empty() || site.input_request_count > 0)) return true;
  // A site that asks again could not use the previous one, for example because its ABI refuses it.
  // That may hold for all saved units, so the distance to the next one doubles.
  RangeSet units = saved_units.Subtract(site.canaries).TakeLast(std::max<uint64_t>(site.canaries.size(), 1));
  if (units.empty()) return false;
  site.canaries.Insert(units);
  RequestInputs(site, {.units = units.TakeFirst(1), .kind = LeaseKind::kCanary});
  return true;
}

// A site whose circuit breakers are all open has no share of the units, but needs some for its health checks
// if it has no canary. Takes them from `leasable_units`, or recalls some if that has none.
RangeSet LeaseScheduler::ReserveHealthCheckUnits(const SiteRecord& site, RangeSet& leasable_units) {
  if (!site.IsActive() || site.load.worker_count == 0 || site.load.usable_count > 0 || site.load.has_canary ||
      site.input_request_count > 0 || !site.transfers.empty())
    return {};
  const auto select_untried = [&](const RangeSet& units) {
    return units.Subtract(tried_units_).Subtract(site.refused_units).Subtract(site.outlasting_units);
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
  leasable_units.Erase(units);
  if (!units.empty() || usable_count == 0) return units;
  SiteRecord& donor = *std::ranges::max_element(sites_, {}, [](const SiteRecord& other) {
    return other.IsActive() ? other.leases[kQueued].size() : 0;
  });
  const RangeSet recalled_units = select_untried(donor.leases[kQueued]).TakeLast(1);
  donor.directive.recalled_units.Insert(recalled_units.Subtract(donor.recalled_units));
  donor.recalled_units.Insert(recalled_units);
  return {};
}

// Whether a worker with a closed circuit breaker runs a unit, has one to run, or has yet to start.
bool LeaseScheduler::IsSuccessExpected(TimePoint now) const {
  if (!HaveAllWorkersStarted(now, timings_.silence_timeout) && now < start_time_ + job_.site_autonomy)
    return true;
  RangeSet unstarted_units = SelectWithoutOutcome(round_units_).Subtract(attempts_.deferred_units());
  for (const SiteRecord& site : sites_) unstarted_units.Erase(site.leases[kStarted]);
  return std::ranges::any_of(sites_, [&](const SiteRecord& site) {
    return site.IsActive() && site.load.usable_count > 0 &&
           (site.load.idle_count < site.load.usable_count ||
            !unstarted_units.Subtract(site.refused_units).empty());
  });
}

// Without a canary, bad units look like an outage. Failures then count unconfirmed until the next success: at
// once if no unit has ever succeeded, and otherwise once each remaining unit has failed and a wait has
// passed. In the second case they are provisional.
void LeaseScheduler::UpdateConfirmation(TimePoint now) {
  if (std::ranges::none_of(sites_, [](const SiteRecord& site) { return site.load.needs_health_check; }))
    return;
  bool has_canary = false;
  for (SiteRecord& site : sites_) has_canary = ProvideCanary(site, now) || has_canary;
  if (has_canary || IsSuccessExpected(now)) return;
  if (SelectReferenceUnits().empty()) {
    outage_.confirms_failures = false;
    return;
  }
  const RangeSet units = SelectWithoutOutcome(round_units_).Subtract(attempts_.deferred_units());
  if (!outage_.confirms_failures || now <= outage_.start_time + GetOutageTimeout(units.size()) ||
      !units.Subtract(tried_units_).empty())
    return;
  outage_.confirms_failures = false;
  provisional_units_ = units;
}

// Bad units of the last wave are common, since no success follows them.
Duration LeaseScheduler::GetOutageTimeout(uint64_t remaining_unit_count) const {
  uint64_t worker_count = 0;
  for (const SiteRecord& site : sites_) worker_count += site.max_worker_count;
  const Duration stall_limit =
      remaining_unit_count > worker_count ? job_.stall_timeout - timings_.silence_timeout : 0s;
  return std::min(timings_.silence_timeout + (outage_.start_time - round_start_time_),
                  std::max(timings_.max_assumed_unit_time, stall_limit));
}

// The time does not count while a site that is cut off or waits for an allocation may yet succeed.
void LeaseScheduler::UpdateStallDuration(Duration interval, TimePoint now) {
  if (is_paused_ || now - outage_.start_time < stall_duration_) stall_duration_ = {};
  if (is_paused_ || !GetStallCause()) return;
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

// No worker gets a withheld input, so it counts against none.
void LeaseScheduler::HandleWithheldInputs(SiteRecord& site, const InputRequest& request, TimePoint now) {
  if (request.kind == LeaseKind::kCanary) return;  // ProvideCanary selects another one.
  for (const auto& [unit_id, reason] : request.withholding_reasons) {
    if (log_.HasOutcome(unit_id)) continue;
    attempts_.RecordWithheldInput(unit_id, reason, now);
    unleased_units_.Erase(unit_id);
    // The site that was to get a copy may itself have the original, so it keeps the lease.
    if (request.kind == LeaseKind::kCopy && site.leases[kInTransit].Contains(unit_id))
      site.leases.SetState(RangeSet::Of(unit_id), kStarted);
  }
}

std::vector<std::string> LeaseScheduler::ListWarnings() const {
  std::vector<std::string> warnings;
  if (const RangeSet units = SelectUnrunnableUnits(); !units.empty()) {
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

std::optional<std::string> LeaseScheduler::GetStallCause() const {
  if (const RangeSet units = SelectUnrunnableUnits();
      !units.empty() && units.size() == SelectWithoutOutcome(round_units_).size())
    return ListWarnings().front();
  std::optional<std::string> cause;
  for (const SiteRecord& site : sites_ | std::views::filter(&SiteRecord::IsActive)) {
    if (site.load.usable_count > 0) return std::nullopt;
    if (!site.quarantined_workers.empty())
      cause = "units fail on every worker: " + site.quarantined_workers.front().reason;
  }
  return cause;
}

}  // namespace metacomm
