#pragma once

#include <map>
#include <vector>

#include "base/byte_stream.h"

namespace metacomm {

// A set of integers below 2^63, stored as disjoint, non-adjacent ranges [begin, end). They are kept in
// sorted arrays of bounded size, because the schedulers copy and combine sets of 100,000 ranges several times
// a second (journal/lab-run.md).
class RangeSet {
 public:
  using Range = std::pair<uint64_t, uint64_t>;

  // Any change of the set invalidates it.
  class Iterator {
   public:
    const Range& operator*() const { return set_->GetChunk(chunk_index_)[index_]; }
    const Range* operator->() const { return &**this; }
    Iterator& operator++() {
      if (++index_ == set_->GetChunk(chunk_index_).size()) *this = set_->GetChunkBegin(chunk_index_ + 1);
      return *this;
    }
    bool operator==(const Iterator&) const = default;

   private:
    friend class RangeSet;
    Iterator(const RangeSet* set, size_t chunk_index, size_t index)
        : set_(set), chunk_index_(chunk_index), index_(index) {}

    const RangeSet* set_;
    size_t chunk_index_, index_;
  };

  // The ranges in ascending order.
  struct Ranges {
    const RangeSet* set;

    Iterator begin() const { return set->GetChunkBegin(0); }
    Iterator end() const { return set->GetEnd(); }
    size_t size() const { return set->range_count_; }
    // The set must not be empty.
    const Range& back() const { return set->last_chunk_.back(); }
    std::map<uint64_t, uint64_t> ToMap() const;
  };

  RangeSet() = default;
  RangeSet(uint64_t begin, uint64_t end) { Insert(begin, end); }
  RangeSet(const RangeSet&) = default;
  RangeSet& operator=(const RangeSet&) = default;
  RangeSet(RangeSet&& other) noexcept { *this = std::move(other); }
  RangeSet& operator=(RangeSet&& other) noexcept;
  static RangeSet Of(uint64_t value) { return {value, value + 1}; }

  void Insert(uint64_t begin, uint64_t end);
  void Insert(uint64_t value) { Insert(value, value + 1); }
  void Insert(const RangeSet& other);
  void Erase(uint64_t begin, uint64_t end);
  void Erase(uint64_t value) { Erase(value, value + 1); }
  void Erase(const RangeSet& other);
  bool Contains(uint64_t value) const;

  RangeSet Intersect(const RangeSet& other) const;
  RangeSet Subtract(const RangeSet& other) const;
  // Remove and return the `count` smallest or largest values, or all values if there are fewer.
  RangeSet TakeFirst(uint64_t count);
  RangeSet TakeLast(uint64_t count);

  // The set must not be empty.
  uint64_t front() const { return GetChunk(0).front().first; }
  uint64_t back() const { return last_chunk_.back().second - 1; }
  uint64_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  Ranges ranges() const { return {this}; }
  bool operator==(const RangeSet& other) const;

  // `function` must not change the set.
  template <typename Function>
  void ForEach(Function&& function) const {
    for (const auto& [begin, end] : ranges()) {
      for (uint64_t value = begin; value < end; ++value) function(value);
    }
  }

  // Encoding: range count, then for each range the gap since the previous end and the length, as varints.
  void Write(ByteWriter& writer) const;
  static RangeSet Read(ByteReader& reader);

 private:
  using Chunk = std::vector<Range>;

  const Chunk& GetChunk(size_t index) const {
    return index < earlier_chunks_.size() ? earlier_chunks_[index] : last_chunk_;
  }
  Chunk& GetChunk(size_t index) {
    return index < earlier_chunks_.size() ? earlier_chunks_[index] : last_chunk_;
  }
  Iterator GetChunkBegin(size_t index) const { return {this, index, 0}; }
  Iterator GetEnd() const { return GetChunkBegin(last_chunk_.empty() ? 0 : earlier_chunks_.size() + 1); }
  Iterator FindRange(uint64_t value) const;
  Iterator FindRangeFrom(Iterator start, uint64_t value) const;
  void AppendRange(uint64_t begin, uint64_t end);
  void InsertRange(size_t chunk_index, size_t index, Range range);
  void RemoveChunk(size_t index);
  bool IsMuchLargerThan(const RangeSet& other) const;

  // No chunk is empty unless the set is. The last is separate, so that a small set needs one allocation.
  std::vector<Chunk> earlier_chunks_;
  Chunk last_chunk_;
  size_t range_count_ = 0;
  uint64_t size_ = 0;
};

}  // namespace metacomm
