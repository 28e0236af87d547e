// What the planner and the lease scheduler of a study tell each other.
#pragma once

#include <set>

#include "ensemble/master/prediction/source_forecast.h"
#include "ensemble/protocol/unit_class.h"
#include "study/planner/planner_site.h"
#include "wire/job_description.h"

namespace metacomm {

// From the scheduler.
struct SiteSurvey {
  std::vector<PlannerSite> sites;
  std::set<SiteIndex> overdue_sites;  // Silent for reissue_timeout.
  std::set<SiteIndex> expired_sites;  // Silent for site_autonomy.
  uint64_t slot_count = 0;            // The units that the reachable sites run, and their idle workers.
  bool has_started_units = true;      // At a reachable site.
  RangeSet stranded_units;            // See StudyPlanner::SetSites.
  RangeSet unstarted_units;           // Only while a site is silent, and not in every survey.
  // Only without has_started_units: the open units that some site has no host for, by the sites that have
  // one.
  std::map<std::set<SiteIndex>, RangeSet> restricted_units;
};

// From the planner.
struct PlacementUpdate {
  UnitClasses classes;                          // Of the open units that are new or have changed.
  std::vector<std::set<SiteIndex>> full_sites;  // By stage.
  std::set<SiteIndex> lost_sites;               // Their units should run elsewhere.
  std::set<SiteIndex> refusing_sites;           // Those with PlannerSite::has_refused_write.
  SourceForecast forecast;
};

}  // namespace metacomm
