#include "store/store_collector.h"

#include <algorithm>
#include <utility>

namespace metacomm {
namespace {

constexpr size_t kMaxDeletedFileCount = 1024;
// The report of a gateway that is silent for this much longer than another of its site is outdated.
constexpr Duration kMaxReportAge = 5s;

}  // namespace

void StoreCollector::SetSavedBlobs(uint64_t unit_id, uint64_t generation,
                                   std::vector<BlobReference> references) {
  SavedBlobs& saved = saved_blobs_[unit_id];
  if (generation >= saved.generation) saved = {generation, std::move(references)};
}

bool StoreCollector::IsDiscardedAfter(uint64_t unit_id, uint64_t generation) const {
  const std::vector<Generation>& generations = state_.generations.generations();
  for (auto later = generations.rbegin(); later != generations.rend() && later->record.id > generation;
       ++later) {
    if (later->record.discarded_units.Contains(unit_id)) return true;
  }
  return false;
}

const StoreCollector::SavedBlobs* StoreCollector::FindSavedBlobs(uint64_t unit_id) const {
  const auto saved = saved_blobs_.find(unit_id);
  return saved != saved_blobs_.end() && state_.saved_units.Contains(unit_id) &&
                 !IsDiscardedAfter(unit_id, saved->second.generation)
             ? &saved->second
             : nullptr;
}

bool StoreCollector::IsReleased(const BlobId& id) const {
  return std::ranges::any_of(released_units_, [&](const auto& entry) {
    return entry.first.value_or(id.field_index) == id.field_index && entry.second.Contains(id.unit_id);
  });
}

bool StoreCollector::IsTemporaryAndReleased(const BlobId& id) const {
  const auto units = released_units_.find(id.field_index);
  return units != released_units_.end() && units->second.Contains(id.unit_id);
}

bool StoreCollector::MayBeGivenUp(const BlobId& id) const {
  if (!keeps_given_up_blobs_ || state_.stores.takeovers.empty()) return false;
  const bool is_known_generation =
      id.generation == 0 ||
      std::ranges::binary_search(state_.generations.generations(), id.generation, {},
                                 [](const Generation& other) { return other.record.id; });
  return !is_known_generation ||
         std::ranges::any_of(state_.stores.takeovers, [&](const TakeoverPoint& point) {
           return id.generation <= point.generation && !point.saved_units.Contains(id.unit_id);
         });
}

StoreCollector::Verdict StoreCollector::JudgeByOwnLog(SiteIndex site, const BlobFile& file) const {
  const BlobId& id = file.id;
  // An earlier master has begun that generation without committing it, and this one may begin it again.
  if (id.generation > state_.generations.GetGeneration()) return Verdict::kUndecided;
  if (IsReleased(id) && !pinned_units_.Contains(id.unit_id)) return Verdict::kDelete;
  if (!state_.saved_units.Contains(id.unit_id)) {
    return state_.failed_units.Contains(id.unit_id) ||
                   !state_.generations.SelectStaleUnits(RangeSet::Of(id.unit_id), id.generation).empty()
               ? Verdict::kDelete
               : Verdict::kUndecided;
  }
  const SavedBlobs* saved = FindSavedBlobs(id.unit_id);
  if (saved == nullptr) return Verdict::kUndecided;
  const auto reference = std::ranges::find(saved->references, id, &BlobReference::id);
  return reference != saved->references.end() && (reference->site == site || file.is_copy) ? Verdict::kKeep
                                                                                           : Verdict::kDelete;
}

StoreCollector::Verdict StoreCollector::JudgeFile(SiteIndex site, const BlobFile& file) const {
  const Verdict verdict = JudgeByOwnLog(site, file);
  if (verdict != Verdict::kDelete) return verdict;
  if (file.is_copy || IsTemporaryAndReleased(file.id)) return Verdict::kDeleteRecomputable;
  return MayBeGivenUp(file.id) ? Verdict::kKeep : Verdict::kDelete;
}

void StoreCollector::JudgeUndecidedFiles(SiteIndex site, Gateway& gateway) {
  const std::map<BlobFile, uint64_t> deferred_files = std::exchange(gateway.deferred_files, {});
  std::erase_if(gateway.undecided_files, [&](const BlobFile& file) {
    const Verdict verdict = JudgeFile(site, file);
    if (verdict == Verdict::kUndecided) return false;
    if (verdict == Verdict::kKeep) {
      gateway.kept_files.insert(file);
      return true;
    }
    const auto deferred = deferred_files.find(file);
    const uint64_t position = deferred != deferred_files.end() ? deferred->second : state_.end_position;
    if (verdict == Verdict::kDelete && position > following_site_.position) {
      gateway.deferred_files.emplace(file, position);
      return false;
    }
    gateway.garbage.emplace_back(state_.end_position, file);
    return true;
  });
}

bool StoreCollector::HasGarbage(const Gateway& gateway) const {
  return !gateway.garbage.empty() || !gateway.deleted_files.empty() || gateway.has_more_files ||
         (!gateway.deferred_files.empty() && !following_site_.is_lost);
}

void StoreCollector::ReconsiderUnits(uint64_t begin, uint64_t end) {
  for (auto& [id, gateway] : gateways_) {
    for (auto file = gateway.kept_files.lower_bound({{.unit_id = begin}});
         file != gateway.kept_files.end() && file->id.unit_id < end;)
      gateway.undecided_files.insert(gateway.kept_files.extract(file++));
  }
}

void StoreCollector::ReleaseBlobs(const std::vector<BlobReference>& references) {
  for (const BlobReference& reference : references) {
    const BlobId& id = reference.id;
    if (!IsDiscardedAfter(id.unit_id, id.generation)) ReleaseUnits(RangeSet::Of(id.unit_id), id.field_index);
  }
}

void StoreCollector::ReleaseUnits(const RangeSet& units, std::optional<uint32_t> field_index) {
  ApplyNewGenerations();
  RangeSet& released_units = released_units_[field_index];
  const RangeSet new_units = units.Subtract(released_units);
  released_units.Insert(new_units);
  const auto is_released = [&](const BlobReference& reference) { return IsReleased(reference.id); };
  for (const auto& [begin, end] : new_units.ranges()) {
    ReconsiderUnits(begin, end);
    // So the memory grows with the stores' contents, and not with the job.
    for (auto saved = saved_blobs_.lower_bound(begin); saved != saved_blobs_.end() && saved->first < end;)
      saved = std::ranges::all_of(saved->second.references, is_released) ? saved_blobs_.erase(saved)
                                                                         : std::next(saved);
  }
}

void StoreCollector::SetPinnedUnits(const RangeSet& units) {
  const RangeSet unpinned_units = pinned_units_.Subtract(units);
  for (const auto& [begin, end] : unpinned_units.ranges()) ReconsiderUnits(begin, end);
  pinned_units_ = units;
}

void StoreCollector::ApplyNewGenerations() {
  const std::vector<Generation>& generations = state_.generations.generations();
  for (; generation_count_ < generations.size(); ++generation_count_) {
    const RangeSet& units = generations[generation_count_].record.discarded_units;
    for (auto& [field_index, released_units] : released_units_) released_units.Erase(units);
    for (const auto& [begin, end] : units.ranges()) ReconsiderUnits(begin, end);
  }
}

StoreDirective StoreCollector::HandleReport(const StoreReport& report, TimePoint now) {
  if (report.gateway.site >= job_.sites.size())
    throw Error(ErrorCode::kProtocol, "the report of a store names an unknown site");
  ApplyNewGenerations();
  for (const bool is_lost : {true, false}) {
    for (const BlobReference& reference : is_lost ? report.lost_blobs : report.unavailable_blobs) {
      const SavedBlobs* saved = FindSavedBlobs(reference.id.unit_id);
      if (handle_loss_ && saved != nullptr && std::ranges::count(saved->references, reference) > 0 &&
          !IsReleased(reference.id))
        handle_loss_(reference, is_lost);
    }
  }
  Gateway& gateway = gateways_[report.gateway];
  const bool is_in_session = gateway.session != 0 && gateway.session == report.session;
  // The gateway may have missed the directive that began the session.
  if (!is_in_session && (gateway.session == 0 || gateway.sequence != report.sequence))
    gateway = {.session = next_session_++, .sequence = report.sequence};
  gateway.report_time = now;
  gateway.is_passive = report.is_passive;
  gateway.has_more_files = report.has_more_files || !is_in_session;
  gateway.usage = report.usage;
  if (is_in_session && report.sequence > gateway.sequence) {
    gateway.sequence = report.sequence;
    gateway.received_listing_count = std::exchange(gateway.directed_listing_count, listing_count_);
    gateway.undecided_files.insert(report.added_files.begin(), report.added_files.end());
    JudgeUndecidedFiles(report.gateway.site, gateway);
    gateway.deleted_files.clear();
    for (; !gateway.garbage.empty() && gateway.garbage.front().first <= committed_position_ &&
           gateway.deleted_files.size() < kMaxDeletedFileCount;
         gateway.garbage.pop_front())
      gateway.deleted_files.push_back(gateway.garbage.front().second);
  }
  return {report.gateway, gateway.session, report.sequence, gateway.deleted_files,
          gateway.directed_listing_count > gateway.received_listing_count};
}

// Writes go to the first gateway. Others have a store of their own only if they do not share its directory.
StoreUsage StoreCollector::GetUsage(SiteIndex site) const {
  TimePoint latest_time;
  for (const auto& [id, gateway] : gateways_) {
    if (id.site == site && !gateway.is_passive) latest_time = std::max(latest_time, gateway.report_time);
  }
  std::optional<StoreUsage> total;
  for (const auto& [id, gateway] : gateways_) {
    if (id.site != site || gateway.is_passive || gateway.report_time + kMaxReportAge < latest_time) continue;
    if (!total) {
      total = gateway.usage;
      continue;
    }
    total->used_size += gateway.usage.used_size;
    total->copy_size += gateway.usage.copy_size;
    total->blob_count += gateway.usage.blob_count;
    total->fetched_size += gateway.usage.fetched_size;
  }
  const uint64_t store_size = job_.sites.at(site).store_size;
  return total.value_or(StoreUsage{.capacity = store_size == 0 ? UINT64_MAX : store_size});
}

bool StoreCollector::HasReportedSince(SiteIndex site, TimePoint time) const {
  return std::ranges::any_of(gateways_, [&](const auto& entry) {
    return entry.first.site == site && !entry.second.is_passive && entry.second.report_time >= time;
  });
}

bool StoreCollector::HasPendingDeletions(SiteIndex site) const {
  return std::ranges::any_of(gateways_, [&](const auto& entry) {
    const Gateway& gateway = entry.second;
    return entry.first.site == site && !gateway.is_passive && HasGarbage(gateway);
  });
}

bool StoreCollector::IsSettled(TimePoint live_time, TimePoint time) const {
  return std::ranges::all_of(gateways_, [&](const auto& entry) {
    const Gateway& gateway = entry.second;
    return gateway.report_time < live_time || gateway.is_passive ||
           (gateway.report_time >= time && !HasGarbage(gateway) &&
            gateway.received_listing_count == listing_count_);
  });
}

}  // namespace metacomm
