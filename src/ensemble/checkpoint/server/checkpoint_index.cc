#include "ensemble/checkpoint/server/checkpoint_index.h"

namespace metacomm {
namespace {

constexpr uint64_t kBlockSize = 4096;
// A unit whose checkpoint has been neither replaced nor asked for this long has probably ended elsewhere.
constexpr Duration kAbandonmentAge = 1h;

}  // namespace

uint64_t CheckpointIndex::GetFileSize(const CheckpointHeader& header) { return header.size + kBlockSize; }

const CheckpointIndex::Entry* CheckpointIndex::FindEntry(const CheckpointKey& key, TimePoint now) {
  const auto entry = entries_.find(key.unit_id);
  if (entry == entries_.end() || !key.Accepts(entry->second.header.key)) return nullptr;
  entry->second.use_time = now;
  return &entry->second;
}

bool CheckpointIndex::IsSuperseded(const CheckpointHeader& header) const {
  const auto entry = entries_.find(header.key.unit_id);
  if (entry == entries_.end()) return false;
  const CheckpointHeader& stored = entry->second.header;
  return stored.key == header.key ? stored.progress > header.progress : header.key.Accepts(stored.key);
}

CheckpointReply CheckpointIndex::ReserveSpace(const CheckpointHeader& header, uint64_t size_limit,
                                              TimePoint now) {
  if (IsSuperseded(header)) return CheckpointReply::kObsolete;
  if (header.size > size_limit) return CheckpointReply::kNoSpace;
  // A unit's first checkpoint leaves space for a replacement, which is written before the old one is removed.
  const bool is_first = !entries_.contains(header.key.unit_id);
  const uint64_t needed_size = GetFileSize(header) * (is_first ? 2 : 1);
  if (stored_size_ + needed_size > size_limit) RemoveAbandonedEntries(now);
  if (is_first) is_full_ = stored_size_ + needed_size > size_limit;
  if (stored_size_ + needed_size > size_limit) return CheckpointReply::kNoSpace;
  if (stored_size_ + reserved_size_ + needed_size > size_limit) return CheckpointReply::kBusy;
  reserved_size_ += GetFileSize(header);
  return CheckpointReply::kAccepted;
}

void CheckpointIndex::AddEntry(const Entry& entry) {
  if (IsSuperseded(entry.header)) return obsolete_files_.push_back(entry.file_id);
  RemoveUnits(RangeSet::Of(entry.header.key.unit_id));
  entries_[entry.header.key.unit_id] = entry;
  stored_size_ += GetFileSize(entry.header);
}

CheckpointIndex::Iterator CheckpointIndex::RemoveEntry(Iterator entry) {
  stored_size_ -= GetFileSize(entry->second.header);
  obsolete_files_.push_back(entry->second.file_id);
  return entries_.erase(entry);
}

void CheckpointIndex::RemoveUnits(const RangeSet& units) {
  for (const auto& [begin, end] : units.ranges()) {
    for (auto entry = entries_.lower_bound(begin); entry != entries_.end() && entry->first < end;)
      entry = RemoveEntry(entry);
  }
}

std::vector<CheckpointHeader> CheckpointIndex::ListHeaders() const {
  std::vector<CheckpointHeader> headers;
  headers.reserve(entries_.size());
  for (const auto& [unit_id, entry] : entries_) headers.push_back(entry.header);
  return headers;
}

// Such entries are kept while there is space: their site may be waiting in a batch queue.
void CheckpointIndex::RemoveAbandonedEntries(TimePoint now) {
  if (now < next_search_time_) return;
  next_search_time_ = now + 1s;
  for (auto entry = entries_.begin(); entry != entries_.end();)
    entry = now - entry->second.use_time > kAbandonmentAge ? RemoveEntry(entry) : std::next(entry);
}

}  // namespace metacomm
