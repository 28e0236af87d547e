// Order statistics of values with weights.
#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

namespace metacomm {

struct WeightedValue {
  double value = 0, weight = 0;
};

// NaN, and a value with the weight 0, are left out. Each statistic is one of the values, or NaN without any.
class WeightedDistribution {
 public:
  explicit WeightedDistribution(std::vector<WeightedValue> values) : values_(std::move(values)) {
    std::erase_if(values_,
                  [](const WeightedValue& entry) { return std::isnan(entry.value) || entry.weight == 0; });
    std::ranges::sort(values_, {}, &WeightedValue::value);
  }

  // The least value whose cumulative weight reaches the share `probability`.
  double GetQuantile(double probability) const {
    long double total = 0, cumulative = 0;
    for (const WeightedValue& entry : values_) total += entry.weight;
    for (const WeightedValue& entry : values_) {
      cumulative += entry.weight;
      if (probability < 1 && cumulative >= total * probability * (1 - kTolerance)) return entry.value;
    }
    return values_.empty() ? NAN : values_.back().value;
  }

  // The least value above which the weights sum to at most 1 / `period`.
  double GetReturnLevel(double period) const {
    long double weight_above = 0;
    size_t count = values_.size();
    for (; count > 1; --count) {
      weight_above += values_[count - 1].weight;
      if (weight_above * period > 1 + kTolerance) break;
    }
    return count > 0 ? values_[count - 1].value : NAN;
  }

 private:
  // Ten weights of 0.001 make a rate of 1 / 100, although their doubles do not.
  static constexpr long double kTolerance = 1e-15;

  std::vector<WeightedValue> values_;
};

}  // namespace metacomm
