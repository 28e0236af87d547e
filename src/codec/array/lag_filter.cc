#include "codec/array/lag_filter.h"

namespace metacomm {
namespace {

constexpr double kInitialVariance = 0.3;
// The covariance grows by this factor per result, until its trace reaches the maximum.
constexpr double kForgettingFactor = 1.02;
constexpr double kMaxTrace = 10;
// An observation's variance, in units of the squared expected error and of its own squared error.
constexpr double kNoiseVariance = 2;
constexpr double kOutlierWeight = 0.5;

constexpr size_t GetTriangleIndex(size_t row, size_t column) {
  return row >= column ? row * (row + 1) / 2 + column : GetTriangleIndex(column, row);
}

}  // namespace

LagFilter::LagFilter(size_t row_length) : lags_{1, 2, 3, 4, 5, 6}, shared_{0.9} {
  if (row_length == 0) return;
  if (row_length == 3) lags_ = {1, 3, 2, 4, 5, 6};
  if (row_length > 3) lags_ = {1, row_length, row_length + 1, row_length - 1, 2, 2 * row_length};
  shared_ = {0.45, 0.45};
}

void LagFilter::Reserve(size_t count) {
  Coefficients coefficients;
  Block block{};
  for (size_t lag = 0; lag < kLagCount; ++lag) {
    coefficients.values[lag] = Doubles{} + shared_[lag];
    block.covariance[GetTriangleIndex(lag, lag)] += kInitialVariance;
  }
  const size_t block_count = (count + kLaneCount - 1) / kLaneCount;
  if (block_count <= blocks_.size()) return;
  coefficients_.reserve(block_count);
  coefficients_.resize(block_count, coefficients);
  blocks_.reserve(block_count);
  blocks_.resize(block_count, block);
}

METACOMM_VECTORIZED void LagFilter::Update(const double* residuals, const double* errors,
                                           std::span<const double> inverse_scales,
                                           const LagWeights& correction) {
  if (blocks_.empty()) {
    for (size_t lag = 0; lag < kLagCount; ++lag)
      shared_[lag] = ClampNumber(shared_[lag] + correction[lag], -16.0, 16.0);
  }
  const Doubles zero{};
  for (size_t index = 0; index < std::min(inverse_scales.size(), blocks_.size() * kLaneCount);
       index += kLaneCount) {
    const Doubles inverse_scale = LoadDoubles(&inverse_scales[index]);
    if (inverse_scale[0] + inverse_scale[1] + inverse_scale[2] + inverse_scale[3] == 0) continue;
    Doubles* const covariance = blocks_[index / kLaneCount].covariance;
    Doubles features[kLagCount];
    Doubles gains[kLagCount];
    Doubles error = LoadDoubles(errors + index) * inverse_scale;
    Doubles trace = zero, feature_energy = zero, variance = zero;
#pragma GCC unroll 8
    for (size_t lag = 0; lag < kLagCount; ++lag) {
      features[lag] = LoadDoubles(residuals + index - lags_[lag]) * inverse_scale;
      error += correction[lag] * features[lag];
      feature_energy += features[lag] * features[lag];
      trace += covariance[GetTriangleIndex(lag, lag)];
    }
#pragma GCC unroll 8
    for (size_t row = 0; row < kLagCount; ++row) {
      gains[row] = zero;
#pragma GCC unroll 8
      for (size_t column = 0; column < kLagCount; ++column)
        gains[row] += covariance[GetTriangleIndex(row, column)] * features[column];
      variance += gains[row] * features[row];
    }
    // The error's own square limits the influence of outliers. The last term keeps the covariance positive
    // definite.
    const Doubles denominator =
        variance + kNoiseVariance + kOutlierWeight * error * error + 1e-12 * feature_energy * trace;
    const auto is_valid = (variance > 0) & (denominator < 1e100);
    const Doubles inverse = is_valid ? 1 / denominator : zero;
    const Doubles step = is_valid ? error * inverse : zero;
    const Doubles forgetting = (is_valid & (trace < kMaxTrace)) ? zero + kForgettingFactor : zero + 1;
#pragma GCC unroll 8
    for (size_t row = 0; row < kLagCount; ++row) {
      gains[row] = is_valid ? gains[row] : zero;
      coefficients_[index / kLaneCount].values[row] += gains[row] * step;
      const Doubles scaled_gain = gains[row] * inverse;
#pragma GCC unroll 8
      for (size_t column = 0; column <= row; ++column) {
        Doubles& entry = covariance[GetTriangleIndex(row, column)];
        entry = (entry - scaled_gain * gains[column]) * forgetting;
      }
      covariance[GetTriangleIndex(row, row)] += 1e-14 * trace;
    }
  }
}

}  // namespace metacomm
