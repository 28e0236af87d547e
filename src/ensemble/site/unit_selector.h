#pragma once

#include "ensemble/site/site_state.h"
#include "ensemble/site/worker_pool.h"

namespace metacomm {

// Returns the `count` lowest of `units`, without a copy of the others.
RangeSet SelectFirstUnits(const RangeSet& units, uint64_t count);

// Selects the waiting units that a worker runs next: by order, by admission under its host's time limit, and
// for health checks (docs/internals/scheduling.md). It changes no lease.
class UnitSelector {
 public:
  using Worker = WorkerPool::Worker;

  // The references must outlive the selector. Of `load`, it reads the time limit.
  UnitSelector(const SchedulerTimings& timings, const SiteDirective& directive, const SiteLoad& load,
               const SiteState& state, const WorkerPool& pool)
      : timings_(timings), directive_(directive), load_(load), state_(state), pool_(pool) {}

  void SetDurations(const DurationClasses& durations, const DurationClasses& path_lengths = {});
  // Forgets the durations of the units that are no longer leased.
  void PruneDurations();
  // Call it for units that are queued again, or a search that has passed them would not find them.
  void RestoreUnits(const RangeSet& units);
  void SetLatestUnitTime(Duration time) { latest_unit_time_ = time; }
  // From now on, a host near its time limit may start any unit.
  void RecordCheckpoints() { has_checkpoints_ = true; }
  // The site runs or has run `units`, so no further copy of them is a first one.
  void RecordExecutedUnits(const RangeSet& units) { repeated_copies_.Insert(units); }
  // New units are leased, so the health checks begin again at the highest one.
  void RestartHealthChecks() { check_unit_id_ = 0; }

  // Zero before the first success.
  Duration latest_unit_time() const { return latest_unit_time_; }
  // The first has no value for a unit without a prediction of its own.
  std::optional<double> FindPrediction(uint64_t unit_id) const;
  double PredictSeconds(uint64_t unit_id) const;
  // Returns the longest predicted duration that the worker's host will probably not interrupt.
  double GetAdmittedSeconds(const Worker& worker, TimePoint now) const {
    return GetUsableSeconds(worker, now) / directive_.durations.likely_ratio;
  }
  // Returns how long a unit may take there. It is infinite if the host starts any unit, and negative if none.
  double GetUsableSeconds(const Worker& worker, TimePoint now) const;
  // Of a likely duration to the predicted one, for the units of a UnitClass::rank.
  double GetLikelyRatio(int32_t rank) const;
  // Returns the unit's duration with that of the units that wait for it, or 0.
  double PredictPathSeconds(uint64_t unit_id) const;
  // Whether all units are predicted alike, and the worker's host would interrupt them.
  bool IsTooLateForAnyUnit(const Worker& worker, TimePoint now) const {
    return durations_.empty() && PredictSeconds(0) > GetAdmittedSeconds(worker, now);
  }

  // Returns at most `count` units of `state`: in id order, unless a long one is due or the first does not
  // fit. No unit waits behind one that does not fit, and no first copy behind a repeated one.
  RangeSet SelectUnits(const Worker& worker, UnitState state, uint64_t count, TimePoint now);
  std::optional<uint64_t> SelectRetry(const Worker& worker, TimePoint now);
  // Returns the units in kCopy that have had no execution at this site.
  RangeSet SelectFirstCopies() const { return state_.leases()[UnitState::kCopy].Subtract(repeated_copies_); }
  // Returns a waiting unit for a worker with an open breaker, an empty set if it should run the canary, and
  // nullopt if it should wait.
  std::optional<RangeSet> SelectHealthCheck(const CircuitBreaker& breaker, bool is_master_responsive,
                                            TimePoint now);
  // Returns the `count` longest queued units that must start before their turn.
  RangeSet SelectDueUnits(uint64_t count);
  // Returns the `count` longest queued units that are predicted to take between the two durations.
  RangeSet SelectLongestUnits(double min_seconds, double max_seconds, uint64_t count);
  // Returns the queued units that another site would end in time, and this one would not.
  RangeSet SelectLongUnits();

 private:
  // What searches have passed since the latest check or directive. The end of a large allocation leaves
  // thousands of retries, and as many workers whose time is too short for them.
  struct TooLongUnits {
    RangeSet units;
    double min_seconds = INFINITY;
  };

  // Returns the lowest of `units`, which are in `state`, that `worker` may start.
  std::optional<uint64_t> FindFittingUnit(const Worker& worker, UnitState state, const RangeSet& units,
                                          TimePoint now);

  const SchedulerTimings& timings_;
  const SiteDirective& directive_;
  const SiteLoad& load_;
  const SiteState& state_;
  const WorkerPool& pool_;

  DurationIndex durations_, path_lengths_;
  std::map<UnitState, TooLongUnits> too_long_units_;
  RangeSet repeated_copies_;
  Duration latest_unit_time_{};
  bool has_checkpoints_ = false;
  uint64_t check_unit_id_ = 0;  // The latest waiting unit that was selected as a health check.
  TimePoint check_cycle_time_;  // When those last began again at the highest waiting unit.
};

}  // namespace metacomm
