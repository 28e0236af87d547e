#include "study/planner/store_budget.h"

namespace metacomm {
namespace {

// A larger capacity is taken as this one, so that sums do not overflow.
constexpr uint64_t kMaxSiteCapacity = uint64_t{1} << 56;

}  // namespace

StoreBudget::StoreBudget(const StudyGraph& graph, const StoredDataTracker& data,
                         const SummaryTracker& summaries, const std::vector<PlannerSite>& sites,
                         std::vector<uint64_t> open_counts)
    : graph_(graph), data_(data), summaries_(summaries), sites_(sites), open_counts_(std::move(open_counts)) {
  for (size_t index = 0; index < sites.size(); ++index) {
    const PlannerSite& site = sites[index];
    if (site.contact != PlannerSite::Contact::kReachable) continue;
    worker_count_ += site.worker_count;
    if (site.store_capacity == UINT64_MAX) {
      unmeasured_worker_count_ += site.worker_count;
    } else if (site.worker_count > 0) {
      capacity_ += std::min(site.store_capacity, kMaxSiteCapacity);
      committed_size_ += GetSiteUse(index);
    }
  }
  is_idle_ = summaries.open_units().empty();
  for (uint32_t stage_index = 0; stage_index < graph.stage_count(); ++stage_index) {
    committed_size_ += open_counts_[stage_index] * data.EstimateResultSize(stage_index).value_or(0);
    is_idle_ = is_idle_ && open_counts_[stage_index] == 0;
  }
}

uint64_t StoreBudget::GetLimit(uint32_t stage_index, Use use, uint64_t capacity) const {
  if (!graph_.GetNode(stage_index).has_temporary_field) return capacity;
  uint64_t headroom = use == Use::kStartsChain ? capacity / 4 : capacity / 8, chain_size = 0;
  for (uint32_t later_index = stage_index + 1; later_index < graph_.stage_count(); ++later_index) {
    if (!graph_.GetNode(later_index).reads_temporary_data) continue;
    const std::optional<uint64_t> size = data_.EstimateResultSize(later_index);
    chain_size += size.value_or(0);
    if (!size) headroom = capacity / 2;
  }
  if (summaries_.has_started())
    headroom = std::max(headroom, std::min(summaries_.planner().EstimatePartialSize(), capacity / 2));
  return capacity - std::min(capacity, std::max(headroom, chain_size));
}

bool StoreBudget::TryReserve(uint32_t stage_index, Use use) {
  const std::optional<uint64_t> size = data_.EstimateResultSize(stage_index);
  const uint64_t open_count = open_counts_[stage_index];
  if (!size) {
    if (open_count >= std::max<uint64_t>(worker_count_, 1)) return false;
  } else if (*size > 0 && open_count >= 2 * unmeasured_worker_count_) {
    const uint64_t needed_size = committed_size_ + *size;
    // A group that needs more than the limit is finished with the headroom, half of the rest at a time.
    const bool uses_headroom =
        is_idle_ && needed_size + open_count * *size <= capacity_ && open_count < worker_count_;
    if (needed_size > GetLimit(stage_index, use, capacity_) && !uses_headroom) return false;
  }
  committed_size_ += size.value_or(0);
  ++open_counts_[stage_index];
  return true;
}

std::set<SiteIndex> StoreBudget::ListFullSites(uint32_t stage_index) const {
  const uint64_t size = data_.EstimateResultSize(stage_index).value_or(0);
  const Use use = graph_.GetNode(stage_index).reads_temporary_data ? Use::kContinuesChain : Use::kStartsChain;
  std::set<SiteIndex> full_sites;
  for (size_t index = 0; index < sites_.size() && size > 0; ++index) {
    if (GetSiteUse(index) + size > GetLimit(stage_index, use, sites_[index].store_capacity))
      full_sites.insert(index);
  }
  return full_sites;
}

}  // namespace metacomm
