#include "ensemble/context/reproduction.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

namespace metacomm {
namespace {

// journal/context-check.md has the measurements behind these constants.
constexpr double kSensitivityFactor = 3;
constexpr double kDifferenceWithoutSensitivity = 0.03;
// A field repeats up to this difference, which the order of a threaded sum can cause.
constexpr double kMaxRepetitionDifference = 1e-6;

}  // namespace

std::map<std::string, double> Reproduction::SelectAbove(double threshold) const {
  std::map<std::string, double> selection = differences_;
  std::erase_if(selection,
                [&](const auto& entry) { return entry.second <= std::max(threshold, tolerance_); });
  return selection;
}

std::map<std::string, double> Reproduction::SelectSignificant(
    const std::optional<ValueSample>& scaled_sample) const {
  auto effects = MeasureDifferences(first_sample_, scaled_sample.value_or(first_sample_));
  if (std::ranges::all_of(differences_, [&](const auto& entry) { return effects[entry.first] == 0; })) {
    auto selection = SelectAbove(kDifferenceWithoutSensitivity);
    if (2 * selection.size() <= differences_.size()) selection.clear();
    return selection;
  }
  auto selection = SelectAbove(0);
  std::erase_if(selection,
                [&](const auto& entry) { return entry.second <= kSensitivityFactor * effects[entry.first]; });
  return selection;
}

void Reproduction::End(const std::map<std::string, double>& significant_differences) {
  stage_ = ReproductionStage::kEnded;
  outcome_ = {.is_compared = true};
  for (const auto& [path, difference] : significant_differences)
    outcome_.difference = std::max(outcome_.difference, difference);
  outcome_.description =
      FormatDifferences(significant_differences.empty() ? SelectAbove(0) : significant_differences);
  std::vector<std::string> files = ListDifferentFiles(reference_, first_sample_);
  std::erase(files, kStandardOutputField);
  if (outcome_.description.empty() && !files.empty())
    outcome_.description = fmt::format("the bytes of {}", fmt::join(files, ", "));
}

void Reproduction::AddExecution(const std::optional<ValueSample>& sample) {
  if (stage_ == ReproductionStage::kScaled) return End(SelectSignificant(sample));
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
  if (SelectAbove(0).empty()) End({});
}

}  // namespace metacomm
