#pragma once

#include <deque>
#include <span>

#include "ensemble/master/prediction/input_features.h"

namespace metacomm {

struct DurationSample {
  Features features;  // May be empty.
  size_t site = 0;
  double log_seconds = 0;
};

// A ridge regression of the logarithm of a unit's duration on its features and its site.
class DurationRegression {
 public:
  enum class Terms : uint8_t { kSiteOnly, kLogarithms, kLinear, kQuadratic };

  DurationRegression() = default;
  // `samples` must not be empty.
  DurationRegression(const std::deque<DurationSample>& samples, size_t site_count, Terms terms);

  // At a site with the factor 1.
  double PredictSeconds(std::span<const float> features) const;
  double GetSiteFactor(size_t site) const;
  // Updates GetMaxResidual() with a later sample.
  void CheckSample(const DurationSample& sample);

  // Of the logarithms, by leave-one-out cross-validation.
  double standard_error() const { return standard_error_; }
  // A residual that a unit exceeds by its own length seldom enough to be taken for late.
  double GetMaxResidual() const { return max_residual_ + standard_error_; }

 private:
  // Standardizes a feature that varies.
  struct Scale {
    size_t index = 0;
    bool is_logarithmic = false;
    double mean = 0, deviation = 0;
  };

  void FitScales(const std::deque<DurationSample>& samples);
  std::vector<double> ListTerms(std::span<const float> features) const;

  Terms terms_ = Terms::kSiteOnly;
  std::vector<Scale> scales_;
  std::vector<double> weights_ = {0}, site_weights_;
  double standard_error_ = 0, max_residual_ = 0;
};

}  // namespace metacomm
