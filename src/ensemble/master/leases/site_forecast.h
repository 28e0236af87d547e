#pragma once

#include "ensemble/master/leases/site_record.h"

namespace metacomm {

// The sites' speeds are estimates, so one must be this much slower than another, or its time limit shorter,
// before long units avoid it or are copied from it.
constexpr double kSiteRatio = 1.2;

// The expected costs of one unit at one site.
struct UnitCosts {
  double seconds = 0;
  double input_size = 0, result_size = 0;
  double max_seconds = 0;  // The longest that a unit without a prediction has taken.
  const DurationIndex* predictions = nullptr;
  DurationDirective durations;
  bool is_first_wave = false;        // Mostly short units have ended, so long ones are predicted too short.
  bool are_sites_comparable = true;  // Otherwise their factors may differ by chance.

  std::optional<double> PredictSeconds(const RangeSet& units) const;
};

// Predicts when a site's units would be saved, in seconds from now. A unit passes three queues: the path of
// the inputs, the workers, and the path of the results.
class SiteForecast {
 public:
  struct CopyEstimate {
    double save_seconds;
    RangeSet units;
    bool is_running = false;
  };

  // `site` and `timings` must outlive the forecast.
  SiteForecast(const SiteRecord& site, const UnitCosts& costs, const SchedulerTimings& timings,
               TimePoint now);

  // Returns how many units that have not started, leased or not, the site could save within `seconds`.
  uint64_t CountSavedWithin(double seconds) const;
  // Returns how many such units the site needs in order to be busy for `duration` after a lease arrives.
  uint64_t CountNeededFor(Duration duration) const;
  // Infinite without workers.
  double GetFirstSaveSeconds() const;
  // Covers every unit that the site holds, those with several copies once for each.
  // A site that holds more than `tolerated_count` units besides its running ones gets silence_timeout to
  // recover. A running unit's estimate is less by what it would take at `target` beyond a mean unit.
  std::vector<CopyEstimate> EstimateCopies(uint64_t tolerated_count, const UnitCosts& target = {}) const;
  // Whether a worker may hold units behind one that has yet to prove long.
  bool MayReturnPrefetchedUnits() const;
  // Until the site has saved the units that it has started.
  double GetDrainSeconds() const { return drain_seconds_; }
  // For which one unit occupies the slower path.
  double GetPathSeconds() const { return std::max(input_seconds_, result_seconds_); }
  const UnitCosts& costs() const { return costs_; }
  bool IsResponsive() const { return site_->IsActive() && silence_seconds_ == 0; }

 private:
  // With `is_cautious`, an execution is overdue only once it is longer than any other unit has been.
  double EstimateRemainingTime(const SiteRecord::Execution& execution, bool is_cautious) const;

  const SiteRecord* site_;
  const SchedulerTimings* timings_;
  UnitCosts costs_;
  double drain_seconds_ = 0;
  TimePoint now_;
  double unit_seconds_, latency_seconds_;
  double silence_seconds_;  // For which a site that has missed its heartbeat is expected to stay silent.
  double input_seconds_, result_seconds_;   // For which one unit occupies each path.
  double input_delay_, result_delay_;       // Until each path has delivered what it already has to.
  std::vector<double> first_save_seconds_;  // Of each worker's next unit, ascending.
};

}  // namespace metacomm
