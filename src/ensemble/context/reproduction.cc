#include "ensemble/context/reproduction.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "ensemble/context/logged_sample.h"
#include "ensemble/context/result_text.h"

namespace metacomm {
namespace {

using enum ReproductionStage;

// journal/context-check.md has the measurements behind these constants.
constexpr double kScaleIncrement = 1e-6;
constexpr int kMaxScalingCount = 3;
// In multiples of the scaling's effect, or of the variation between executions. Those are few samples of the
// noise, so less than the second is only reported.
constexpr double kReportedEffectRatio = 3, kFailingEffectRatio = 30;
constexpr double kDifferenceWithoutSensitivity = 0.03;
// A value with few digits may move in steps, of which rounding explains this many.
constexpr double kExplainedJumpCount = 2;
// The order of a threaded sum changes an element by less than this. A run time usually varies by more.
constexpr double kMaxRoundingVariation = 1e-3;
constexpr int kMinNoiseSampleCount = 4;
// Executions with a random outcome of few values are often equal.
constexpr int kMaxRepetitionCount = 32;
constexpr double kMaxCategoryValue = 10;
constexpr Duration kMaxRepetitionTime = 5s;

// A field is rounding noise, as a mass balance error is, if the scaling changes it by more than the first of
// these. So is one below the second, and below the third times the result's largest number, unless it follows
// the scaling smoothly.
constexpr double kMaxScalingEffect = 0.1;
constexpr double kMaxNoiseMagnitude = 1e-6, kMaxRelativeNoiseMagnitude = 1e-9;
// If the scaling shows nothing, a field may be noise below these, as in single precision, or by its name.
constexpr double kMaxResidualMagnitude = 1e-3, kMaxRelativeResidualMagnitude = 1e-4;
// A no-data value is no noise, and makes no other field look like noise.
constexpr double kExtremeMagnitude = 1;
constexpr std::string_view kResidualParts = "balance continuity residual iter iters iterations steps";

std::map<std::string, double> MeasureMagnitudes(const ValueSample& left, const ValueSample& right) {
  std::map<std::string, double> magnitudes;
  for (const ValueSample* sample : {&left, &right}) {
    for (const auto& [path, field] : *sample) {
      double& magnitude = magnitudes[path];
      if (field.words) magnitude = std::max(magnitude, 1.0);
      for (const auto& [index, value] : field.values)
        magnitude = std::max(magnitude, IsExtreme(value) ? kExtremeMagnitude : std::abs(value));
    }
  }
  return magnitudes;
}

double GetValue(const std::map<std::string, double>& values, const std::string& path) {
  const auto entry = values.find(path);
  return entry != values.end() ? entry->second : 0;
}

double GetMaximum(const std::map<std::string, double>& values) {
  return values.empty() ? 0 : std::ranges::max(values | std::views::values);
}

void UpdateMaxima(std::map<std::string, double>& maxima, const std::map<std::string, double>& values) {
  for (const auto& [path, value] : values) maxima[path] = std::max(maxima[path], value);
}

bool IsZero(const ValueSample& sample, const std::string& path) {
  return !HasNonzeroNumber({{path, GetField(sample, path)}});
}

// Whether rounding to their last decimal digit, which is at most two steps apart, explains both values.
bool DifferInLastDigit(double left, double right) {
  // It covers the error of a decimal number in binary32.
  constexpr double kMaxRepresentationError = 2e-7;
  const double step_bound = std::abs(left - right) / kExplainedJumpCount * (1 - 1e-3);
  if (step_bound <= kMaxRepresentationError * std::abs(left)) return true;
  const double step = std::pow(10, std::ceil(std::log10(step_bound)));
  return std::ranges::all_of(std::array{left, right}, [&](double value) {
    return std::abs(std::remainder(value, step)) <= kMaxRepresentationError * std::abs(value);
  });
}

// The other elements must be within `tolerance`.
bool IsExplainedByDigits(const FieldSample& reference, FieldSample field, double tolerance) {
  field.sketch.clear();
  field.all_numbers.reset();
  bool has_explained_element = false;
  for (auto& [index, value] : field.values) {
    const auto expected = reference.values.find(index);
    if (expected == reference.values.end() || expected->second == value ||
        !DifferInLastDigit(expected->second, value))
      continue;
    value = expected->second;
    has_explained_element = true;
  }
  return has_explained_element && MeasureDifferences({{"", reference}}, {{"", field}}, tolerance).empty();
}

bool HasResidualName(const std::string& path) {
  return HasLabelPart(path, kResidualParts) ||
         (HasLabelPart(path, "mass volume vol") && HasLabelPart(path, "error err"));
}

}  // namespace

double Reproduction::GetScaleFactor() const { return 1 + kScaleIncrement * (scaling_count_ + 1); }

void Reproduction::AddRepetition(const ValueSample& sample) {
  ++repetition_count_;
  UpdateMaxima(variations_, MeasureDifferences(first_sample_, sample));
  for (const auto& [path, field] : first_sample_) {
    if (field.sketch != GetField(sample, path).sketch) stable_sample_[path].sketch.clear();
    const auto &repeated_values = GetField(sample, path).values,
               &expected_values = GetField(reference_, path).values;
    for (const auto& [index, value] : field.values) {
      const auto repeated = repeated_values.find(index), expected = expected_values.find(index);
      if (repeated == repeated_values.end() || expected == expected_values.end()) continue;
      // An integer may be a process id.
      const double limit = IsInteger(value) && IsInteger(repeated->second) ? 0 : kMaxRoundingVariation;
      if (std::abs(repeated->second - value) > limit * std::abs(value))
        stable_sample_[path].values[index] = expected->second;
    }
  }
}

void Reproduction::AddScaledExecution(const ValueSample& sample) {
  if (scaling_count_++ == 0) {
    jumps_ = MeasureDifferences(first_sample_, sample);
  } else {
    UpdateMaxima(effects_, MeasureDifferences(scaled_sample_, sample));
  }
  scaled_sample_ = sample;
}

bool Reproduction::IsDiscrete(const std::string& path) const {
  return std::ranges::all_of(GetField(first_sample_, path).values | std::views::values, IsInteger) ||
         IsZero(reference_, path);
}

std::vector<std::string> Reproduction::ListDifferentResultFiles() const {
  std::vector<std::string> files = ListDifferentFiles(reference_, first_sample_);
  // A standard output that is not the only result is a log.
  const bool has_other_result = first_sample_.size() > 1;
  std::erase_if(files, [&](const std::string& path) {
    return (has_other_result && path == kStandardOutputField) || IsMetadataLabel(path, false);
  });
  return files;
}

Reproduction::Assessment Reproduction::AssessDifferences() const {
  const auto has_metadata_name = [&](const std::string& path) {
    return IsMetadataLabel(path, !GetField(first_sample_, path).is_text, !IsDiscrete(path));
  };
  const bool has_other_field = !std::ranges::all_of(first_sample_ | std::views::keys, has_metadata_name);
  const auto is_metadata = [&](const std::string& path) {
    return has_other_field && has_metadata_name(path);
  };
  // The arrays of a file change no verdict on another field.
  const auto is_decoded = [&](const std::string& path) {
    return GetField(first_sample_, path).is_decoded || GetField(reference_, path).is_decoded;
  };
  const bool has_numeric_field = std::ranges::any_of(first_sample_, [](const auto& entry) {
    return !entry.second.is_text && !entry.second.is_decoded && !entry.second.values.empty();
  });
  const bool has_random_outcome = std::ranges::any_of(variations_, [&](const auto& entry) {
    return entry.second > kMaxScalingEffect && IsDiscrete(entry.first) && !is_metadata(entry.first) &&
           !is_decoded(entry.first);
  });
  const bool has_effect = std::ranges::any_of(jumps_, [&](const auto& entry) {
    return entry.second > 0 && GetValue(variations_, entry.first) <= kScaleIncrement &&
           !is_metadata(entry.first) && !is_decoded(entry.first);
  });
  const Differences stable_differences = MeasureDifferences(reference_, stable_sample_);
  const Differences scaled_differences = MeasureDifferences(reference_, scaled_sample_);
  const auto magnitudes = MeasureMagnitudes(reference_, first_sample_);
  auto selected_magnitudes = magnitudes;
  std::erase_if(selected_magnitudes, [&](const auto& entry) { return is_decoded(entry.first); });
  const double max_selected_magnitude = GetMaximum(selected_magnitudes),
               max_file_magnitude = GetMaximum(magnitudes);
  Assessment assessment;
  for (const auto& [path, whole_difference] : MeasureDifferences(reference_, first_sample_, tolerance_)) {
    const double variation = GetValue(variations_, path), difference = GetValue(stable_differences, path);
    const double noise_limit = std::max(tolerance_, kFailingEffectRatio * variation);
    if (is_metadata(path) || variation > kMaxScalingEffect || whole_difference <= noise_limit) continue;
    if (difference <= noise_limit) {
      assessment.varying[path] = whole_difference;
      continue;
    }
    // An input such as 3.0 may be at a threshold of the model, which only the first scaling crosses.
    const double jump = GetValue(jumps_, path), later_effect = GetValue(effects_, path);
    const bool is_threshold = jump > std::max(tolerance_, kFailingEffectRatio * later_effect);
    const double effect = is_threshold ? later_effect : std::max(jump, later_effect);
    const bool is_smooth = effect > 0 && effect <= tolerance_;
    const double magnitude = magnitudes.at(path);
    const double max_magnitude = is_decoded(path) ? max_file_magnitude : max_selected_magnitude;
    if (difference <= kReportedEffectRatio * effect || effect > kMaxScalingEffect ||
        (magnitude <= std::min(kMaxNoiseMagnitude, kMaxRelativeNoiseMagnitude * max_magnitude) &&
         !is_smooth && (scaling_count_ > 0 || !can_scale_)) ||
        (is_threshold && GetValue(scaled_differences, path) <= tolerance_))
      continue;
    assessment.unexplained[path] = difference;
    // Beside a random field, a flag or a rare event may have repeated by chance.
    const bool has_few_values = IsDiscrete(path) && (magnitude <= kMaxCategoryValue ||
                                                     IsZero(reference_, path) || IsZero(first_sample_, path));
    if (difference <= kFailingEffectRatio * effect || (has_random_outcome && has_few_values)) continue;
    // A listing with another number of iterations cannot be aligned.
    const FieldSample& field = GetField(first_sample_, path);
    if (has_numeric_field && field.is_text && field.values.size() != GetField(reference_, path).values.size())
      continue;
    if (is_threshold && (!is_smooth || jump <= kDifferenceWithoutSensitivity) &&
        difference <= kExplainedJumpCount * jump)
      continue;
    // A file also has diagnostics that nobody has selected as results. They may amplify rounding, or depend
    // on no parameter.
    if (field.is_decoded && (!is_smooth || difference <= kDifferenceWithoutSensitivity)) continue;
    const bool lacks_sensitivity =
        is_threshold || field.is_decoded ? !is_smooth : !has_effect && (scaling_count_ > 0 || !can_scale_);
    if (lacks_sensitivity &&
        ((difference <= kDifferenceWithoutSensitivity &&
          (is_threshold ||
           IsExplainedByDigits(GetField(reference_, path), GetField(stable_sample_, path), noise_limit))) ||
         HasResidualName(path) ||
         magnitude <= std::min(kMaxResidualMagnitude, kMaxRelativeResidualMagnitude * max_magnitude)))
      continue;
    assessment.failing[path] = difference;
  }
  return assessment;
}

bool Reproduction::NeedsScaling(const Differences& unexplained) const {
  return can_scale_ && scaling_count_ < kMaxScalingCount &&
         std::ranges::any_of(
             unexplained | std::views::keys,
             [&](const std::string& path) {
               return scaling_count_ == 0 || GetValue(jumps_, path) > tolerance_;
             });
}

bool Reproduction::NeedsRepetition(const Differences& failing) const {
  if (failing.empty() || repetition_count_ >= kMaxRepetitionCount) return false;
  const auto varies = [&](const std::string& path) { return GetValue(variations_, path) > kScaleIncrement; };
  const bool has_time = repetition_time_ < kMaxRepetitionTime;
  return std::ranges::all_of(failing | std::views::keys, [&](const std::string& path) {
    return (varies(path) || IsDiscrete(path)) && (has_time || repetition_count_ < kMinNoiseSampleCount);
  });
}

int Reproduction::CountUsefulRepetitions() const {
  if (stage_ != kRepeated) return 0;
  return NeedsRepetition(AssessDifferences().failing) ? kMaxRepetitionCount - repetition_count_ : 1;
}

void Reproduction::End(const Assessment& assessment) {
  stage_ = kEnded;
  outcome_ = {true, GetMaximum(assessment.failing), FormatDifferences(assessment.unexplained)};
  if (!assessment.unexplained.empty()) return;
  const std::vector<std::string> files = ListDifferentResultFiles();
  outcome_.description = !assessment.varying.empty() || files.empty()
                             ? FormatDifferences(assessment.varying)
                             : fmt::format("the bytes of {}", fmt::join(files, ", "));
  outcome_.is_inconclusive = true;
  const auto is_binary = [&](const std::string& path) {
    return !GetField(reference_, path).is_text || !GetField(first_sample_, path).is_text;
  };
  const auto is_compared = [&](const ValueSample::value_type& entry) {
    const auto& [path, field] = entry;
    return !field.values.empty() && !field.is_log && first_sample_.contains(path) &&
           !IsMetadataLabel(path, !field.is_text);
  };
  outcome_.has_only_binary_fields =
      std::ranges::any_of(files, is_binary) && std::ranges::none_of(reference_, is_compared);
}

void Reproduction::AddExecution(std::optional<ValueSample> sample, Duration duration) {
  if (sample) RemoveOmittedFields(reference_, *sample);
  if (!sample && stage_ != kScaled) {
    stage_ = kEnded;
    return;
  }
  if (!sample) {
    can_scale_ = false;
  } else if (stage_ == kFirst) {
    stable_sample_ = first_sample_ = *sample;
  } else if (stage_ == kRepeated) {
    repetition_time_ += duration;
    AddRepetition(*sample);
  } else {
    AddScaledExecution(*sample);
  }
  const Assessment assessment = AssessDifferences();
  if (NeedsScaling(assessment.unexplained)) {
    stage_ = repetition_count_ == 0 ? kRepeated : kScaled;
  } else if (NeedsRepetition(assessment.failing)) {
    stage_ = kRepeated;
  } else {
    End(assessment);
  }
}

}  // namespace metacomm
