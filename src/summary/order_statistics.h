// Exact quantiles and return levels of members that are at the master (journal/ensemble-summaries.md). The
// memory does not grow with the number of members.
#pragma once

#include "summary/rank_selection.h"
#include "summary/summary_maps.h"
#include "summary/temporary_file.h"

namespace metacomm {

struct SummaryResources {
  // For large maps and partials, and for a transposed copy of the values that exceed the memory limit.
  std::string temporary_directory;
  size_t memory_limit = size_t{384} << 20;  // Of the buffers.
  unsigned thread_count = 1;
};

// Transposes each block of members, so that an element's values are contiguous. The elements are divided into
// parts, each of which one thread handles at a time. Real is float or double.
template <typename Real>
class OrderStatisticsBuilder {
 public:
  // `weights` has one for each member, if the definition has weights. `maps` has at least one element. The
  // arguments must outlive this object.
  OrderStatisticsBuilder(const SummaryDefinition& definition, uint64_t member_count, uint64_t block_capacity,
                         std::span<const double> weights, const SummaryResources& resources,
                         SummaryMaps& maps);

  // `rows` has the elements of the next block_capacity members, or of the remaining ones. NaN is left out.
  void AddBlock(const Real* rows, uint64_t row_count);
  void Finish();

 private:
  using Selector = RankSelector<Real>;

  uint64_t GetPartEnd(uint64_t part) const { return std::min((part + 1) * part_size_, element_count_); }
  void TransposePart(uint64_t part, const Real* rows, uint64_t row_count);
  void SelectFromFile(uint64_t part);
  // `scan` passes the values in the order of the members.
  void SelectValues(uint64_t element, const typename Selector::Scan& scan);
  void SelectWeightedValues(uint64_t element, const typename Selector::Scan& scan);

  const SummaryDefinition& definition_;
  const std::span<const double> weights_;
  SummaryMaps& maps_;
  const unsigned thread_count_;
  const uint64_t member_count_, element_count_;
  const uint64_t block_capacity_;   // Members.
  const uint64_t thread_capacity_;  // Values in each of a thread's buffers.
  const uint64_t part_size_, part_count_;
  std::vector<TemporaryFile> files_;  // One for each part, unless one block has all members.
};

}  // namespace metacomm
