#pragma once

#include "ensemble/master/leases/class_planner.h"
#include "ensemble/master/leases/site_forecast.h"
#include "ensemble/master/prediction/duration_predictor.h"

namespace metacomm {

// The scheduling rule (docs/internals/scheduling.md): a unit runs where it would be saved soonest. Another
// copy starts only on capacity that would otherwise be idle, and only if it would be saved sooner than every
// existing copy.
class LeasePlanner {
 public:
  struct SitePlan {
    RangeSet leased_units;
    LeaseKind kind = LeaseKind::kOriginal;
    uint64_t size_limit = 0;  // Of the inputs of each lease.
    RangeSet recalled_units;
  };

  // The references must outlive the planner.
  LeasePlanner(const std::vector<SiteRecord>& sites, DurationPredictor& predictor,
               const SchedulerTimings& timings, bool keeps_id_order);

  void RecordExecutions(SiteIndex site, uint64_t count, Duration total_time);
  void RecordInputs(uint64_t count, uint64_t total_size, Duration production_time);
  void RecordProductionTime(uint64_t count, Duration time) {
    input_production_time_ = std::max<Duration>(time / count, 1ns);
  }
  void RecordResults(uint64_t count, uint64_t total_size) { result_size_.Add(count, total_size); }
  // A site has given back `units`, so nothing is gained by waiting for its copies.
  void RecordReturn(const RangeSet& units);
  // The wait for a further copy of `units` begins again.
  void RecordStarts(const RangeSet& units, TimePoint now);

  // Returns what to do at each site. A site gets units for up to `autonomy` in advance. `noncopyable_units`
  // get no copy. `is_steady_state` is whether the program adds a unit for each one that ends.
  std::vector<SitePlan> PlanLeases(RangeSet unleased_units, const RangeSet& noncopyable_units,
                                   Duration autonomy, TimePoint now, bool is_steady_state = false);
  // Precedes PlanLeases. The ClassPlanner leases and recalls `units`, so they get only copies here.
  // `has_lower_priority` is whether any of them has a lower priority than the units without a class.
  void SetClassifiedUnits(const RangeSet& units, bool has_lower_priority) {
    classified_units_ = units;
    has_lower_priority_ = has_lower_priority;
  }
  // Precedes PlanLeases. A site's leases must last until the next plan.
  void SetPlanInterval(Duration interval) { plan_interval_ = interval; }
  // The most of a SitePlan's leased_units that one lease takes.
  uint64_t CountUnitsPerLease() const;
  // A transfer that is confirmed within this time has shown no queue, since load alone can delay it as much.
  Duration GetPromptTransferTime(const SiteRecord& site) const;
  // For the ClassPlanner. `size_limit` is as in SitePlan.
  ClassPlanner::SiteEstimate EstimateSite(SiteIndex site, TimePoint now, uint64_t& size_limit) const;
  UnitCosts EstimateCosts(SiteIndex site) const;
  // As of the latest plan.
  DurationDirective DescribeDurations(SiteIndex site) const;
  // Likewise, if the units that have not started take `work_factor` times as long as predicted.
  std::optional<double> EstimateRemainingSeconds(double work_factor) const;
  Duration input_production_time() const { return input_production_time_; }
  // As in Lease. At the master's site, the windows cover the log's sync instead of a link.
  double GetWindowScale(const SiteRecord& site) const { return site.is_remote ? window_scale_ : 1; }
  // The mean of the units that had not started at the latest plan, if the predictor is usable.
  std::optional<double> PredictUnitSeconds(SiteIndex site) const;
  // Zero until a unit has ended at `site`.
  Duration GetMeasuredUnitTime(SiteIndex site) const {
    return FromSeconds(site_unit_seconds_[site].GetMean());
  }

 private:
  struct MovingAverage {
    double count = 0, total = 0;
    void Add(uint64_t added_count, auto added_total) {
      count += static_cast<double>(added_count);
      total += static_cast<double>(added_total);
    }
    double GetMean() const { return count > 0 ? total / count : 0; }
  };
  struct Candidate;
  // Units whose latest copy was started together.
  struct CopyGroup {
    RangeSet units;
    int copy_count = 0;
    Duration wait{};
    TimePoint next_copy_time;
  };

  std::vector<Candidate> ListCandidates(TimePoint now);
  void ExcludeAvoidedUnits(std::vector<Candidate>& candidates) const;
  void UpdateOutlook(const std::vector<Candidate>& candidates, const RangeSet& unleased_units,
                     const RangeSet& unstarted_units, double finish_seconds);

  RangeSet SelectDueUnits(const Candidate& candidate, const RangeSet& unleased_units);
  static void ShareAmongIdleWorkers(std::vector<Candidate>& candidates, uint64_t unleased_count);
  void ApplyInputLimits(Candidate& candidate) const;
  void PlanCopies(std::vector<Candidate>& candidates, RangeSet ineligible_units, RangeSet unstarted_units,
                  TimePoint now);
  void PlanCopiesOfUnreachableSites(Candidate& candidate, const RangeSet& ineligible_units, TimePoint now);
  void RecordCopies(const RangeSet& units, SiteIndex site, TimePoint now);

  const std::vector<SiteRecord>& sites_;
  DurationPredictor& predictor_;
  const SchedulerTimings& timings_;
  const bool keeps_id_order_;
  MovingAverage unit_seconds_, input_size_, result_size_;
  std::vector<MovingAverage> site_unit_seconds_;
  Duration assumed_unit_time_;                        // Until a unit has ended.
  Duration input_production_time_ = Duration::max();  // Per unit.
  Duration plan_interval_{};
  std::vector<CopyGroup> copy_groups_;
  RangeSet classified_units_;
  bool has_lower_priority_ = false;
  double window_scale_ = 1, finish_seconds_ = 0;
  // For the units that have not started, with their predicted durations; and for those that have.
  double work_seconds_ = INFINITY, drain_seconds_ = 0;
  std::optional<double> predicted_seconds_;  // The mean of the former, at a site with the factor 1.
  std::vector<double> max_unit_seconds_;     // As in DurationDirective, by site.
};

}  // namespace metacomm
