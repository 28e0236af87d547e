#include "ensemble/master/prediction/duration_regression.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace metacomm {
namespace {

using Vector = std::vector<double>;

// The ridge penalties, in samples. That of a site only separates the sites from the intercept.
constexpr double kFeaturePenalty = 1, kSitePenalty = 0.01;
// No prediction extrapolates beyond this many standard deviations of a feature.
constexpr double kMaxDeviations = 4;
// With more features, the quadratic terms are only their squares.
constexpr size_t kMaxInteractionCount = 10;

double Multiply(std::span<const double> left, const Vector& right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), 0.0);
}

// Inverts a positive definite matrix by Gauss-Jordan elimination, which needs no pivoting for one.
void InvertMatrix(std::vector<Vector>& matrix) {
  for (size_t pivot = 0; pivot < matrix.size(); ++pivot) {
    const double divisor = std::exchange(matrix[pivot][pivot], 1);
    for (double& value : matrix[pivot]) value /= divisor;
    for (size_t row = 0; row < matrix.size(); ++row) {
      if (row == pivot) continue;
      const double factor = std::exchange(matrix[row][pivot], 0);
      for (size_t column = 0; column < matrix.size(); ++column)
        matrix[row][column] -= factor * matrix[pivot][column];
    }
  }
}

Vector Multiply(const std::vector<Vector>& matrix, const Vector& vector) {
  Vector product;
  product.reserve(matrix.size());
  for (const Vector& row : matrix) product.push_back(Multiply(row, vector));
  return product;
}

}  // namespace

DurationRegression::DurationRegression(const std::deque<DurationSample>& samples, size_t site_count,
                                       Terms terms)
    : terms_(terms) {
  if (terms != Terms::kSiteOnly) FitScales(samples);
  const size_t term_count = ListTerms({}).size(), size = term_count + site_count;
  std::vector<Vector> rows, matrix(size, Vector(size));
  Vector moments(size);
  for (size_t index = 1; index < size; ++index)
    matrix[index][index] = index < term_count ? kFeaturePenalty : kSitePenalty;
  for (const DurationSample& sample : samples) {
    Vector& row = rows.emplace_back(ListTerms(sample.features));
    row.resize(size);
    row[term_count + sample.site] = 1;
    for (size_t index = 0; index < size; ++index) {
      moments[index] += row[index] * sample.log_seconds;
      for (size_t column = 0; row[index] != 0 && column < size; ++column)
        matrix[index][column] += row[index] * row[column];
    }
  }
  InvertMatrix(matrix);
  weights_ = Multiply(matrix, moments);
  double square_sum = 0;
  for (size_t index = 0; index < rows.size(); ++index) {
    const double leverage = Multiply(rows[index], Multiply(matrix, rows[index]));
    const double residual =
        (samples[index].log_seconds - Multiply(rows[index], weights_)) / std::max(1 - leverage, 0.1);
    square_sum += residual * residual;
    max_residual_ = std::max(max_residual_, residual);
  }
  standard_error_ = std::sqrt(square_sum / static_cast<double>(rows.size()));
  site_weights_.assign(weights_.begin() + static_cast<ptrdiff_t>(term_count), weights_.end());
  weights_.resize(term_count);
}

void DurationRegression::FitScales(const std::deque<DurationSample>& samples) {
  for (size_t index = 0; index < kMaxFeatureCount; ++index) {
    Vector values;
    for (const DurationSample& sample : samples) {
      if (index < sample.features.size() && std::isfinite(sample.features[index]))
        values.push_back(sample.features[index]);
    }
    if (values.empty() || std::ranges::min(values) == std::ranges::max(values)) continue;
    Scale scale{index, terms_ != Terms::kLinear && std::ranges::min(values) > 0};
    const auto count = static_cast<double>(values.size());
    for (double& value : values) {
      if (scale.is_logarithmic) value = std::log(value);
      scale.mean += value / count;
    }
    for (double& value : values) value -= scale.mean;
    scale.deviation = std::sqrt(Multiply(values, values) / count);
    scales_.push_back(scale);
  }
}

std::vector<double> DurationRegression::ListTerms(std::span<const float> features) const {
  Vector terms = {1};
  terms.reserve(1 + scales_.size() * (terms_ == Terms::kQuadratic ? kMaxInteractionCount : 1));
  for (const Scale& scale : scales_) {
    const double value = scale.index < features.size() ? features[scale.index] : NAN;
    const double score = ((scale.is_logarithmic ? std::log(value) : value) - scale.mean) / scale.deviation;
    terms.push_back(std::isnan(score) ? 0 : std::clamp(score, -kMaxDeviations, kMaxDeviations));
  }
  for (size_t first = 1; terms_ == Terms::kQuadratic && first <= scales_.size(); ++first) {
    for (size_t second = scales_.size() <= kMaxInteractionCount ? 1 : first; second <= first; ++second)
      terms.push_back(terms[first] * terms[second]);
  }
  return terms;
}

double DurationRegression::PredictSeconds(std::span<const float> features) const {
  return std::exp(Multiply(ListTerms(features), weights_));
}

double DurationRegression::GetSiteFactor(size_t site) const {
  return site < site_weights_.size() ? std::exp(site_weights_[site]) : 1;
}

void DurationRegression::CheckSample(const DurationSample& sample) {
  const double seconds = PredictSeconds(sample.features) * GetSiteFactor(sample.site);
  max_residual_ = std::max(max_residual_, sample.log_seconds - std::log(seconds));
}

}  // namespace metacomm
