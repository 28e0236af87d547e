// Order statistics of values with weights.
#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

#include "summary/summary_maps.h"

namespace metacomm {

struct WeightedValue {
  double value = 0, weight = 0;
  auto operator<=>(const WeightedValue&) const = default;
};

// Interpolates linearly, as NumPy does by default. get_value(rank) returns the value that `rank` others of
// the `count` precede.
template <typename GetValue>
double InterpolateQuantile(double probability, uint64_t count, const GetValue& get_value) {
  if (count == 0) return NAN;
  const double position = probability * static_cast<double>(count - 1);
  const double lower = get_value(static_cast<uint64_t>(position));
  const double upper = get_value(static_cast<uint64_t>(std::ceil(position)));
  return lower == upper ? lower : std::lerp(lower, upper, position - std::floor(position));
}

// NaN, and a value with the weight 0, are left out. Without any value, each statistic is NaN.
class WeightedDistribution {
 public:
  explicit WeightedDistribution(std::vector<WeightedValue> values);

  // Stores the quantiles and return levels of one element. If the definition has no weights, those of the
  // values are their numbers of repetitions.
  void StoreVariables(const SummaryDefinition& definition, uint64_t element, SummaryMaps& maps) const;

 private:
  double GetWeightedQuantile(double probability) const;
  double GetRepeatedQuantile(double probability) const;
  // Returns `fallback` if all weights sum to less than 1 / `period`.
  double GetReturnLevel(double period, double fallback) const;

  std::vector<WeightedValue> values_;  // Ascending.
};

}  // namespace metacomm
