// Encoder only: selects a few columns and quantized weights whose sum predicts a target with the fewest bits.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "codec/array/numerics.h"

namespace metacomm {

// mantissa * 2^exponent.
struct Weight {
  static constexpr int kMaxExponent = 400;

  int64_t mantissa = 0;
  int exponent = 0;

  double GetValue() const {
    return static_cast<double>(mantissa) * ApproximateExp2(static_cast<float>(exponent));
  }
};

// Rows are sampled in runs of this many consecutive indices.
constexpr size_t kRunLength = 8;

struct FitProblem {
  std::span<const uint32_t> runs;  // The first index of each run that has an active row.
  const uint8_t* is_active;        // By index: 1 if the row counts, otherwise 0.
  const float* log_scales;         // By index: the log2 of the expected error, up to a constant.
  const float* log_floors;         // By index: the log2 of the error below which no bits are saved.
  double column_cost;              // Bits to transmit one column's weight.
  // Writes the rows of `runs`: first the target, then the first `column_count` columns, each `stride` after
  // the last.
  std::function<void(std::span<const uint32_t> runs, size_t column_count, double* matrix, size_t stride)>
      fill_rows;
};

struct FitIteration {
  size_t column_count;  // Must not decrease.
  size_t row_count;
};

// Iteratively reweighted least squares, with another sample of rows in each iteration. Returns one weight for
// each column of the last iteration, zero for those that are not worth their cost.
std::vector<Weight> FitWeights(const FitProblem& problem, std::span<const FitIteration> iterations);

}  // namespace metacomm
