#include "ensemble/context/reproduction.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <ranges>

namespace metacomm {
namespace {

// journal/context-check.md has the measurements behind these constants.
// In multiples of the scaling's effect. That is one sample of the noise, so less than the second is only
// reported.
constexpr double kReportedEffectRatio = 3, kFailingEffectRatio = 30;
constexpr double kDifferenceWithoutSensitivity = 0.03;
// A field repeats up to this difference, which the order of a threaded sum can cause.
constexpr double kMaxRepetitionDifference = 1e-6;

// A field is rounding noise, as a mass balance error is, if the scaling changes it by more than the first of
// these. So is one below the second, and below the third times the result's largest number, unless it follows
// the scaling smoothly.
constexpr double kMaxScalingEffect = 0.1;
constexpr double kMaxNoiseMagnitude = 1e-6, kMaxRelativeNoiseMagnitude = 1e-9;

std::map<std::string, double> MeasureMagnitudes(const ValueSample& left, const ValueSample& right) {
  std::map<std::string, double> magnitudes;
  for (const ValueSample* sample : {&left, &right}) {
    for (const auto& [path, field] : *sample) {
      double& magnitude = magnitudes[path];
      for (const auto& [index, value] : field.values) magnitude = std::max(magnitude, std::abs(value));
    }
  }
  return magnitudes;
}

}  // namespace

std::map<std::string, double> Reproduction::SelectAbove(double threshold) const {
  std::map<std::string, double> selection = differences_;
  std::erase_if(selection,
                [&](const auto& entry) { return entry.second <= std::max(threshold, tolerance_); });
  return selection;
}

void Reproduction::CompareWithScaling(const ValueSample& scaled_sample) {
  auto effects = MeasureDifferences(first_sample_, scaled_sample);
  const bool has_effect =
      std::ranges::any_of(differences_, [&](const auto& entry) { return effects[entry.first] > 0; });
  const auto magnitudes = MeasureMagnitudes(reference_, first_sample_);
  const double noise_magnitude = std::min(
      kMaxNoiseMagnitude, kMaxRelativeNoiseMagnitude * std::ranges::max(magnitudes | std::views::values));
  std::erase_if(differences_, [&](const auto& entry) {
    const double effect = effects[entry.first];
    const bool is_smooth = effect > 0 && effect <= tolerance_;
    return (effect > 0 && entry.second <= kReportedEffectRatio * effect) || effect > kMaxScalingEffect ||
           (magnitudes.at(entry.first) <= noise_magnitude && !is_smooth);
  });
  std::map<std::string, double> failing = SelectAbove(has_effect ? 0 : kDifferenceWithoutSensitivity);
  std::erase_if(
      failing, [&](const auto& entry) { return entry.second <= kFailingEffectRatio * effects[entry.first]; });
  const bool has_failed = has_effect ? !failing.empty() : 2 * failing.size() > differences_.size();
  End(has_failed ? std::ranges::max(failing | std::views::values) : 0);
}

void Reproduction::End(double failing_difference) {
  stage_ = ReproductionStage::kEnded;
  const std::map<std::string, double> differences = SelectAbove(0);
  outcome_ = {true, failing_difference, FormatDifferences(differences)};
  std::vector<std::string> files = ListDifferentFiles(reference_, first_sample_);
  // A standard output that is not the only result is a log.
  if (!MeasureDifferences(reference_, first_sample_).empty()) std::erase(files, kStandardOutputField);
  outcome_.has_only_other_files = differences.empty() && !files.empty();
  if (outcome_.has_only_other_files)
    outcome_.description = fmt::format("the bytes of {}", fmt::join(files, ", "));
}

void Reproduction::AddExecution(const std::optional<ValueSample>& sample) {
  if (stage_ == ReproductionStage::kScaled) return CompareWithScaling(sample ? *sample : first_sample_);
  if (!sample) {
    stage_ = ReproductionStage::kEnded;
    return;
  }
  if (stage_ == ReproductionStage::kFirst) {
    stage_ = ReproductionStage::kRepeated;
    first_sample_ = *sample;
    differences_ = MeasureDifferences(reference_, first_sample_);
  } else {
    stage_ = ReproductionStage::kScaled;
    for (const auto& [path, difference] : MeasureDifferences(first_sample_, *sample)) {
      if (difference > kMaxRepetitionDifference) differences_.erase(path);
    }
  }
  if (SelectAbove(0).empty()) End(0);
}

}  // namespace metacomm
