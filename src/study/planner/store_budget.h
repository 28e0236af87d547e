// Decides whether the stores have room for the stored fields of further units (docs/internals/planner.md).
#pragma once

#include "ensemble/protocol/unit_class.h"
#include "study/planner/summary_tracker.h"

namespace metacomm {

// A unit is expected to store the mean of its stage. One that reads no temporary data starts a chain, and
// must leave room for the units and folds that finish the chains which have started. The budget of all stores
// bounds the open units. Each site's own bounds the units that it starts.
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
  // A stage that continues chains lacks room, so from now on few further chains start.
  void ThrottleChainStarts() { throttles_starts_ = true; }
  // Returns the sites at which a unit of the stage should not start now.
  std::set<SiteIndex> ListFullSites(uint32_t stage_index) const;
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
  // Returns how much of `capacity` may be in use after a unit of the stage has ended.
  uint64_t GetLimit(uint32_t stage_index, Use use, uint64_t capacity) const;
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
  uint64_t capacity_ = 0, used_size_ = 0;
  uint64_t reserved_size_ = 0;
  uint64_t worker_count_ = 0;
  uint64_t unmeasured_worker_count_ = 0;  // At the other reachable sites.
  bool is_idle_ = false;                  // No unit was open, so none will release anything.
  bool throttles_starts_ = false;
};

}  // namespace metacomm
