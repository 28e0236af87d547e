#include "codec/array/scale_model.h"

namespace metacomm {

METACOMM_VECTORIZED void ScaleModel::Observe(const Features& features) {
  for (size_t row = 0; row < kFeatureCount; ++row) {
    for (size_t column = 0; column <= kFeatureCount; column += kLaneCount) {
      double* const sums = &moments_[row][column];
      StoreDoubles(sums, LoadDoubles(sums) + double{features[row]} * LoadDoubles(&features[column]));
    }
  }
  ++new_observation_count_;
}

void ScaleModel::Refit() {
  constexpr size_t kMinObservationCount = 64;
  constexpr double kPriorWeight = 30;
  constexpr double kDecayFactor = 0.95;
  if (new_observation_count_ < kMinObservationCount) return;
  new_observation_count_ = 0;
  auto system = moments_;
  for (size_t row = 0; row < kFeatureCount; ++row) {
    const double regularization = kPriorWeight + 1e-6 * system[row][row];
    system[row][row] += regularization;
    system[row][kFeatureCount] += regularization * prior_weights_[row];
    for (double& moment : moments_[row]) moment = moment * kDecayFactor + 1e-30;
  }
  // Gauss-Jordan elimination; the matrix is positive definite.
  for (size_t pivot = 0; pivot < kFeatureCount; ++pivot) {
    const auto pivot_row = system[pivot];
    for (size_t row = 0; row < kFeatureCount; ++row) {
      const double factor = row == pivot ? 0 : system[row][pivot] / pivot_row[pivot];
      for (size_t column = 0; column <= kFeatureCount; ++column)
        system[row][column] -= factor * pivot_row[column];
    }
  }
  for (size_t row = 0; row < kFeatureCount; ++row) {
    weights_[row] = static_cast<float>(ClampNumber(system[row][kFeatureCount] / system[row][row], -8.0, 8.0));
  }
}

}  // namespace metacomm
