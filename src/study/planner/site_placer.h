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
  // Call it when a stage has been fitted. `find_member` gives the member of each of its `open_units`.
  void ResetWork(uint32_t stage_index, const RangeSet& open_units,
                 const std::function<MemberId(uint64_t)>& find_member);
  // Forgets the preferences for `site`, and returns the units that had it.
  RangeSet ClearSite(SiteIndex site);

  std::optional<SiteIndex> FindUnitSite(uint64_t unit_id) const;
  // Returns the site at which the member's data group has begun, unless that is out of reach.
  std::optional<SiteIndex> FindGroupSite(MemberId member) const;
  void SetGroupSite(MemberId member, SiteIndex site);
  // For each queued member, until its data group begins.
  void AddGroupNeeds(MemberId member, const ResourceNeeds& needs);
  // Returns the site of the member's data group, or the site at which that should begin.
  std::optional<SiteIndex> SelectGroupSite(MemberId member, const StoreBudget& budget) const;
  // Returns `site` if it has hosts for a member of a data group, and otherwise the best site that has.
  SiteIndex SelectFittingSite(MemberId member, const ResourceNeeds& needs, SiteIndex site,
                              const StoreBudget& budget) const;
  // Returns the site with the shortest backlog, if possible one with usable workers whose store has room
  // for a further unit of the stage.
  std::optional<SiteIndex> FindLeastLoadedSite(uint32_t stage_index, const StoreBudget& budget,
                                               const std::set<SiteIndex>& excluded_sites = {}) const;
  std::set<SiteIndex> ListUnfitSites(const ResourceNeeds& needs) const;
  double GetBacklogSeconds(SiteIndex site) const;
  uint64_t CountUnits(SiteIndex site) const { return site < loads_.size() ? loads_[site].unit_count : 0; }
  // Whether the stage's open units need at least `slots_per_worker` at each reachable site.
  bool FillsAllSites(uint32_t stage_index, double slots_per_worker) const;

 private:
  struct StageLoad {
    uint64_t unit_count = 0;
    double slot_count = 0, unscaled_work = 0;
  };
  struct SiteLoadEntry {
    RangeSet units;
    uint64_t unit_count = 0;
    std::vector<StageLoad> stages;
  };
  static constexpr SiteIndex kNoSite = std::numeric_limits<SiteIndex>::max();

  SiteLoadEntry& GetLoad(SiteIndex site);
  StageLoad GetStageLoad(SiteIndex site, uint32_t stage_index) const;
  // The site with the least of these gets the next group. Only their backlog distinguishes equal ones.
  std::tuple<bool, bool, uint64_t> RankSite(SiteIndex site, uint32_t stage_index,
                                            const StoreBudget& budget) const;

  const StudyGraph& graph_;
  const MemberForecaster& forecaster_;
  const std::vector<PlannerSite>& sites_;
  std::vector<SiteLoadEntry> loads_;
  std::vector<std::vector<SiteIndex>> group_sites_{graph_.stage_count()};  // By stage, then by data group.
  // Likewise: the greatest of each need among the members of a group that has not begun.
  std::vector<std::unordered_map<uint32_t, ResourceNeeds>> group_needs_{graph_.stage_count()};
};

}  // namespace metacomm
