#include "result_log/storage/input_ledger.h"

#include <algorithm>

#include "base/checksum.h"

namespace metacomm {
namespace {

// A merged entry has at most this fraction of the units before it, which bounds the time to check one.
constexpr uint64_t kMergeDivisor = 1024;

}  // namespace

uint64_t HashInput(uint64_t unit_id, ByteView input) {
  // XXH3 combines a seed linearly with a short input, so the unit id is mixed first.
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  return ComputeChecksum(input, unit_id * kGoldenRatio);
}

void InputLedger::AddHash(InputHash hash, const std::vector<uint64_t>& round_ends) {
  if (hash.begin >= hash.end || hash.end > INT64_MAX ||
      SelectUnrecorded(hash.begin, hash.end).size() < hash.end - hash.begin) {
    return;
  }
  if (const auto previous = hashes_.find(hash.begin);
      previous != hashes_.end() && hash.end - previous->second.begin <= hash.begin / kMergeDivisor &&
      !std::ranges::binary_search(round_ends, hash.begin)) {
    hash = {previous->second.begin, hash.end, previous->second.sum + hash.sum};
    hashes_.erase(previous);
  }
  hashes_[hash.end] = hash;
}

void InputLedger::ForgetUnits(const RangeSet& units) {
  for (const auto& [begin, end] : units.ranges()) {
    for (auto entry = hashes_.upper_bound(begin); entry != hashes_.end() && entry->second.begin < end;)
      entry = hashes_.erase(entry);
  }
}

RangeSet InputLedger::SelectUnrecorded(uint64_t begin, uint64_t end) const {
  RangeSet units(begin, end);
  for (auto entry = hashes_.upper_bound(begin); entry != hashes_.end() && entry->second.begin < end; ++entry)
    units.Erase(entry->second.begin, entry->second.end);
  return units;
}

std::vector<InputHash> InputLedger::ListHashes(uint64_t begin, uint64_t end) const {
  std::vector<InputHash> hashes;
  for (auto entry = hashes_.upper_bound(begin); entry != hashes_.end() && entry->second.begin < end;
       ++entry) {
    if (entry->second.begin >= begin) hashes.push_back(entry->second);
  }
  return hashes;
}

}  // namespace metacomm
