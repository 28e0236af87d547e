// Decides whether the stores have room for the stored fields of further units (docs/internals/planner.md).
#pragma once

#include "ensemble/protocol/unit_class.h"
#include "study/planner/summary_tracker.h"

namespace metacomm {

// A unit is expected to store the mean of its stage. One that reads no temporary data starts a chain, and
// must leave room for the units and folds that finish the chains which have started. The budget of all stores
// bounds the open units. Each site's own bounds the units that it starts. A part of each store is reserved
// for the partials of folds, and members get it only when no fold is pending and nothing runs.
//
// The sites run their queues in any order. So chains start in advance only while the stores could hold all
// that have started, and otherwise only as the workers need them.
class StoreBudget {
 public:
  enum class Use : uint8_t { kStartsChain, kContinuesChain };

  struct StageLoad {
    uint64_t open_count = 0;    // The units without an outcome that may run at reachable sites.
    uint64_t queued_count = 0;  // The ready members that have no unit yet.
    uint64_t committed_count = 0;
    double expected_count = 0;  // The members of the whole study that are not skipped.
  };

  // `loads` is by stage. With `are_sites_limited`, the sites obey ListSiteLimits.
  StoreBudget(const StudyGraph& graph, const StoredDataTracker& data, const SummaryTracker& summaries,
              const std::vector<PlannerSite>& sites, std::vector<StageLoad> loads, bool are_sites_limited);

  void SetQueuedCount(uint32_t stage_index, uint64_t count) { loads_[stage_index].queued_count = count; }
  // Whether the stage must complete the data groups that have begun before it begins another. `begun_count`
  // of their members are still queued.
  bool RequiresWholeGroups(uint32_t stage_index, uint64_t begun_count) const;
  // Whether a further chain would not fit in advance, and the workers have enough without it.
  bool DefersChain(uint32_t stage_index) const;
  // Reserves the space for a unit if there is enough at the sites other than `unfit_sites`.
  bool TryReserve(uint32_t stage_index, Use use, const std::set<SiteIndex>& unfit_sites);
  // Whether the latest reservation exceeds its stage's limit, which is allowed only while no unit is open.
  bool has_exceeded_limit() const { return has_exceeded_limit_; }
  // Whether the results of the stage that empty stores could hold occupy under half of the workers.
  bool LimitsConcurrency(uint32_t stage_index, double workers_per_member) const;
  // Returns the sites at which a unit of the stage should not start now.
  std::set<SiteIndex> ListFullSites(uint32_t stage_index) const;
  // Returns the bytes of the site that lie in the headroom of any stage.
  uint64_t GetExcessSize(SiteIndex site) const;
  // Whether the site could hold a further result of the stage.
  bool FitsStore(uint32_t stage_index, SiteIndex site) const;
  // Whether any reachable site with workers could hold a further result of the stage.
  bool FitsAnyStore(uint32_t stage_index) const;
  // Returns the bytes that the site lacks for that many further results of the stage.
  uint64_t GetMissingSize(uint32_t stage_index, SiteIndex site, uint64_t result_count) const;
  // Returns none if all open units fit. With `is_stuck`, the units may use half of the headroom.
  StoreLimits ListSiteLimits(SiteIndex site, bool is_stuck) const;

 private:
  Use GetUse(uint32_t stage_index) const {
    return graph_.GetNode(stage_index).reads_temporary_data ? Use::kContinuesChain : Use::kStartsChain;
  }
  bool IsGrouped(uint32_t stage_index) const {
    return graph_.GetNode(stage_index).is_read_in_groups || !graph_.GetNode(stage_index).data_groups.empty();
  }
  // The bytes of one store, or of several, and those of them that are reserved for folds, and in use.
  struct Space {
    uint64_t capacity = 0, fold_size = 0, used_size = 0;
  };
  Space GetSiteSpace(SiteIndex site) const;
  // Of the reachable sites that have workers and whose capacity is known.
  Space SumSpace(const std::set<SiteIndex>& excluded_sites) const;
  void EstimateChainSizes();
  // Whether the stores can hold the chains that have started, and those of `count` further members.
  bool FitsChains(uint32_t stage_index, uint64_t count) const;
  // Returns the bytes that units of the stage must leave to folds.
  uint64_t GetFoldSize(uint32_t stage_index, Space space) const;
  // Returns how much of `space` may be in use after a unit of the stage has ended.
  uint64_t GetLimit(uint32_t stage_index, Use use, Space space) const;
  uint64_t GetSiteUse(SiteIndex site) const {
    return data_.GetUsedSize(site) + summaries_.GetPartialSize(site);
  }
  uint64_t GetReservedSize(uint32_t stage_index) const {
    return loads_[stage_index].open_count * data_.EstimateResultSize(stage_index).value_or(0);
  }
  // Returns the bytes that the site has left for the results of the stage.
  uint64_t GetRoom(uint32_t stage_index, SiteIndex site) const;
  // The same with the part of the headroom in which the site may complete its data groups.
  uint64_t GetGroupRoom(uint32_t stage_index, SiteIndex site) const;
  bool FitsWithinLimit(uint32_t stage_index, Use use, uint64_t size, Space space) const;
  // Whether the open units of all stages, and one more of `size`, leave the folds' part free.
  bool LeavesFoldsRoom(uint32_t stage_index, Use use, uint64_t size) const;

  const StudyGraph& graph_;
  const StoredDataTracker& data_;
  const SummaryTracker& summaries_;
  const std::vector<PlannerSite>& sites_;
  std::vector<StageLoad> loads_;
  // By stage: the most bytes that a member, or the members that derive from it, are expected to store at
  // once.
  std::vector<double> chain_sizes_;
  const bool are_sites_limited_;
  const Space space_ = SumSpace({});
  uint64_t reserved_size_ = 0;
  uint64_t worker_count_ = 0;
  uint64_t unmeasured_worker_count_ = 0;  // At the other reachable sites.
  const bool has_pending_folds_ = summaries_.HasPendingFolds();
  bool is_idle_ = false;           // No unit was open or about to be, so none will release anything.
  bool has_unknown_size_ = false;  // Of any stage.
  bool has_exceeded_limit_ = false;
};

}  // namespace metacomm
