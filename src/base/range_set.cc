#include "base/range_set.h"

#include <algorithm>
#include <utility>

namespace metacomm {
namespace {

// Returns the first range that ends after `value`.
template <typename Map>
auto FindRange(Map& ranges, uint64_t value) {
  const auto range = ranges.upper_bound(value);
  return range != ranges.begin() && std::prev(range)->second > value ? std::prev(range) : range;
}

}  // namespace

RangeSet& RangeSet::operator=(RangeSet&& other) noexcept {
  ranges_ = std::exchange(other.ranges_, {});
  size_ = std::exchange(other.size_, 0);
  return *this;
}

void RangeSet::Insert(uint64_t begin, uint64_t end) {
  if (begin >= end) return;
  auto next = ranges_.upper_bound(begin);
  const bool extends_previous = next != ranges_.begin() && std::prev(next)->second >= begin;
  const auto range = extends_previous ? std::prev(next) : ranges_.emplace_hint(next, begin, begin);
  for (; next != ranges_.end() && next->first <= end; next = ranges_.erase(next)) {
    size_ -= next->second - next->first;
    end = std::max(end, next->second);
  }
  if (end > range->second) {
    size_ += end - range->second;
    range->second = end;
  }
}

void RangeSet::Insert(const RangeSet& other) {
  for (const auto& [begin, end] : other.ranges_) Insert(begin, end);
}

void RangeSet::Erase(uint64_t begin, uint64_t end) {
  if (begin >= end) return;
  auto range = FindRange(ranges_, begin);
  while (range != ranges_.end() && range->first < end) {
    const auto [range_begin, range_end] = *range;
    size_ -= std::min(range_end, end) - std::max(range_begin, begin);
    if (range_begin < begin) {
      (range++)->second = begin;
    } else {
      range = ranges_.erase(range);
    }
    if (range_end > end) {
      ranges_.emplace_hint(range, end, range_end);
      return;
    }
  }
}

void RangeSet::Erase(const RangeSet& other) {
  if (other.ranges_.size() <= ranges_.size()) {
    for (const auto& [begin, end] : other.ranges_) Erase(begin, end);
    return;
  }
  const RangeSet common = Intersect(other);
  for (const auto& [begin, end] : common.ranges_) Erase(begin, end);
}

bool RangeSet::Contains(uint64_t value) const {
  const auto range = FindRange(ranges_, value);
  return range != ranges_.end() && range->first <= value;
}

RangeSet RangeSet::Intersect(const RangeSet& other) const {
  if (other.ranges_.size() < ranges_.size()) return other.Intersect(*this);
  RangeSet result;
  for (const auto& [begin, end] : ranges_) {
    for (auto range = FindRange(other.ranges_, begin); range != other.ranges_.end() && range->first < end;
         ++range) {
      result.Insert(std::max(begin, range->first), std::min(end, range->second));
    }
  }
  return result;
}

RangeSet RangeSet::Subtract(const RangeSet& other) const {
  RangeSet result = *this;
  result.Erase(other);
  return result;
}

RangeSet RangeSet::TakeFirst(uint64_t count) {
  RangeSet result;
  for (auto range = ranges_.begin(); range != ranges_.end() && result.size_ < count; ++range) {
    result.Insert(range->first, range->first + std::min(count - result.size_, range->second - range->first));
  }
  if (!result.empty()) Erase(0, result.back() + 1);
  return result;
}

RangeSet RangeSet::TakeLast(uint64_t count) {
  RangeSet result;
  for (auto range = ranges_.rbegin(); range != ranges_.rend() && result.size_ < count; ++range) {
    result.Insert(range->second - std::min(count - result.size_, range->second - range->first),
                  range->second);
  }
  if (!result.empty()) Erase(result.front(), UINT64_MAX);
  return result;
}

void RangeSet::Write(ByteWriter& writer) const {
  writer.WriteVarint(ranges_.size());
  uint64_t previous_end = 0;
  for (const auto& [begin, end] : ranges_) {
    writer.WriteVarint(begin - previous_end);
    writer.WriteVarint(end - begin);
    previous_end = end;
  }
}

RangeSet RangeSet::Read(ByteReader& reader) {
  constexpr uint64_t kLimit = uint64_t{1} << 63;
  RangeSet result;
  uint64_t end = 0;
  for (uint64_t count = reader.ReadVarint(); count > 0; --count) {
    const uint64_t begin = end + reader.ReadVarint(kLimit - end);
    end = begin + reader.ReadVarint(kLimit - begin);
    result.Insert(begin, end);
  }
  return result;
}

}  // namespace metacomm
