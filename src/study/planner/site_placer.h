// Keeps the preferred site of each open unit, and chooses one for each data group.
#pragma once

#include <unordered_map>

#include "study/planner/member_forecaster.h"
#include "study/planner/store_budget.h"

namespace metacomm {

// A site's *backlog* is the time that its workers need for the open units that prefer it.
class SitePlacer {
 public:
  // The references must outlive this object.
  SitePlacer(const StudyGraph& graph, const MemberForecaster& forecaster,
             const std::vector<PlannerSite>& sites)
      : graph_(graph), forecaster_(forecaster), sites_(sites) {}

  // Both must be called with the same predictions, or ResetWork in between.
  void AddWork(MemberId member, SiteIndex site);
  void RemoveUnit(uint64_t unit_id, MemberId member);
  // For a unit whose work has been added.
  void SetUnitSite(uint64_t unit_id, SiteIndex site) { GetLoad(site).units.Insert(unit_id); }
  // Computes the backlogs again. `find_member` gives the member of a unit.
  void ResetWork(const std::function<MemberId(uint64_t)>& find_member);
  // Forgets the preferences for `site`, and returns the units that had it.
  RangeSet ClearSite(SiteIndex site);

  std::optional<SiteIndex> FindUnitSite(uint64_t unit_id) const;
  // Returns the site at which the member's data group has begun, unless that is out of reach.
  std::optional<SiteIndex> FindGroupSite(MemberId member) const;
  void SetGroupSite(MemberId member, SiteIndex site);
  // Returns the site with the shortest backlog, if possible one with usable workers whose store has room
  // for a further unit of the stage.
  std::optional<SiteIndex> FindLeastLoadedSite(uint32_t stage_index, const StoreBudget& budget) const;
  double GetBacklogSeconds(SiteIndex site) const;
  uint64_t CountUnits(SiteIndex site) const { return site < loads_.size() ? loads_[site].unit_count : 0; }
  // Whether the stage's open units need at least `slots_per_worker` at each reachable site.
  bool FillsAllSites(uint32_t stage_index, double slots_per_worker) const;

 private:
  struct SiteLoadEntry {
    RangeSet units;
    uint64_t unit_count = 0;
    double work = 0;
    std::vector<uint64_t> stage_counts;
    std::vector<double> stage_slots;
  };
  static constexpr SiteIndex kNoSite = std::numeric_limits<SiteIndex>::max();

  SiteLoadEntry& GetLoad(SiteIndex site);

  const StudyGraph& graph_;
  const MemberForecaster& forecaster_;
  const std::vector<PlannerSite>& sites_;
  std::vector<SiteLoadEntry> loads_;
  std::vector<std::vector<SiteIndex>> group_sites_{graph_.stage_count()};  // By stage, then by data group.
};

}  // namespace metacomm
