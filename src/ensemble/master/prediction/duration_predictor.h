#pragma once

#include "ensemble/master/prediction/duration_regression.h"
#include "ensemble/master/prediction/feature_table.h"
#include "ensemble/master/prediction/source_forecast.h"

namespace metacomm {

// Learns how long units take from the features of their inputs (docs/internals/scheduling.md). It is not
// persistent: a restarted master learns again.
class DurationPredictor {
 public:
  explicit DurationPredictor(size_t site_count) : site_count_(site_count) {}

  void AddFeatures(uint64_t unit_id, const Features& features);
  // `worker_count` is that of all sites.
  void AddSample(uint64_t unit_id, size_t site, double seconds, uint64_t worker_count);
  // Fits again if the samples have grown enough, and updates a bounded number of stale predictions. Returns
  // the units whose class has changed.
  RangeSet UpdatePredictions();
  // Takes the place of its own predictions. Returns the units whose classes have changed.
  RangeSet SetSourceForecast(SourceForecast forecast);
  // Makes returned units visible to the searches of the indices again.
  void RestoreUnits(const RangeSet& units);
  // From now on, path_index has each unit with a prediction.
  void TrackPaths();
  // Frees the features and predictions of other units.
  void Prune(const RangeSet& live_units);
  // Returns the classes of those of `units` that have one.
  DurationClasses ListClasses(const RangeSet& units) const;
  // Likewise, of the paths that a source has predicted.
  DurationClasses ListPathClasses(const RangeSet& units) const;
  // Returns the predictions of an even sample of `units`, ascending. Units without one are left out.
  std::vector<double> SamplePredictions(const RangeSet& units) const;

  // Whether the features explain enough of the durations' variance.
  bool IsUsable() const { return is_usable_; }
  bool HaveDurationsVaried() const;
  bool HasRoom() const;
  uint64_t sample_count() const { return sample_count_; }
  const RangeSet& known_units() const { return known_units_; }
  bool has_stale_predictions() const { return !stale_units_.empty(); }
  // The two are the same while the predictor is not usable.
  const DurationRegression& regression() const { return is_usable_ ? regression_ : site_regression_; }
  const DurationRegression& site_regression() const { return site_regression_; }
  DurationIndex& index() { return index_; }
  const DurationIndex& index() const { return index_; }
  // Without a source's forecast, a unit's path is its duration.
  DurationIndex& path_index() { return path_index_; }
  // Without its classes of units.
  const std::optional<SourceForecast>& source_forecast() const { return source_forecast_; }

 private:
  Features GetFeatures(uint64_t unit_id) const;
  void FitRegressions();
  // Returns whether the unit's class has changed.
  bool PredictUnit(uint64_t unit_id);

  size_t site_count_;
  FeatureTable features_;
  RangeSet known_units_, stale_units_;
  // A restarted master lacks the features of the first units that end.
  std::deque<DurationSample> samples_, feature_samples_;
  uint64_t sample_count_ = 0, next_fit_count_ = 1;
  DurationRegression site_regression_, regression_;
  bool is_usable_ = false;
  DurationIndex index_, path_index_;
  bool tracks_paths_ = false;
  std::optional<SourceForecast> source_forecast_;
};

}  // namespace metacomm
