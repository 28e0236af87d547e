#include "study/planner/store_budget.h"

namespace metacomm {
namespace {

// A larger capacity is taken as this one, so that sums do not overflow.
constexpr uint64_t kMaxSiteCapacity = uint64_t{1} << 56;
// Folds get a quarter of a store, which docs/summaries.md lets a partial fill, but at most this many times
// the expected size of a partial.
constexpr uint64_t kFoldCapacityDivisor = 4, kMaxReservedPartialCount = 8;

}  // namespace

StoreBudget::StoreBudget(const StudyGraph& graph, const StoredDataTracker& data,
                         const SummaryTracker& summaries, const std::vector<PlannerSite>& sites,
                         std::vector<uint64_t> open_counts, bool are_sites_limited)
    : graph_(graph),
      data_(data),
      summaries_(summaries),
      sites_(sites),
      open_counts_(std::move(open_counts)),
      are_sites_limited_(are_sites_limited) {
  for (size_t index = 0; index < sites.size(); ++index) {
    const PlannerSite& site = sites[index];
    if (site.contact != PlannerSite::Contact::kReachable) continue;
    worker_count_ += site.worker_count;
    if (site.store_capacity == UINT64_MAX) {
      unmeasured_worker_count_ += site.worker_count;
    } else if (site.worker_count > 0) {
      const Space space = GetSiteSpace(index);
      space_ = {space_.capacity + space.capacity, space_.fold_size + space.fold_size};
      used_size_ += GetSiteUse(index);
    }
  }
  is_idle_ = !has_pending_folds_;
  for (uint32_t stage_index = 0; stage_index < graph.stage_count(); ++stage_index) {
    reserved_size_ += GetReservedSize(stage_index);
    is_idle_ = is_idle_ && open_counts_[stage_index] == 0;
  }
}

StoreBudget::Space StoreBudget::GetSiteSpace(SiteIndex site) const {
  const uint64_t capacity = std::min(sites_[site].store_capacity, kMaxSiteCapacity);
  const uint64_t partial_size = summaries_.has_started() ? summaries_.planner().EstimatePartialSize() : 0;
  return {capacity,
          std::max(std::min(partial_size, capacity / 2),
                   std::min(kMaxReservedPartialCount * partial_size, capacity / kFoldCapacityDivisor))};
}

// Kept fields may fill a store.
uint64_t StoreBudget::GetFoldSize(uint32_t stage_index, Space space) const {
  return graph_.GetNode(stage_index).has_temporary_field || has_pending_folds_ ? space.fold_size : 0;
}

uint64_t StoreBudget::GetLimit(uint32_t stage_index, Use use, Space space) const {
  const uint64_t capacity = space.capacity, fold_size = GetFoldSize(stage_index, space);
  if (!graph_.GetNode(stage_index).has_temporary_field) return capacity - fold_size;
  uint64_t headroom = use == Use::kStartsChain ? capacity / 4 : capacity / 16, chain_size = 0;
  for (uint32_t later_index = stage_index + 1; later_index < graph_.stage_count(); ++later_index) {
    if (!graph_.GetNode(later_index).reads_temporary_data) continue;
    const std::optional<uint64_t> size = data_.EstimateResultSize(later_index);
    chain_size += size.value_or(0);
    if (!size) headroom = capacity / 2;
  }
  // The readers leave the folds' part free too.
  const uint64_t reader_size =
      chain_size > 0 && fold_size > 0 ? std::max(chain_size, capacity / 8) : chain_size;
  return capacity - std::min(capacity, std::max(headroom, fold_size + reader_size));
}

bool StoreBudget::FitsWithinLimit(uint32_t stage_index, Use use, uint64_t size) const {
  const uint64_t limit = GetLimit(stage_index, use, space_);
  if (!are_sites_limited_) return used_size_ + reserved_size_ + size <= limit;
  // The sites start no more than fits, so only the stage's own units compete for its limit. More may wait
  // in the sites' queues, which then have a choice; but the rest of an open group must fit the headroom.
  uint64_t queued_size = IsGrouped(stage_index) ? (space_.capacity - limit) / 2 : 2 * worker_count_ * size;
  // A site whose StoreLimit is outdated starts its whole queue.
  if (const uint64_t fold_size = GetFoldSize(stage_index, space_); fold_size > 0)
    queued_size = std::min(queued_size, space_.capacity - fold_size - limit);
  return used_size_ + size <= limit &&
         used_size_ + GetReservedSize(stage_index) + size <= limit + queued_size;
}

bool StoreBudget::TryReserve(uint32_t stage_index, Use use) {
  const std::optional<uint64_t> size = data_.EstimateResultSize(stage_index);
  const uint64_t open_count = open_counts_[stage_index];
  has_exceeded_limit_ = false;
  if (use == Use::kStartsChain && throttles_starts_ && size != 0U) {
    uint64_t stage_size = GetReservedSize(stage_index) + size.value_or(space_.capacity);
    for (const uint32_t field_index : graph_.GetNode(stage_index).stored_fields)
      stage_size += data_.GetFieldSize({stage_index, field_index});
    if (stage_size > space_.capacity / 8) return false;
  }
  if (!size) {
    if (open_count >= std::max<uint64_t>(worker_count_, 1)) return false;
  } else if (*size > 0 && open_count >= 2 * unmeasured_worker_count_) {
    // A group that needs more than the limit is finished with the headroom, half of the rest at a time.
    const bool uses_headroom = is_idle_ &&
                               used_size_ + reserved_size_ + (open_count + 1) * *size <= space_.capacity &&
                               open_count < worker_count_;
    has_exceeded_limit_ = !FitsWithinLimit(stage_index, use, *size);
    if (has_exceeded_limit_ && !uses_headroom) return false;
    if (are_sites_limited_ && !FitsAnyStore(stage_index)) return false;
  }
  reserved_size_ += size.value_or(0);
  ++open_counts_[stage_index];
  return true;
}

bool StoreBudget::LimitsConcurrency(uint32_t stage_index, double workers_per_member) const {
  const auto size = static_cast<double>(data_.EstimateResultSize(stage_index).value_or(0));
  return unmeasured_worker_count_ == 0 && 2 * static_cast<double>(space_.capacity) * workers_per_member <
                                              size * static_cast<double>(worker_count_);
}

bool StoreBudget::FitsStore(uint32_t stage_index, SiteIndex site) const {
  // A member with needs may fit no other site, and would fail if it were repeated until the store has room.
  const StageDefinition& stage = graph_.GetStage(stage_index);
  const auto is_refused = [&](uint32_t field_index) {
    const StageField& field = stage.fields[field_index];
    return field.name == sites_[site].refused_field || field.file_field_name == sites_[site].refused_field;
  };
  if (sites_[site].has_refused_write && !stage.job.resources.empty() &&
      std::ranges::any_of(graph_.GetNode(stage_index).stored_fields, is_refused))
    return false;
  return GetSiteUse(site) + data_.EstimateResultSize(stage_index).value_or(0) <= sites_[site].store_capacity;
}

bool StoreBudget::FitsAnyStore(uint32_t stage_index) const {
  for (size_t index = 0; index < sites_.size(); ++index) {
    const PlannerSite& site = sites_[index];
    if (site.contact == PlannerSite::Contact::kReachable && site.worker_count > 0 &&
        FitsStore(stage_index, index))
      return true;
  }
  return data_.EstimateResultSize(stage_index).value_or(0) == 0;
}

uint64_t StoreBudget::GetRoom(uint32_t stage_index, SiteIndex site) const {
  const uint64_t limit = GetLimit(stage_index, GetUse(stage_index), GetSiteSpace(site));
  return limit - std::min(limit, GetSiteUse(site));
}

uint64_t StoreBudget::GetMissingSize(uint32_t stage_index, SiteIndex site, uint64_t result_count) const {
  const uint64_t size = result_count * data_.EstimateResultSize(stage_index).value_or(0);
  return size - std::min(size, GetRoom(stage_index, site));
}

std::set<SiteIndex> StoreBudget::ListFullSites(uint32_t stage_index) const {
  const uint64_t size = data_.EstimateResultSize(stage_index).value_or(0);
  std::set<SiteIndex> full_sites;
  for (size_t index = 0; index < sites_.size(); ++index) {
    if (size > 0 && (GetRoom(stage_index, index) < size || sites_[index].has_refused_write))
      full_sites.insert(index);
  }
  return full_sites;
}

StoreLimits StoreBudget::ListSiteLimits(SiteIndex site, bool is_stuck) const {
  const Space space = GetSiteSpace(site);
  const uint64_t capacity = space.capacity;
  const uint64_t free_size = capacity - std::min(capacity, GetSiteUse(site));
  StoreLimits limits;
  bool is_binding = false;
  // What the running units of later stages will store does not count against the headroom for those stages.
  uint64_t later_room = 0;
  for (uint32_t stage_index = graph_.stage_count(); stage_index-- > 0;) {
    const uint64_t size = data_.EstimateResultSize(stage_index).value_or(0);
    if (size == 0) continue;
    uint64_t room = GetRoom(stage_index, site);
    // The budget of all stores has reserved room for these, and an unfinished group releases nothing.
    if (IsGrouped(stage_index))
      room = std::max(
          room, free_size -
                    std::min(free_size, (capacity - GetLimit(stage_index, GetUse(stage_index), space)) / 2));
    if (room >= size * sites_[site].worker_count * 2 && later_room > 0)
      room = std::max(room, std::min(later_room + size * sites_[site].worker_count, free_size));
    // A site learns that a result is saved a moment before it learns its new room.
    room = std::min(
        room, free_size - std::min(free_size, std::max(capacity / 32, GetFoldSize(stage_index, space))));
    later_room = std::max(later_room, room);
    if (!FitsStore(stage_index, site)) {
      room = 0;
    } else if (is_stuck && !has_pending_folds_) {
      room = std::max({room, free_size / 2, size});
    }
    limits[graph_.GetNode(stage_index).rank] = {size, room};
    is_binding = is_binding || room < 2 * (reserved_size_ + size * sites_[site].worker_count);
  }
  return is_binding ? limits : StoreLimits();
}

}  // namespace metacomm
