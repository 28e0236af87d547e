#pragma once

#include <deque>
#include <optional>
#include <unordered_map>

#include "base/range_set.h"
#include "ensemble/master/prediction/input_features.h"

namespace metacomm {

// The features of many units, at about one byte each (journal/master-memory.md). The latest pages of units
// are exact. In the others, a feature is rounded to one of 255 steps between the page's extremes: equal
// ratios if those are positive, and otherwise equal differences.
class FeatureTable {
 public:
  // All units get as many features as the first one that has any.
  void SetFeatures(uint64_t unit_id, const Features& features);
  // For a unit that was never set, the result is empty or has only NaN.
  Features GetFeatures(uint64_t unit_id) const;
  // Frees the pages that have none of `live_units`.
  void Prune(const RangeSet& live_units);
  // In bytes, once all pages are rounded.
  uint64_t GetSize() const { return pages_.size() * feature_count_ * (kPageSize + sizeof(Scale)); }

 private:
  static constexpr uint64_t kPageSize = 256;

  struct Scale {
    // Returns nothing for a value outside the scale.
    std::optional<uint8_t> EncodeValue(float value) const;
    float DecodeValue(uint8_t code) const;

    float min_value = 0, step = 0;
  };
  // It has either `values`, or `scales` and `codes`.
  struct Page {
    Features values;
    std::vector<Scale> scales;
    std::vector<uint8_t> codes;
  };

  void RoundPage(Page& page) const;
  void ExpandPage(uint64_t page_id);

  size_t feature_count_ = 0;
  std::unordered_map<uint64_t, Page> pages_;
  std::deque<uint64_t> exact_page_ids_;  // Oldest first.
};

}  // namespace metacomm
