#include "result_log/state/input_ledger.h"

#include <algorithm>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace metacomm {
namespace {

// A merged entry has at most this fraction of the units before it, which bounds the time to check one.
constexpr uint64_t kMergeDivisor = 1024;
// XXH3 combines a seed linearly with a short input, so the unit id is multiplied by this first.
constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;

// A constant `input_size` reduces the hash to a few instructions, for 30 million units a second.
[[gnu::flatten]] uint64_t SumHashes(uint64_t first_unit, uint64_t unit_count, const uint8_t* inputs,
                                    auto input_size) {
  uint64_t sum = 0;
  for (uint64_t index = 0; index < unit_count; ++index)
    sum += XXH3_64bits_withSeed(inputs + index * input_size, input_size, (first_unit + index) * kGoldenRatio);
  return sum;
}

}  // namespace

uint64_t HashInput(uint64_t unit_id, ByteView input) {
  return SumHashes(unit_id, 1, input.data(), input.size());
}

uint64_t HashUniformInputs(uint64_t first_unit, uint64_t unit_count, ByteView inputs) {
  const size_t input_size = inputs.size() / unit_count;
  if (input_size == 8)
    return SumHashes(first_unit, unit_count, inputs.data(), std::integral_constant<size_t, 8>());
  return SumHashes(first_unit, unit_count, inputs.data(), input_size);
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
