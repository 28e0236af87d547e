#pragma once

#include <array>
#include <bitset>
#include <optional>
#include <unordered_map>
#include <vector>

#include "base/range_set.h"

namespace metacomm {

// Units by their duration class. Adjacent classes differ by 9%, and class 0 means no prediction.
using DurationClasses = std::map<uint8_t, RangeSet>;

// The predicted durations of units, at about 3 bytes each, with a search for the longest.
class DurationIndex {
 public:
  static uint8_t Classify(double seconds);

  // Also makes the unit visible to SelectLongest again.
  void SetClass(uint64_t unit_id, uint8_t duration_class);
  void SetClasses(const DurationClasses& classes);
  uint8_t GetClass(uint64_t unit_id) const;
  std::optional<double> FindSeconds(uint64_t unit_id) const;
  // Returns the `count` longest of `candidates` between the two durations. Any other unit that the search
  // passes becomes invisible to later searches.
  RangeSet SelectLongest(const RangeSet& candidates, double min_seconds, double max_seconds, uint64_t count);
  // Frees the other units' entries once they are the majority.
  void Prune(const RangeSet& live_units);
  bool empty() const { return pages_.empty(); }

 private:
  static constexpr uint64_t kPageSize = 512;
  static constexpr size_t kClassCount = 256;

  struct Page {
    std::array<uint8_t, kPageSize> classes{};
    std::array<uint8_t, kPageSize> visible_classes{};  // 0 for an invisible unit.
    std::bitset<kClassCount> listing_classes;          // Those that have it in pages_by_class_.
  };

  std::unordered_map<uint64_t, Page> pages_;
  std::array<std::vector<uint64_t>, kClassCount> pages_by_class_;  // A page may lack a visible unit of it.
  uint64_t entry_count_ = 0;
};

}  // namespace metacomm
