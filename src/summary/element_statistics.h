// Statistics of each element of an array over the members of an ensemble (docs/results.md). They are exact,
// and the memory that they take does not grow with the number of members.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <vector>

namespace metacomm {

struct StatisticsOptions {
  std::vector<double> probabilities;  // Of the quantiles, from 0 to 1.
  std::vector<double> thresholds;
  // Quantiles of more values than fit in the memory limit take a transposed copy in this directory.
  std::string temporary_directory;
  size_t memory_limit = size_t{384} << 20;  // Of the buffers, apart from the statistics themselves.
  unsigned thread_count = 1;
  std::vector<double> return_periods;  // Only with weights, which are rates in the inverse unit.
};

// NaN is not counted. An element without values has the count 0, and NaN for the other statistics. Weights
// change neither the counts nor the extremes.
struct ElementStatistics {
  std::vector<uint64_t> count;
  std::vector<double> mean, standard_deviation, minimum, maximum;
  // By probability, threshold or return period, and then by element.
  // Interpolated linearly between the two nearest ranks. With weights, the least value whose cumulative
  // weight reaches that share.
  std::vector<double> quantiles;
  std::vector<uint64_t> exceedance_counts;  // Of the values above the threshold, rounded to their type.
  std::vector<double> exceedance_weights;   // The sum of their weights; empty without weights.
  std::vector<double> exceedance;           // Their share of the element's count, or of its weight.
  std::vector<double> return_levels;  // The least value above which the weights sum to at most 1 / period.
};

template <typename Real>
struct MemberSource {
  uint64_t member_count = 0, element_count = 0;
  uint64_t read_size = 0;  // The memory that reading one member takes.
  // Stores the elements of consecutive members in `rows`. Called on several threads at once.
  std::function<void(uint64_t first_member, uint64_t member_count, Real* rows)> read_members;
  std::span<const double> weights;  // None, or a finite one of at least 0 for each member.
};

// Real is float or double.
template <typename Real>
ElementStatistics ComputeElementStatistics(const MemberSource<Real>& source,
                                           const StatisticsOptions& options);

}  // namespace metacomm
