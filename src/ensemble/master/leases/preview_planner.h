#pragma once

#include "ensemble/master/leases/lease_planner.h"
#include "ensemble/master/leases/open_round.h"

namespace metacomm {

// Decides for which units the master makes features before it leases them, so that the predictor knows the
// tail of a round (docs/internals/scheduling.md).
class PreviewPlanner {
 public:
  struct Plan {
    RangeSet units;  // Their preview ends in RecordPreview.
    bool delays_leases = false;
  };

  // The references must outlive the planner.
  PreviewPlanner(const JobDescription& job, const SchedulerTimings& timings, const OpenRound& round,
                 const std::vector<SiteRecord>& sites, const DurationPredictor& predictor,
                 const LeasePlanner& planner)
      : job_(job),
        timings_(timings),
        round_(round),
        sites_(sites),
        predictor_(predictor),
        planner_(planner) {}

  // Whether inputs should come with their features.
  bool NeedsFeatures() const;
  Plan PlanPreview(TimePoint now);
  void RecordPreview(uint64_t unit_count, Duration production_time);
  void RecordNewUnits() { next_preview_time_ = {}; }

 private:
  const JobDescription& job_;
  const SchedulerTimings& timings_;
  const OpenRound& round_;
  const std::vector<SiteRecord>& sites_;
  const DurationPredictor& predictor_;
  const LeasePlanner& planner_;

  bool is_previewing_ = false;
  Duration preview_time_{};  // Per unit. Zero before the first preview.
  TimePoint next_preview_time_;
};

}  // namespace metacomm
