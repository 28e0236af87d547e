#include "study/planner/store_budget.h"

#include <numeric>

namespace metacomm {
namespace {

// A larger capacity is taken as this one, so that sums do not overflow.
constexpr uint64_t kMaxSiteCapacity = uint64_t{1} << 56;
// Folds get room for twice the expected partial, within the quarter of a store that docs/summaries.md lets
// a partial fill.
constexpr uint64_t kFoldCapacityDivisor = 4, kReservedPartialCount = 2;
// Chains start in advance while all fit this share of the stores, and otherwise until this many members are
// ready for each worker.
constexpr double kAdvanceCapacityShare = 0.75;
constexpr uint64_t kReadyMembersPerWorker = 2;

}  // namespace

StoreBudget::StoreBudget(const StudyGraph& graph, const StoredDataTracker& data,
                         const SummaryTracker& summaries, const std::vector<PlannerSite>& sites,
                         std::vector<StageLoad> loads, bool are_sites_limited)
    : graph_(graph),
      data_(data),
      summaries_(summaries),
      sites_(sites),
      loads_(std::move(loads)),
      are_sites_limited_(are_sites_limited) {
  for (const PlannerSite& site : sites) {
    if (site.contact != PlannerSite::Contact::kReachable) continue;
    worker_count_ += site.worker_count;
    if (site.store_capacity == UINT64_MAX) unmeasured_worker_count_ += site.worker_count;
  }
  is_idle_ = !has_pending_folds_;
  for (uint32_t stage_index = 0; stage_index < graph.stage_count(); ++stage_index) {
    reserved_size_ += GetReservedSize(stage_index);
    is_idle_ = is_idle_ && loads_[stage_index].open_count == 0;
  }
  EstimateChainSizes();
}

// A stage without a result is taken to be like the largest.
void StoreBudget::EstimateChainSizes() {
  uint64_t max_size = 0;
  for (uint32_t index = 0; index < graph_.stage_count(); ++index) {
    max_size = std::max(max_size, data_.EstimateResultSize(index).value_or(0));
    has_unknown_size_ |= !data_.EstimateResultSize(index);
  }
  chain_sizes_.resize(graph_.stage_count());
  for (uint32_t index = graph_.stage_count(); index-- > 0;) {
    const auto size = static_cast<double>(data_.EstimateResultSize(index).value_or(max_size));
    chain_sizes_[index] = std::max(chain_sizes_[index], size);
    const StageNode& node = graph_.GetNode(index);
    if (!node.reads_temporary_data) continue;
    const uint32_t source_index = std::ranges::max(node.stored_inputs, {}, &FieldId::stage_index).stage_index;
    chain_sizes_[source_index] += chain_sizes_[index] * loads_[index].expected_count /
                                  std::max(loads_[source_index].expected_count, 1.0);
  }
}

bool StoreBudget::FitsChains(uint32_t stage_index, uint64_t count) const {
  if (unmeasured_worker_count_ > 0) return true;
  double size =
      static_cast<double>(space_.used_size) + static_cast<double>(count) * chain_sizes_[stage_index];
  for (uint32_t index = 0; index < graph_.stage_count(); ++index) {
    const uint64_t queued_count = graph_.GetNode(index).reads_temporary_data ? loads_[index].queued_count : 0;
    size += static_cast<double>(loads_[index].open_count + queued_count) * chain_sizes_[index];
  }
  return size <= kAdvanceCapacityShare * static_cast<double>(space_.capacity);
}

bool StoreBudget::RequiresWholeGroups(uint32_t stage_index, uint64_t begun_count) const {
  return begun_count > 0 && graph_.GetNode(stage_index).has_temporary_field &&
         data_.EstimateResultSize(stage_index) &&
         (has_unknown_size_ || !FitsChains(stage_index, begun_count + 1));
}

bool StoreBudget::DefersChain(uint32_t stage_index) const {
  if (!graph_.GetNode(stage_index).has_temporary_field) return false;
  uint64_t open_count = 0, queued_count = 0;
  for (uint32_t index = 0; index < graph_.stage_count(); ++index) {
    open_count += loads_[index].open_count;
    if (graph_.GetNode(index).reads_temporary_data) queued_count += loads_[index].queued_count;
  }
  const uint64_t required_count = kReadyMembersPerWorker * worker_count_;
  if (open_count == 0 || open_count + queued_count < required_count) return false;
  // A size that is still unknown may be far larger than assumed.
  const StageLoad& load = loads_[stage_index];
  return (has_unknown_size_ && load.open_count >= required_count + load.committed_count) ||
         !FitsChains(stage_index, 1);
}

StoreBudget::Space StoreBudget::GetSiteSpace(SiteIndex site) const {
  const uint64_t capacity = std::min(sites_[site].store_capacity, kMaxSiteCapacity);
  if (!summaries_.has_started()) return {capacity, 0, GetSiteUse(site)};
  const uint64_t partial_size = summaries_.planner().EstimatePartialSize();
  const uint64_t fold_size = std::min(kReservedPartialCount * partial_size, capacity / kFoldCapacityDivisor);
  return {capacity, std::max(std::min(partial_size, capacity / 2), fold_size), GetSiteUse(site)};
}

StoreBudget::Space StoreBudget::SumSpace(const std::set<SiteIndex>& excluded_sites) const {
  Space sum;
  for (size_t index = 0; index < sites_.size(); ++index) {
    const PlannerSite& site = sites_[index];
    if (site.contact != PlannerSite::Contact::kReachable || site.worker_count == 0 ||
        site.store_capacity == UINT64_MAX || excluded_sites.contains(index))
      continue;
    const Space space = GetSiteSpace(index);
    sum = {sum.capacity + space.capacity, sum.fold_size + space.fold_size, sum.used_size + space.used_size};
  }
  return sum;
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

bool StoreBudget::FitsWithinLimit(uint32_t stage_index, Use use, uint64_t size, Space space) const {
  const uint64_t limit = GetLimit(stage_index, use, space);
  if (!are_sites_limited_) return space.used_size + reserved_size_ + size <= limit;
  // The sites start no more than fits, so only the stage's own units compete for its limit. More may wait
  // in the sites' queues, which then have a choice; but the rest of an open group must fit the headroom.
  const uint64_t queued_size =
      IsGrouped(stage_index) ? (space.capacity - limit) / 2 : 2 * worker_count_ * size;
  return space.used_size + size <= limit &&
         space.used_size + GetReservedSize(stage_index) + size <= limit + queued_size &&
         LeavesFoldsRoom(stage_index, use, size);
}

// A site whose StoreLimit is outdated starts its whole queue.
bool StoreBudget::LeavesFoldsRoom(uint32_t stage_index, Use use, uint64_t size) const {
  if (GetFoldSize(stage_index, space_) == 0) return true;
  const uint64_t member_size = space_.capacity - space_.fold_size;
  // The units that start chains leave the readers half of their headroom.
  uint64_t start_size = 0, start_limit = member_size;
  for (uint32_t index = 0; index < graph_.stage_count(); ++index) {
    if (GetUse(index) != Use::kStartsChain) continue;
    start_size += GetReservedSize(index);
    start_limit =
        std::min(start_limit, std::midpoint(GetLimit(index, Use::kStartsChain, space_), member_size));
  }
  if (use == Use::kStartsChain) return space_.used_size + reserved_size_ + size <= start_limit;
  // They exceed that after the loss of a site, and then only the readers can make room for them.
  const uint64_t admissible_size =
      std::min(start_size, start_limit - std::min(start_limit, space_.used_size));
  return space_.used_size + reserved_size_ - start_size + admissible_size + size <= member_size;
}

bool StoreBudget::TryReserve(uint32_t stage_index, Use use, const std::set<SiteIndex>& unfit_sites) {
  const std::optional<uint64_t> size = data_.EstimateResultSize(stage_index);
  const uint64_t open_count = loads_[stage_index].open_count;
  has_exceeded_limit_ = false;
  if (!size) {
    if (open_count >= std::max<uint64_t>(worker_count_, 1)) return false;
  } else if (*size > 0 && open_count >= 2 * unmeasured_worker_count_) {
    // A group that needs more than the limit is finished with the headroom, half of the rest at a time.
    const bool uses_headroom =
        is_idle_ && space_.used_size + reserved_size_ + (open_count + 1) * *size <= space_.capacity &&
        open_count < worker_count_;
    has_exceeded_limit_ =
        !FitsWithinLimit(stage_index, use, *size, unfit_sites.empty() ? space_ : SumSpace(unfit_sites));
    if (has_exceeded_limit_ && !uses_headroom) return false;
    if (are_sites_limited_ && !FitsAnyStore(stage_index)) return false;
  }
  reserved_size_ += size.value_or(0);
  ++loads_[stage_index].open_count;
  return true;
}

bool StoreBudget::LimitsConcurrency(uint32_t stage_index, double workers_per_member) const {
  const auto size = static_cast<double>(data_.EstimateResultSize(stage_index).value_or(0));
  return unmeasured_worker_count_ == 0 && 2 * static_cast<double>(space_.capacity) * workers_per_member <
                                              size * static_cast<double>(worker_count_);
}

uint64_t StoreBudget::GetExcessSize(SiteIndex site) const {
  const Space space = GetSiteSpace(site);
  uint64_t limit = space.capacity;
  for (uint32_t index = 0; index < graph_.stage_count(); ++index)
    limit = std::min(limit, GetLimit(index, Use::kStartsChain, space));
  return space.used_size - std::min(space.used_size, limit);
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

// The budget of all stores has reserved room for the open units, and an unfinished group releases nothing.
uint64_t StoreBudget::GetGroupRoom(uint32_t stage_index, SiteIndex site) const {
  if (!IsGrouped(stage_index)) return GetRoom(stage_index, site);
  const Space space = GetSiteSpace(site);
  const uint64_t limit =
      std::min(std::midpoint(GetLimit(stage_index, GetUse(stage_index), space), space.capacity),
               space.capacity - GetFoldSize(stage_index, space));
  return limit - std::min(limit, space.used_size);
}

uint64_t StoreBudget::GetMissingSize(uint32_t stage_index, SiteIndex site, uint64_t result_count) const {
  const uint64_t size = result_count * data_.EstimateResultSize(stage_index).value_or(0);
  return size - std::min(size, GetRoom(stage_index, site));
}

std::set<SiteIndex> StoreBudget::ListFullSites(uint32_t stage_index) const {
  const uint64_t size = data_.EstimateResultSize(stage_index).value_or(0);
  std::set<SiteIndex> full_sites;
  for (size_t index = 0; index < sites_.size(); ++index) {
    if (size > 0 && (GetGroupRoom(stage_index, index) < size || sites_[index].has_refused_write))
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
    uint64_t room = GetGroupRoom(stage_index, site);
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
