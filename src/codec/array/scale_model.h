// Predicts the log2 of a value's error by linear regression on features, refitted after each array.
#pragma once

#include <array>

#include "codec/array/numerics.h"

namespace metacomm {

class ScaleModel {
 public:
  static constexpr size_t kFeatureCount = 11;
  // The last entry is the regression's target.
  using Features = std::array<float, kFeatureCount + 1>;

  // The weights start at `prior_weights`, and stay near them while there are few observations.
  explicit ScaleModel(const Features& prior_weights)
      : prior_weights_(prior_weights), weights_(prior_weights) {}

  const Features& weights() const { return weights_; }
  void Observe(const Features& features);
  void Refit();

 private:
  Features prior_weights_, weights_;
  std::array<std::array<double, kFeatureCount + 1>, kFeatureCount> moments_{};
  size_t new_observation_count_ = 0;
};

}  // namespace metacomm
