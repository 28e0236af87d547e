// Summarizes members that can be read only whole and in order, as those in the log: it folds one block of
// them after another. Their quantiles and return levels are exact.
#pragma once

#include <functional>

#include "summary/order_statistics.h"

namespace metacomm {

template <typename Real>
struct MemberSource {
  uint64_t member_count = 0, element_count = 0;
  uint64_t read_size = 0;  // The memory that reading one member takes.
  // Stores the elements of consecutive members in `rows`, with NaN for a missing one and after the end of a
  // shorter array, and their own numbers of elements in `lengths`. Called on several threads at once.
  std::function<void(uint64_t first_member, uint64_t member_count, Real* rows, uint64_t* lengths)>
      read_members;
  std::span<const double> weights;  // One for each member, if the definition has weights.
  double precision = 0;             // Of the field.
  // Optional. Whether a member's values were floats before they were read as doubles.
  std::function<bool(uint64_t member_index)> has_floats;
};

// Real is float or double. Throws RefusedElement.
template <typename Real>
SummaryMaps ComputeElementStatistics(const MemberSource<Real>& source, const SummaryDefinition& definition,
                                     const SummaryResources& resources);

}  // namespace metacomm
