#include "result_log/storage/log_index.h"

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

void LogIndex::SortEntries() {
  std::sort(results_.begin(), results_.end());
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
