#include "ensemble/master/prediction/duration_predictor.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace metacomm {
namespace {

constexpr size_t kMaxSampleCount = 2048;
// The samples are spread over this many units of each worker. Among units that end at about the same time,
// those with lower ids are the longer ones, and any feature that rises with the id would seem to explain
// that.
constexpr uint64_t kSampledUnitsPerWorker = 16;
// The regressions are fitted again after a quarter more samples, or after this many.
constexpr uint64_t kMaxFitInterval = 16384;
// Each fit predicts all known units again. In a larger job, the interval grows to keep this ratio.
constexpr uint64_t kMaxPredictionsPerSample = 16;
// Below these, the features are not fitted: chance would explain the durations, or they hardly differ.
constexpr size_t kMinSampleCount = 16;
constexpr double kMinStandardError = 0.1;
// The features must reduce the standard error to this share, less a margin for chance.
constexpr double kUsableErrorRatio = 0.95, kChanceMargin = 1.4;
constexpr size_t kMaxStoredSize = size_t{32} << 20;
// One update takes a few milliseconds.
constexpr uint64_t kMaxUpdateCount = 16384;
constexpr uint64_t kPredictionSampleCount = 512;

DurationClasses ListIndexClasses(const DurationIndex& index, const RangeSet& units) {
  DurationClasses classes;
  if (index.empty()) return classes;
  units.ForEach([&](uint64_t unit_id) {
    if (const uint8_t duration_class = index.GetClass(unit_id)) classes[duration_class].Insert(unit_id);
  });
  return classes;
}

}  // namespace

bool DurationPredictor::HasRoom() const { return features_.GetSize() < kMaxStoredSize; }

void DurationPredictor::AddFeatures(uint64_t unit_id, const Features& features) {
  known_units_.Insert(unit_id);
  features_.SetFeatures(unit_id, features);
  if (is_usable_) PredictUnit(unit_id);
}

Features DurationPredictor::GetFeatures(uint64_t unit_id) const {
  return known_units_.Contains(unit_id) ? features_.GetFeatures(unit_id) : Features();
}

void DurationPredictor::AddSample(uint64_t unit_id, size_t site, double seconds, uint64_t worker_count) {
  const uint64_t stride =
      std::max<uint64_t>(std::min(sample_count_, kSampledUnitsPerWorker * worker_count) / kMaxSampleCount, 1);
  const Features features = GetFeatures(unit_id);
  const auto append_sample = [&](std::deque<DurationSample>& samples, DurationRegression& regression) {
    DurationSample sample{features, site, std::log(std::max(seconds, 1e-6))};
    if (!samples.empty()) regression.CheckSample(sample);
    if (samples.size() < kMaxSampleCount || sample_count_ % stride == 0) samples.push_back(std::move(sample));
    if (samples.size() > kMaxSampleCount) samples.pop_front();
  };
  ++sample_count_;
  append_sample(samples_, site_regression_);
  if (!features.empty()) append_sample(feature_samples_, regression_);
}

bool DurationPredictor::HaveDurationsVaried() const {
  return samples_.size() >= kMinSampleCount && site_regression_.standard_error() >= kMinStandardError;
}

void DurationPredictor::FitRegressions() {
  using enum DurationRegression::Terms;
  const uint64_t max_interval = std::max(kMaxFitInterval, known_units_.size() / kMaxPredictionsPerSample);
  next_fit_count_ = sample_count_ + std::min(1 + sample_count_ / 4, max_interval);
  site_regression_ = {samples_, site_count_, kSiteOnly};
  if (feature_samples_.size() < kMinSampleCount || !(is_usable_ || HaveDurationsVaried())) return;
  regression_ = {feature_samples_, site_count_, kSiteOnly};
  const double margin = kChanceMargin / std::sqrt(static_cast<double>(feature_samples_.size()));
  const double usable_error = (kUsableErrorRatio - margin) * regression_.standard_error();
  for (const auto terms : {kLogarithms, kLinear, kQuadratic}) {
    DurationRegression regression(feature_samples_, site_count_, terms);
    if (regression.standard_error() < regression_.standard_error()) regression_ = std::move(regression);
  }
  // Sites keep the predictions that they have, so a usable predictor stays in use.
  is_usable_ = is_usable_ || regression_.standard_error() < usable_error;
  if (is_usable_) stale_units_ = known_units_;
}

bool DurationPredictor::PredictUnit(uint64_t unit_id) {
  const uint8_t duration_class = DurationIndex::Classify(regression_.PredictSeconds(GetFeatures(unit_id)));
  const uint8_t previous_class = index_.GetClass(unit_id);
  // A change by one class is not worth a message.
  if (previous_class != 0 && std::abs(duration_class - previous_class) <= 1) return false;
  index_.SetClass(unit_id, duration_class);
  if (tracks_paths_) path_index_.SetClass(unit_id, duration_class);
  return true;
}

RangeSet DurationPredictor::UpdatePredictions() {
  if (sample_count_ >= next_fit_count_ && stale_units_.empty()) FitRegressions();
  RangeSet changed_units;
  stale_units_.TakeFirst(kMaxUpdateCount).ForEach([&](uint64_t unit_id) {
    if (PredictUnit(unit_id)) changed_units.Insert(unit_id);
  });
  return changed_units;
}

RangeSet DurationPredictor::SetSourceForecast(SourceForecast forecast) {
  RangeSet changed_units;
  for (const auto& [index, classes] :
       {std::pair(&index_, &forecast.durations), {&path_index_, &forecast.path_lengths}}) {
    for (const auto& [duration_class, units] : std::exchange(*classes, {})) {
      units.ForEach([&, &index = *index, duration_class = duration_class](uint64_t unit_id) {
        if (index.GetClass(unit_id) == duration_class) return;
        index.SetClass(unit_id, duration_class);
        changed_units.Insert(unit_id);
      });
    }
  }
  known_units_.Insert(changed_units);
  source_forecast_ = std::move(forecast);
  return changed_units;
}

void DurationPredictor::RestoreUnits(const RangeSet& units) {
  for (DurationIndex* index : {&index_, &path_index_})
    index->SetClasses(ListIndexClasses(*index, units.Intersect(known_units_)));
}

void DurationPredictor::TrackPaths() {
  if (!std::exchange(tracks_paths_, true) && is_usable_) path_index_.SetClasses(ListClasses(known_units_));
}

void DurationPredictor::Prune(const RangeSet& live_units) {
  known_units_ = known_units_.Intersect(live_units);
  stale_units_ = stale_units_.Intersect(live_units);
  index_.Prune(known_units_);
  path_index_.Prune(known_units_);
  features_.Prune(known_units_);
}

DurationClasses DurationPredictor::ListClasses(const RangeSet& units) const {
  return ListIndexClasses(index_, units);
}

DurationClasses DurationPredictor::ListPathClasses(const RangeSet& units) const {
  return source_forecast_ ? ListIndexClasses(path_index_, units) : DurationClasses();
}

std::vector<double> DurationPredictor::SamplePredictions(const RangeSet& units) const {
  std::vector<double> sample;
  if (!is_usable_) return sample;
  uint64_t offset = 0;
  for (const auto& [begin, end] : units.ranges()) {
    for (; offset < end - begin; offset += 1 + units.size() / kPredictionSampleCount) {
      if (const std::optional<double> seconds = index_.FindSeconds(begin + offset))
        sample.push_back(*seconds);
    }
    offset -= end - begin;
  }
  std::ranges::sort(sample);
  return sample;
}

}  // namespace metacomm
