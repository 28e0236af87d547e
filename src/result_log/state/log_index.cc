#include "result_log/state/log_index.h"

#include <algorithm>
#include <utility>

namespace metacomm {
namespace {

constexpr size_t kBlockSize = size_t{1} << 20;

}  // namespace

void IndexBuilder::AddEntry(IndexEntryKind kind, uint64_t unit_id, uint64_t position) {
  writer_.WriteVarint(unit_id);
  writer_.WriteVarint(position << 1 | static_cast<uint64_t>(kind));
  if (writer_.bytes().size() >= kBlockSize) blocks_.push_back(std::exchange(writer_.bytes(), {}));
}

std::vector<Bytes> IndexBuilder::TakeBlocks() {
  if (!writer_.bytes().empty()) blocks_.push_back(std::exchange(writer_.bytes(), {}));
  return std::exchange(blocks_, {});
}

void LogIndex::AddBlock(ByteView block) {
  for (ByteReader reader(block); !reader.remaining().empty();) {
    const uint64_t unit_id = reader.ReadVarint(INT64_MAX);
    const uint64_t tagged_position = reader.ReadVarint();
    ((tagged_position & 1) != 0 ? failures_ : results_).push_back({unit_id, tagged_position >> 1});
  }
}

void LogIndex::SortEntries(const GenerationHistory& history) {
  // The entries before sorted_count are sorted, and precede the current generation.
  ptrdiff_t sorted_count = 0;
  const auto sort_before = [&](uint64_t position) {
    const auto middle = results_.begin() + sorted_count;
    const auto end =
        std::partition(middle, results_.end(), [&](const Entry& entry) { return entry.position < position; });
    std::sort(middle, end);
    std::inplace_merge(results_.begin(), middle, end);
    return end;
  };
  for (const Generation& generation : history.generations()) {
    if (generation.record.discarded_units.empty()) continue;
    const auto end = sort_before(generation.position);
    std::vector<Entry> split_entries;
    generation.split_units.ForEach([&](uint64_t unit_id) {
      const auto next = std::upper_bound(results_.begin(), end, Entry{unit_id, UINT64_MAX});
      if (next != results_.begin() && std::prev(next)->unit_id != unit_id)
        split_entries.push_back({unit_id, std::prev(next)->position});
    });
    const auto kept_end = std::remove_if(results_.begin(), end, [&](const Entry& entry) {
      return generation.record.discarded_units.Contains(entry.unit_id);
    });
    sorted_count = kept_end - results_.begin();
    results_.erase(kept_end, end);
    results_.insert(results_.end(), split_entries.begin(), split_entries.end());
  }
  sort_before(UINT64_MAX);
  std::sort(failures_.begin(), failures_.end());
}

std::pair<LogIndex::Entries::const_iterator, LogIndex::Entries::const_iterator> LogIndex::FindResult(
    uint64_t unit_id) const {
  const auto end = std::upper_bound(results_.begin(), results_.end(), Entry{unit_id, UINT64_MAX});
  auto begin = end;
  while (begin != results_.begin() && std::prev(begin)->unit_id == std::prev(end)->unit_id) --begin;
  return {begin, end};
}

uint64_t LogIndex::FindFailure(uint64_t unit_id) const {
  const auto end = std::upper_bound(failures_.begin(), failures_.end(), Entry{unit_id, UINT64_MAX});
  return end != failures_.begin() && std::prev(end)->unit_id == unit_id ? std::prev(end)->position
                                                                        : UINT64_MAX;
}

}  // namespace metacomm
