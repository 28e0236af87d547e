#pragma once

#include "ensemble/master/leases/class_registry.h"
#include "ensemble/master/prediction/duration_predictor.h"

namespace metacomm {

// Leases and recalls the units that have a class (docs/internals/resources.md). In the order of the classes,
// it divides each among the sites so that its last unit would start equally soon at all of them.
class ClassPlanner {
 public:
  // What the LeasePlanner knows about a site.
  struct SiteEstimate {
    bool is_responsive = false;
    double unit_seconds = 0;  // Of a unit whose DurationGroup has had no success.
    double site_factor = 1;
    double link_seconds = 0;  // For which a unit occupies the site's slower path.
    // How many units a lease may have: for the path, and for the path and the site's storage.
    uint64_t transfer_limit = 0, lease_limit = 0;
  };
  struct SitePlan {
    RangeSet leased_units, recalled_units;
    bool lacks_urgent_units = false;  // A limit has left out units that precede those without a class.
  };

  // The references must outlive the planner.
  ClassPlanner(const JobDescription& job, const SchedulerTimings& timings,
               const std::vector<SiteRecord>& sites, const ClassRegistry& registry,
               DurationPredictor& predictor)
      : job_(job), timings_(timings), sites_(sites), registry_(registry), predictor_(predictor) {}

  // Of `unleased_units`, it leases only those with a class. A site gets units for up to `autonomy` in
  // advance.
  std::vector<SitePlan> PlanLeases(const RangeSet& unleased_units, const std::vector<SiteEstimate>& estimates,
                                   Duration autonomy, TimePoint now);
  // As of the latest plan: until the units with a class that had not started would end.
  double remaining_seconds() const { return remaining_seconds_; }
  // Follows PlanLeases. Returns those of the copies for `site` whose data the links have no time for. It
  // would delay the results of the originals, and so cause further copies.
  RangeSet LimitCopies(const RangeSet& units, size_t site, const std::vector<SiteEstimate>& estimates);

 private:
  struct SiteBacklog;
  struct Group;
  struct Offer;

  std::vector<Group> ListGroups(const RangeSet& unleased_units, const std::vector<SiteBacklog>& backlogs);
  // Moves the units that must start before their turn into groups of their own.
  void SplitDueUnits(std::vector<Group>& groups, const RangeSet& unstarted_units);
  void PredictGroup(Group& group) const;
  double EstimateSeconds(const Group& group, const SiteEstimate& estimate) const;
  // Returns by how much a unit of the class is delayed if it runs at `site` instead of its preferred site.
  std::optional<double> EstimateMoveSeconds(const UnitClass& unit_class, size_t site) const;
  void SumOwnWork(const std::vector<Group>& groups, std::vector<SiteBacklog>& backlogs) const;
  std::vector<Offer> ListOffers(const Group& group, std::vector<SiteBacklog>& backlogs) const;
  // `is_oldest` is whether the group gets one unit for each slot, whatever else a site holds.
  void PlanGroup(Group& group, std::vector<SiteBacklog>& backlogs, double autonomy_seconds, bool is_oldest);

  const JobDescription& job_;
  const SchedulerTimings& timings_;
  const std::vector<SiteRecord>& sites_;
  const ClassRegistry& registry_;
  DurationPredictor& predictor_;
  std::map<DurationGroup, DurationSum> durations_;  // Of all sites, at a site with the factor 1.
  // Recalled since move_time_, and in the interval before. They are not recalled again.
  RangeSet moved_units_, earlier_moved_units_;
  TimePoint move_time_;
  double remaining_seconds_ = 0;
  double finish_seconds_ = INFINITY;  // Until the whole job has ended, as known before this plan.
  // By preferred and by other site: how long the data of the moved units takes from `transfer_time_` on.
  std::map<std::pair<size_t, size_t>, double> transfer_queues_;
  TimePoint transfer_time_;
};

}  // namespace metacomm
