// Connects a study's planner to the lease scheduler, on the scheduler's thread. It performs no I/O.
#pragma once

#include "ensemble/master/leases/lease_scheduler.h"
#include "study/planner/site_survey.h"
#include "study/planner/study_graph.h"

namespace metacomm {

class SchedulerAdapter {
 public:
  // The references must outlive this object.
  SchedulerAdapter(const StudyGraph& graph, const JobDescription& job, const LogState& log,
                   LeaseScheduler& scheduler, TimePoint now)
      : graph_(graph), job_(job), log_(log), scheduler_(scheduler), contact_times_(job.sites.size(), now) {}

  // The units below `open_unit_count` have been opened. The caller adds the sites' stores.
  SiteSurvey SurveySites(uint64_t open_unit_count, TimePoint now);
  void ApplyPlacements(PlacementUpdate update);

 private:
  // See SiteSurvey::restricted_units.
  std::map<std::set<SiteIndex>, RangeSet> ListRestrictedUnits() const;
  // Returns the class without the sites whose stores are full.
  UnitClass RestrictClass(UnitClass unit_class) const;
  // A fold stays at its site, unless it must write, and only other sites accept writes.
  UnitClass RestrictFoldClass(UnitClass unit_class) const;
  // Returns whether blocked_sites_ has changed.
  bool UpdateBlockedSites(const std::set<SiteIndex>& refusing_sites);

  const StudyGraph& graph_;
  const JobDescription& job_;
  const LogState& log_;
  LeaseScheduler& scheduler_;
  TimePoint survey_time_, next_deferral_time_;
  std::vector<TimePoint> contact_times_;  // By site: when it was last seen connected.
  UnitClassIndex classes_;                // Before RestrictClass. It may have units that have ended.
  size_t pruned_range_count_ = 0;
  std::vector<std::set<SiteIndex>> full_sites_;   // By stage.
  std::vector<bool> has_workers_;                 // By site.
  std::map<SiteIndex, TimePoint> refusal_times_;  // Since which a site's store refuses a write.
  std::set<SiteIndex> blocked_sites_;             // Of those, the ones that have done so for kFoldMoveDelay.
};

}  // namespace metacomm
