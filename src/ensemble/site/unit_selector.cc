#include "ensemble/site/unit_selector.h"

#include <cmath>

namespace metacomm {
namespace {

// With checkpoints, an attempt needs only this long.
constexpr Duration kMinCheckpointedTime = 2s;

}  // namespace

RangeSet SelectFirstUnits(const RangeSet& units, uint64_t count) {
  RangeSet selection;
  for (auto range = units.ranges().begin(); range != units.ranges().end() && selection.size() < count;
       ++range)
    selection.Insert(range->first, std::min(range->second, range->first + count - selection.size()));
  return selection;
}

using enum UnitState;

void UnitSelector::SetDurations(const DurationClasses& durations, const DurationClasses& path_lengths) {
  durations_.SetClasses(durations);
  path_lengths_.SetClasses(path_lengths);
  too_long_units_.clear();
}

void UnitSelector::PruneDurations() {
  durations_.Prune(state_.leases().units());
  path_lengths_.Prune(state_.leases().units());
  too_long_units_.clear();
  repeated_copies_ = repeated_copies_.Intersect(state_.leases().units());
}

double UnitSelector::GetLikelyRatio(int32_t rank) const {
  const auto ratio = directive_.durations.likely_ratios.find(rank);
  return ratio != directive_.durations.likely_ratios.end() ? ratio->second
                                                           : directive_.durations.likely_ratio;
}

double UnitSelector::PredictPathSeconds(uint64_t unit_id) const {
  return (path_lengths_.empty() ? durations_ : path_lengths_).FindSeconds(unit_id).value_or(0) *
         directive_.durations.site_factor;
}

void UnitSelector::RestoreUnits(const RangeSet& units) {
  for (DurationIndex* index : {&durations_, &path_lengths_}) {
    if (!index->empty())
      units.ForEach([index](uint64_t unit_id) { index->SetClass(unit_id, index->GetClass(unit_id)); });
  }
}

std::optional<double> UnitSelector::FindPrediction(uint64_t unit_id) const {
  const std::optional<double> seconds = durations_.FindSeconds(unit_id);
  return seconds ? std::optional(*seconds * directive_.durations.site_factor) : std::nullopt;
}

double UnitSelector::PredictSeconds(uint64_t unit_id) const {
  if (const std::optional<double> seconds = FindPrediction(unit_id)) return *seconds;
  return ToSeconds(directive_.durations.is_measured ? directive_.unit_time : latest_unit_time_);
}

double UnitSelector::GetUsableSeconds(const Worker& worker, TimePoint now) const {
  if (!worker.deadline) return INFINITY;
  const Duration remaining_time = *worker.deadline - now;
  if (remaining_time >= kNewHostShare * load_.time_limit) return INFINITY;
  if (has_checkpoints_) return remaining_time >= kMinCheckpointedTime ? INFINITY : -1;
  return ToSeconds(remaining_time);
}

RangeSet UnitSelector::SelectUnits(const Worker& worker, UnitState state, uint64_t count, TimePoint now) {
  const RangeSet& queue = state_.leases()[state];
  if (queue.empty() || count == 0) return {};
  if (state != kQueued) {
    const auto select_fitting = [&](const RangeSet& units) {
      const std::optional<uint64_t> unit_id = FindFittingUnit(worker, state, units, now);
      if (!unit_id) return RangeSet();
      return unit_id == units.front() ? SelectFirstUnits(units, count) : RangeSet::Of(*unit_id);
    };
    RangeSet units = state == kCopy ? select_fitting(SelectFirstCopies()) : RangeSet();
    return units.empty() ? select_fitting(queue) : units;
  }
  const double max_seconds = GetAdmittedSeconds(worker, now);
  if (RangeSet units = SelectLongestUnits(directive_.durations.due_seconds, max_seconds, 1); !units.empty())
    return units;
  return PredictSeconds(queue.front()) <= max_seconds ? SelectFirstUnits(queue, count)
                                                      : SelectLongestUnits(0, max_seconds, 1);
}

std::optional<uint64_t> UnitSelector::SelectRetry(const Worker& worker, TimePoint now) {
  const RangeSet& units = state_.leases()[kRetry];
  return units.empty() ? std::nullopt : FindFittingUnit(worker, kRetry, units, now);
}

std::optional<uint64_t> UnitSelector::FindFittingUnit(const Worker& worker, UnitState state,
                                                      const RangeSet& units, TimePoint now) {
  const double max_seconds = GetAdmittedSeconds(worker, now);
  TooLongUnits& too_long = too_long_units_[state];
  std::optional<RangeSet> other_units;
  if (!too_long.units.empty() && max_seconds < too_long.min_seconds)
    other_units = units.Subtract(too_long.units);
  for (const auto& [begin, end] : (other_units ? *other_units : units).ranges()) {
    for (uint64_t unit_id = begin; unit_id < end; ++unit_id) {
      double seconds = PredictSeconds(unit_id);
      if (state == kRetry) {
        const AttemptRecord& record = state_.GetAttempts(unit_id);
        // Each preemption shows that the prediction was too short, and hosts near their limit ask most often.
        seconds = std::ldexp(seconds, static_cast<int>(record.preemption_count));
        // A better worker is worth waiting for only if its host has time for the unit.
        const auto is_better = [&](const auto& entry) {
          const Worker& other = entry.second;
          return pool_.IsAvailable(other) && pool_.IsSuitableFor(other, record, now) &&
                 seconds <= GetAdmittedSeconds(other, now);
        };
        if (!pool_.IsSuitableFor(worker, record, now) &&
            (!worker.deadline || worker.breaker->failure_score > 0 || seconds > max_seconds ||
             std::ranges::any_of(pool_.workers(), is_better)))
          continue;
      }
      if (seconds <= max_seconds) return unit_id;
      too_long.units.Insert(unit_id);
      too_long.min_seconds = std::min(too_long.min_seconds, seconds);
    }
  }
  return std::nullopt;
}

// The canary may itself be at fault, so every second check is a waiting unit, in descending order.
std::optional<RangeSet> UnitSelector::SelectHealthCheck(const CircuitBreaker& breaker,
                                                        bool is_master_responsive, TimePoint now) {
  const bool takes_waiting_unit = !state_.canary() || breaker.failed_check_count % 2 == 1;
  RangeSet units = takes_waiting_unit ? state_.GetWaitingUnits() : RangeSet();
  if (!units.empty() && units.front() >= check_unit_id_) {
    // Until the master can send a canary, all workers would repeat the same few bad units.
    if (!state_.canary() && !is_master_responsive && now < check_cycle_time_ + timings_.silence_timeout)
      return std::nullopt;
    check_cycle_time_ = now;
  } else {
    units.Erase(check_unit_id_, UINT64_MAX);
  }
  units = units.TakeLast(1);
  if (!units.empty()) check_unit_id_ = units.front();
  return units;
}

RangeSet UnitSelector::SelectDueUnits(uint64_t count) {
  const DurationDirective& durations = directive_.durations;
  if (!std::isfinite(durations.due_seconds)) return {};
  return (path_lengths_.empty() ? durations_ : path_lengths_)
      .SelectLongest(state_.leases()[kQueued], durations.due_seconds / durations.site_factor, INFINITY,
                     count);
}

RangeSet UnitSelector::SelectLongestUnits(double min_seconds, double max_seconds, uint64_t count) {
  const double factor = directive_.durations.site_factor;
  return durations_.SelectLongest(state_.leases()[kQueued], min_seconds / factor, max_seconds / factor,
                                  count);
}

RangeSet UnitSelector::SelectLongUnits() {
  const DurationDirective& durations = directive_.durations;
  if (!std::isfinite(durations.max_seconds)) return {};
  return durations_.SelectLongest(state_.leases()[kQueued], durations.max_seconds / durations.site_factor,
                                  INFINITY, UINT64_MAX);
}

}  // namespace metacomm
