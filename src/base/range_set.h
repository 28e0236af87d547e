#pragma once

#include <initializer_list>
#include <map>

#include "base/byte_stream.h"

namespace metacomm {

// A set of integers below 2^63, stored as disjoint, non-adjacent ranges [begin, end).
class RangeSet {
 public:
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
  uint64_t front() const { return ranges_.begin()->first; }
  uint64_t back() const { return ranges_.rbegin()->second - 1; }
  uint64_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  // Maps each range's begin to its end.
  const std::map<uint64_t, uint64_t>& ranges() const { return ranges_; }
  bool operator==(const RangeSet&) const = default;

  template <typename Function>
  void ForEach(Function&& function) const {
    for (const auto& [begin, end] : ranges_) {
      for (uint64_t value = begin; value < end; ++value) function(value);
    }
  }

  // Encoding: range count, then for each range the gap since the previous end and the length, as varints.
  void Write(ByteWriter& writer) const;
  static RangeSet Read(ByteReader& reader);

 private:
  std::map<uint64_t, uint64_t> ranges_;
  uint64_t size_ = 0;
};

}  // namespace metacomm
