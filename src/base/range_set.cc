#include "base/range_set.h"

#include <algorithm>
#include <utility>

namespace metacomm {
namespace {

constexpr size_t kMaxChunkSize = 256;
// One search takes about as long as stepping over this many ranges.
constexpr size_t kStepsPerSearch = 8;

}  // namespace

std::map<uint64_t, uint64_t> RangeSet::Ranges::ToMap() const {
  std::map<uint64_t, uint64_t> ends;
  for (const Range& range : *this) ends.insert(range);
  return ends;
}

RangeSet& RangeSet::operator=(RangeSet&& other) noexcept {
  earlier_chunks_ = std::exchange(other.earlier_chunks_, {});
  last_chunk_ = std::exchange(other.last_chunk_, {});
  range_count_ = std::exchange(other.range_count_, 0);
  size_ = std::exchange(other.size_, 0);
  return *this;
}

bool RangeSet::operator==(const RangeSet& other) const {
  if (range_count_ != other.range_count_) return false;
  Iterator other_range = other.ranges().begin();
  for (const Range& range : ranges()) {
    if (range != *other_range) return false;
    ++other_range;
  }
  return true;
}

// Returns the first range that ends after `value`.
RangeSet::Iterator RangeSet::FindRange(uint64_t value) const {
  if (empty() || back() < value) return GetEnd();
  const size_t chunk_index =
      std::ranges::upper_bound(earlier_chunks_, value, {},
                               [](const Chunk& chunk) { return chunk.back().second; }) -
      earlier_chunks_.begin();
  const Chunk& chunk = GetChunk(chunk_index);
  const size_t index = std::ranges::upper_bound(chunk, value, {}, &Range::second) - chunk.begin();
  return {this, chunk_index, index};
}

// The same, if that range is not before `start`, and probably near it.
RangeSet::Iterator RangeSet::FindRangeFrom(Iterator start, uint64_t value) const {
  for (size_t step_count = 0; start != GetEnd() && start->second <= value; ++start) {
    if (++step_count == kStepsPerSearch) return FindRange(value);
  }
  return start;
}

// The last range must not begin after `begin`.
void RangeSet::AppendRange(uint64_t begin, uint64_t end) {
  if (!empty() && begin <= last_chunk_.back().second) {
    const uint64_t previous_end = last_chunk_.back().second;
    last_chunk_.back().second = std::max(previous_end, end);
    size_ += last_chunk_.back().second - previous_end;
    return;
  }
  if (last_chunk_.size() == kMaxChunkSize) earlier_chunks_.push_back(std::exchange(last_chunk_, {}));
  last_chunk_.emplace_back(begin, end);
  ++range_count_;
  size_ += end - begin;
}

// `range` must touch no other.
void RangeSet::InsertRange(size_t chunk_index, size_t index, Range range) {
  Chunk& chunk = GetChunk(chunk_index);
  chunk.insert(chunk.begin() + index, range);
  ++range_count_;
  size_ += range.second - range.first;
  if (chunk.size() <= kMaxChunkSize) return;
  const auto middle = chunk.begin() + kMaxChunkSize / 2;
  Chunk first_half(chunk.begin(), middle);
  chunk = Chunk(middle, chunk.end());
  earlier_chunks_.insert(earlier_chunks_.begin() + chunk_index, std::move(first_half));
}

void RangeSet::RemoveChunk(size_t index) {
  if (earlier_chunks_.empty()) return;
  if (index == earlier_chunks_.size()) last_chunk_ = std::move(earlier_chunks_[--index]);
  earlier_chunks_.erase(earlier_chunks_.begin() + index);
}

bool RangeSet::IsMuchLargerThan(const RangeSet& other) const {
  return this != &other && other.range_count_ <= 1 + range_count_ / kStepsPerSearch;
}

void RangeSet::Insert(uint64_t begin, uint64_t end) {
  if (begin >= end) return;
  if (empty() || begin >= last_chunk_.back().first) return AppendRange(begin, end);
  const Iterator first = FindRange(begin == 0 ? 0 : begin - 1);
  if (first->first > end) return InsertRange(first.chunk_index_, first.index_, {begin, end});
  // The first range that it touches absorbs the others.
  if (const Iterator last = FindRangeFrom(first, end); last != GetEnd() && last->first <= end)
    end = last->second;
  Erase(first->second, end);
  Range& range = GetChunk(first.chunk_index_)[first.index_];
  size_ -= range.second - range.first;
  range = {std::min(range.first, begin), end};
  size_ += range.second - range.first;
}

void RangeSet::Insert(const RangeSet& other) {
  if (IsMuchLargerThan(other)) {
    for (const auto& [begin, end] : other.ranges()) Insert(begin, end);
    return;
  }
  RangeSet result;
  Iterator range = ranges().begin();
  for (const auto& [begin, end] : other.ranges()) {
    for (; range != GetEnd() && range->first < begin; ++range)
      result.AppendRange(range->first, range->second);
    result.AppendRange(begin, end);
  }
  for (; range != GetEnd(); ++range) result.AppendRange(range->first, range->second);
  *this = std::move(result);
}

void RangeSet::Erase(uint64_t begin, uint64_t end) {
  while (begin < end) {
    const Iterator position = FindRange(begin);
    if (position == GetEnd() || position->first >= end) return;
    Chunk& chunk = GetChunk(position.chunk_index_);
    auto first = chunk.begin() + position.index_;
    if (first->first < begin) {
      const uint64_t range_end = std::exchange(first->second, begin);
      size_ -= range_end - begin;
      if (range_end > end) return InsertRange(position.chunk_index_, position.index_ + 1, {end, range_end});
      ++first;
    }
    auto last = first;
    for (; last != chunk.end() && last->second <= end; ++last) size_ -= last->second - last->first;
    if (last != chunk.end()) {
      if (last->first < end) size_ -= end - std::exchange(last->first, end);
      begin = end;
    }
    range_count_ -= last - first;
    chunk.erase(first, last);
    if (chunk.empty()) RemoveChunk(position.chunk_index_);
  }
}

void RangeSet::Erase(const RangeSet& other) {
  if (IsMuchLargerThan(other)) {
    for (const auto& [begin, end] : other.ranges()) Erase(begin, end);
  } else {
    *this = Subtract(other);
  }
}

bool RangeSet::Contains(uint64_t value) const {
  const Iterator range = FindRange(value);
  return range != GetEnd() && range->first <= value;
}

RangeSet RangeSet::Intersect(const RangeSet& other) const {
  if (other.range_count_ < range_count_) return other.Intersect(*this);
  RangeSet result;
  Iterator start = other.ranges().begin();
  for (const auto& [begin, end] : ranges()) {
    start = other.FindRangeFrom(start, begin);
    for (Iterator range = start; range != other.GetEnd() && range->first < end; ++range)
      result.AppendRange(std::max(begin, range->first), std::min(end, range->second));
  }
  return result;
}

RangeSet RangeSet::Subtract(const RangeSet& other) const {
  if (other.empty()) return *this;
  RangeSet result;
  Iterator hole = other.ranges().begin();
  for (auto [begin, end] : ranges()) {
    while (begin < end) {
      hole = other.FindRangeFrom(hole, begin);
      const auto [hole_begin, hole_end] = hole != other.GetEnd() ? *hole : Range(end, end);
      if (begin < hole_begin) result.AppendRange(begin, std::min(end, hole_begin));
      begin = hole_end;
    }
  }
  return result;
}

RangeSet RangeSet::TakeFirst(uint64_t count) {
  RangeSet result;
  for (Iterator range = ranges().begin(); range != GetEnd() && result.size_ < count; ++range) {
    result.AppendRange(range->first,
                       range->first + std::min(count - result.size_, range->second - range->first));
  }
  if (!result.empty()) Erase(0, result.back() + 1);
  return result;
}

RangeSet RangeSet::TakeLast(uint64_t count) {
  uint64_t begin = UINT64_MAX;
  for (size_t index = earlier_chunks_.size() + 1; index-- > 0 && count > 0;) {
    const Chunk& chunk = GetChunk(index);
    for (auto range = chunk.rbegin(); range != chunk.rend() && count > 0; ++range) {
      begin = range->second - std::min(count, range->second - range->first);
      count -= range->second - begin;
    }
  }
  RangeSet result = Intersect({begin, UINT64_MAX});
  Erase(begin, UINT64_MAX);
  return result;
}

void RangeSet::Write(ByteWriter& writer) const {
  writer.WriteVarint(range_count_);
  uint64_t previous_end = 0;
  for (const auto& [begin, end] : ranges()) {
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
