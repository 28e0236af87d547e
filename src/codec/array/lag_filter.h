// Predicts an array's residual from the residuals at earlier indices. Each index has its own coefficients,
// which a Kalman filter learns across results: the model's dynamics at that day or cell are similar in every
// member.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "codec/array/numerics.h"

namespace metacomm {

constexpr size_t kLagCount = 6;
using LagWeights = std::array<double, kLagCount>;

class LagFilter {
 public:
  // Bytes of state per index.
  static constexpr size_t kIndexStateSize = sizeof(double) * (kLagCount + kLagCount * (kLagCount + 1) / 2);

  // `row_length` is 0 for a series.
  explicit LagFilter(size_t row_length = 0);

  const std::array<size_t, kLagCount>& lags() const { return lags_; }
  size_t max_lag() const { return lags_.back(); }
  size_t GetStateSize() const { return blocks_.size() * kLaneCount * kIndexStateSize; }

  // Gives the first `count` indices their own coefficients. The others use the shared coefficients.
  void Reserve(size_t count);
  // The coefficients of lag `lag_index` at `index` and the following lanes. `index` is a multiple of
  // kLaneCount.
  Doubles GetCoefficients(size_t index, size_t lag_index) const {
    const size_t block_index = index / kLaneCount;
    return block_index < blocks_.size() ? coefficients_[block_index].values[lag_index]
                                        : Doubles{} + shared_[lag_index];
  }

  // Learns from one result. `residuals` has max_lag() zeros before it. `inverse_scales` is the inverse of the
  // expected error, or 0 where there is nothing to learn. `correction` had been added to the coefficients of
  // every index.
  void Update(const double* residuals, const double* errors, std::span<const double> inverse_scales,
              const LagWeights& correction);

 private:
  struct Coefficients {
    Doubles values[kLagCount];
  };
  // The lower triangle of the covariance of kLaneCount indices' coefficients.
  struct Block {
    Doubles covariance[kLagCount * (kLagCount + 1) / 2];
  };

  std::array<size_t, kLagCount> lags_;
  LagWeights shared_;
  std::vector<Coefficients> coefficients_;
  std::vector<Block> blocks_;
};

}  // namespace metacomm
