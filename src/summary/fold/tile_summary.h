// The aggregate of some members for consecutive cells. After Normalize, it depends only on the set of
// members, and not on the order or grouping in which they were added.
#pragma once

#include "summary/fold/largest_values.h"
#include "summary/fold/moments.h"
#include "summary/fold/value_histograms.h"
#include "summary/summary_maps.h"

namespace metacomm {

// What differs between members, apart from their values.
struct MemberParameters {
  double weight = 1;
  std::vector<double> thresholds;  // These two are rounded as the member's values are.
  double replacement = 0;
};

class TileSummary {
 public:
  // `definition` must outlive this object. `width` is a multiple of kLaneCount.
  TileSummary(const SummaryDefinition& definition, size_t width);

  // `values` has one for each cell, and is overwritten. It has NaN for a missing value, and from `own_count`
  // on, where the member's array has ended.
  void AddMember(std::span<double> values, size_t own_count, const MemberParameters& member);
  // `other` is normalized.
  void Merge(const TileSummary& other, CellMapping mapping);
  // The const methods need this.
  void Normalize();

  // Returns the first cell that is missing in only some members, unless missing_as allows that.
  std::optional<size_t> FindRefusedCell() const;
  // Stores the variables of the first `cell_count` cells, which are the elements from `first_element` on.
  void StoreVariables(uint64_t first_element, size_t cell_count, SummaryMaps& maps) const;

  // The encoding is compressed, has a checksum, and is the same on every ABI.
  Bytes Encode() const;
  // Throws kCorruption.
  static TileSummary Decode(const SummaryDefinition& definition, size_t width, ByteView encoded);

 private:
  void StoreOrderStatistics(uint64_t first_element, size_t cell_count, SummaryMaps& maps) const;

  const SummaryDefinition& definition_;
  // A plane that the definition does not need is empty.
  Plane counts_, missing_counts_, minima_, maxima_;
  std::vector<Plane> exceedance_counts_;
  Moments moments_;
  LargestValues largest_;
  ValueHistograms histograms_;
};

}  // namespace metacomm
