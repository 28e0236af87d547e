// Decides whether the stores have room for the stored fields of a further unit.
#pragma once

#include "study/planner/summary_tracker.h"

namespace metacomm {

// A unit is expected to store the mean of its stage. One that reads no temporary data starts a chain, and
// must leave a quarter of the stores to the units and folds that finish the chains which have started.
class StoreBudget {
 public:
  enum class Use : uint8_t { kStartsChain, kContinuesChain };

  // `open_counts` has, by stage, the units without an outcome that may run at reachable sites.
  StoreBudget(const StudyGraph& graph, const StoredDataTracker& data, const SummaryTracker& summaries,
              const std::vector<PlannerSite>& sites, std::vector<uint64_t> open_counts);

  // Reserves the space for a unit if there is enough.
  bool TryReserve(uint32_t stage_index, Use use);
  // Returns the sites at which a unit of the stage should not start now.
  std::set<SiteIndex> ListFullSites(uint32_t stage_index) const;

 private:
  // Returns how much of `capacity` may be in use after a unit of the stage has ended.
  uint64_t GetLimit(uint32_t stage_index, Use use, uint64_t capacity) const;
  uint64_t GetSiteUse(SiteIndex site) const {
    return data_.GetUsedSize(site) + summaries_.GetPartialSize(site);
  }

  const StudyGraph& graph_;
  const StoredDataTracker& data_;
  const SummaryTracker& summaries_;
  const std::vector<PlannerSite>& sites_;
  std::vector<uint64_t> open_counts_;
  // Of the reachable sites whose capacity is known. The size includes the reservations.
  uint64_t capacity_ = 0, committed_size_ = 0;
  uint64_t worker_count_ = 0;
  uint64_t unmeasured_worker_count_ = 0;  // At the other reachable sites.
  bool is_idle_ = false;                  // No unit was open, so none will release anything.
};

}  // namespace metacomm
