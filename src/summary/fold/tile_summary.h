// The aggregate of some members for consecutive cells. After Normalize, it depends only on the set of
// members, and not on the order or grouping in which they were added.
#pragma once

#include "summary/fold/largest_values.h"
#include "summary/fold/moments.h"
#include "summary/fold/value_histograms.h"
#include "summary/summary_maps.h"

namespace metacomm {

class TileSummary {
 public:
  // `definition` must outlive this object. `width` is a multiple of kCellGranularity.
  TileSummary(const SummaryDefinition& definition, size_t width);

  // Replaces the block's missing values as the definition says. Adding it again then has the same effect.
  void AddMembers(MemberBlock& block);
  // `other` is normalized.
  void Merge(const TileSummary& other, CellMapping mapping);
  // The const methods need this.
  void Normalize();
  // Removes the values that change no rank and no return level once the members of `floor` are added. Both
  // are normalized, and have the same width.
  void RemoveLowValues(const TileSummary& floor);

  // Returns the first cell that is missing in only some members, unless missing_as allows that.
  std::optional<size_t> FindRefusedCell() const;
  // Stores the variables of the first `cell_count` cells, which are the elements from `first_element` on.
  void StoreVariables(uint64_t first_element, size_t cell_count, SummaryMaps& maps) const;

  // The encoding is compressed, has a checksum, and is the same on every ABI.
  Bytes Encode() const;
  // Throws kProtocol.
  static TileSummary Decode(const SummaryDefinition& definition, size_t width, ByteView encoded);

 private:
  MagnitudeSurvey AddCountsAndExtremes(MemberBlock& block);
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
