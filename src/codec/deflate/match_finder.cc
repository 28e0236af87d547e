#include "codec/deflate/match_finder.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace metacomm {
namespace {

constexpr uint32_t kHashMultiplier = 0x1e35a7bd;
constexpr size_t kMaxZlibDistance = kMaxMatchDistance - kMaxMatchLength - kMinMatchLength - 1;
// Beyond this mean number of candidates per byte, searches become short.
constexpr size_t kMaxStepsPerByte = 96;
constexpr size_t kShortChainLength = 4;

uint32_t LoadThreeBytes(const uint8_t* source) { return source[0] | source[1] << 8 | source[2] << 16; }

}  // namespace

MatchFinder::MatchFinder(ByteView content, SearchParameters parameters)
    : content_(content),
      parameters_(parameters),
      hashed_size_(parameters.family == SearchParameters::kLibdeflate ? 4 : 3),
      remaining_step_count_(kMaxStepsPerByte * content.size()),
      heads_(hashed_size_ == 4 ? 1 << 16 : 1 << 15),
      short_heads_(hashed_size_ == 4 ? 1 << 15 : 0),
      links_(std::min<size_t>(content.size(), kMaxMatchDistance)) {}

inline uint32_t MatchFinder::ComputeHash(size_t offset) const {
  const uint8_t* const bytes = &content_[offset];
  if (hashed_size_ == 3) return (bytes[0] << 10 ^ bytes[1] << 5 ^ bytes[2]) & 0x7fff;
  return (LoadThreeBytes(bytes) | uint32_t{bytes[3]} << 24) * kHashMultiplier >> 16;
}

inline uint32_t MatchFinder::ComputeShortHash(size_t offset) const {
  return LoadThreeBytes(&content_[offset]) * kHashMultiplier >> 17;
}

inline void MatchFinder::IndexPrefix(size_t end) {
  // zlib never refers to the first byte.
  for (size_t offset = std::max<size_t>(indexed_size_, hashed_size_ == 3);
       offset < end && offset + hashed_size_ <= content_.size(); ++offset) {
    links_[offset % kMaxMatchDistance] = std::exchange(heads_[ComputeHash(offset)], offset + 1);
    if (hashed_size_ == 4) short_heads_[ComputeShortHash(offset)] = offset + 1;
  }
  indexed_size_ = std::max(indexed_size_, end);
}

inline uint32_t MatchFinder::MeasureMatch(size_t offset, size_t candidate, uint32_t max_length) const {
  const uint8_t* const left = &content_[offset];
  const uint8_t* const right = &content_[candidate];
  uint32_t length = 0;
  while (length + 8 <= max_length && std::memcmp(left + length, right + length, 8) == 0) length += 8;
  while (length < max_length && left[length] == right[length]) ++length;
  return length;
}

template <typename Function>
void MatchFinder::VisitCandidates(size_t offset, size_t max_count, const Function& function) {
  if (offset + hashed_size_ > content_.size()) return;
  IndexPrefix(offset);
  const size_t max_distance = hashed_size_ == 3 ? kMaxZlibDistance : kMaxMatchDistance - 1;
  const size_t lowest = offset - std::min(offset, max_distance);
  max_count = std::min(max_count, std::max(remaining_step_count_, kShortChainLength));
  size_t count = 0;
  for (size_t entry = heads_[ComputeHash(offset)]; entry > lowest && count < max_count;
       entry = links_[(entry - 1) % kMaxMatchDistance]) {
    ++count;
    // A search at the next byte may have indexed `offset` itself.
    if (entry <= offset && !function(entry - 1)) break;
  }
  remaining_step_count_ -= std::min(remaining_step_count_, count);
}

DeflateMatch MatchFinder::FindMatch(size_t offset, uint32_t previous_length) {
  const bool is_zlib = hashed_size_ == 3;
  const auto max_length = static_cast<uint32_t>(std::min<size_t>(content_.size() - offset, kMaxMatchLength));
  const uint32_t nice_length = std::min<uint32_t>(parameters_.nice_length, max_length);
  // libdeflate also considers a nearer match of the same length.
  uint32_t best_length = previous_length == 0 ? kMinMatchLength - 1 : previous_length - !is_zlib;
  size_t chain_length = parameters_.chain_length;
  if (previous_length != 0 && previous_length >= parameters_.good_length) chain_length /= is_zlib ? 4 : 2;
  DeflateMatch best{.offset = static_cast<uint32_t>(offset)};
  if (best_length >= max_length || offset + hashed_size_ > content_.size()) return best;
  const auto try_candidate = [&](size_t candidate, uint32_t length_limit) {
    if (content_[candidate + best_length] != content_[offset + best_length]) return true;
    const uint32_t length = MeasureMatch(offset, candidate, length_limit);
    if (length <= best_length) return true;
    best.length = best_length = length;
    best.distance = static_cast<uint16_t>(offset - candidate);
    return length < nice_length;
  };
  if (!is_zlib) {
    IndexPrefix(offset);
    const size_t entry = short_heads_[ComputeShortHash(offset)];
    if (entry != 0 && entry <= offset && offset - entry + 1 < kMaxMatchDistance)
      try_candidate(entry - 1, kMinMatchLength);
  }
  VisitCandidates(offset, chain_length,
                  [&](size_t candidate) { return try_candidate(candidate, max_length); });
  return best;
}

void MatchFinder::AcceptMatch(DeflateMatch match) {
  if (parameters_.family != SearchParameters::kZlibFast || match.length <= parameters_.lazy_length) return;
  IndexPrefix(match.offset + 1);
  indexed_size_ = match.offset + match.length;
}

size_t MatchFinder::FindDistanceIndex(DeflateMatch match) {
  const size_t old_step_count = remaining_step_count_;
  size_t index = 0, distance = 0;
  VisitCandidates(match.offset, kMaxDistanceIndex, [&](size_t candidate) {
    index += MeasureMatch(match.offset, candidate, match.length) == match.length;
    distance = match.offset - candidate;
    return distance < match.distance;
  });
  remaining_step_count_ = old_step_count;
  return distance == match.distance ? index : 0;
}

uint16_t MatchFinder::GetDistance(DeflateMatch match, size_t index) {
  size_t distance = 1;
  VisitCandidates(match.offset, kMaxDistanceIndex, [&](size_t candidate) {
    index -= MeasureMatch(match.offset, candidate, match.length) == match.length;
    if (index == 0) distance = match.offset - candidate;
    return index != 0;
  });
  return static_cast<uint16_t>(distance);
}

}  // namespace metacomm
