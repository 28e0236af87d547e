// Decides whether the stores have room for the stored fields of further units (docs/internals/planner.md).
#pragma once

#include "ensemble/protocol/unit_class.h"
#include "study/planner/summary_tracker.h"

namespace metacomm {

// A unit is expected to store the mean of its stage. One that reads no temporary data starts a chain, and
// must leave room for the units and folds that finish the chains which have started. The budget of all stores
// bounds the open units. Each site's own bounds the units that it starts. A part of each store is reserved
// for the partials of folds, and members get it only when no fold is pending and nothing runs.
class StoreBudget {
 public:
  enum class Use : uint8_t { kStartsChain, kContinuesChain };

  // `open_counts` has, by stage, the units without an outcome that may run at reachable sites. With
  // `are_sites_limited`, the sites obey ListSiteLimits.
  StoreBudget(const StudyGraph& graph, const StoredDataTracker& data, const SummaryTracker& summaries,
              const std::vector<PlannerSite>& sites, std::vector<uint64_t> open_counts,
              bool are_sites_limited);

  // Reserves the space for a unit if there is enough.
  bool TryReserve(uint32_t stage_index, Use use);
  // Whether the latest reservation exceeds its stage's limit, which is allowed only while no unit is open.
  bool has_exceeded_limit() const { return has_exceeded_limit_; }
  // Whether the results of the stage that empty stores could hold occupy under half of the workers.
  bool LimitsConcurrency(uint32_t stage_index, double workers_per_member) const;
  // A stage that continues chains lacks room, so from now on few further chains start.
  void ThrottleChainStarts() { throttles_starts_ = true; }
  // Returns the sites at which a unit of the stage should not start now.
  std::set<SiteIndex> ListFullSites(uint32_t stage_index) const;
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
  // The bytes of one store, or of several, and those of them that are reserved for folds.
  struct Space {
    uint64_t capacity = 0, fold_size = 0;
  };
  Space GetSiteSpace(SiteIndex site) const;
  // Returns the bytes that units of the stage must leave to folds.
  uint64_t GetFoldSize(uint32_t stage_index, Space space) const;
  // Returns how much of `space` may be in use after a unit of the stage has ended.
  uint64_t GetLimit(uint32_t stage_index, Use use, Space space) const;
  uint64_t GetSiteUse(SiteIndex site) const {
    return data_.GetUsedSize(site) + summaries_.GetPartialSize(site);
  }
  uint64_t GetReservedSize(uint32_t stage_index) const {
    return open_counts_[stage_index] * data_.EstimateResultSize(stage_index).value_or(0);
  }
  // Returns the bytes that the site has left for the results of the stage.
  uint64_t GetRoom(uint32_t stage_index, SiteIndex site) const;
  bool FitsWithinLimit(uint32_t stage_index, Use use, uint64_t size) const;

  const StudyGraph& graph_;
  const StoredDataTracker& data_;
  const SummaryTracker& summaries_;
  const std::vector<PlannerSite>& sites_;
  std::vector<uint64_t> open_counts_;
  const bool are_sites_limited_;
  // Of the reachable sites whose capacity is known.
  Space space_;
  uint64_t used_size_ = 0;
  uint64_t reserved_size_ = 0;
  uint64_t worker_count_ = 0;
  uint64_t unmeasured_worker_count_ = 0;  // At the other reachable sites.
  const bool has_pending_folds_ = summaries_.HasPendingFolds();
  bool is_idle_ = false;  // No unit was open or about to be, so none will release anything.
  bool throttles_starts_ = false, has_exceeded_limit_ = false;
};

}  // namespace metacomm
