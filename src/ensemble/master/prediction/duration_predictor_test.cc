#include "ensemble/master/prediction/duration_predictor.h"

#include <gtest/gtest.h>

#include <cmath>
#include <queue>
#include <random>

namespace metacomm {
namespace {

TEST(DurationPredictorTest, MemberNumberDoesNotBiasPredictionsOfManyWorkers) {
  constexpr uint64_t kWorkerCount = 20'000, kStartedCount = 8 * kWorkerCount, kUnitCount = 2 * kStartedCount;
  std::mt19937_64 random(1);
  std::normal_distribution<double> normal;
  DurationPredictor predictor(1);
  std::vector<double> seconds;
  for (uint64_t unit_id = 0; unit_id < kUnitCount; ++unit_id) {
    const double parameter = std::exp(0.6 * normal(random));
    seconds.push_back(10 * parameter * std::exp(0.3 * normal(random)));
    predictor.AddFeatures(unit_id, {static_cast<float>(unit_id), static_cast<float>(parameter)});
  }
  using End = std::pair<double, uint64_t>;
  std::priority_queue<End, std::vector<End>, std::greater<>> ends;
  for (uint64_t unit_id = 0; unit_id < kStartedCount; ++unit_id) {
    double start_time = 0;
    if (ends.size() == kWorkerCount) {
      const auto [end_time, ended_unit] = ends.top();
      ends.pop();
      predictor.AddSample(ended_unit, 0, seconds[ended_unit], kWorkerCount);
      start_time = end_time;
    }
    ends.emplace(start_time + seconds[unit_id], unit_id);
  }
  do predictor.UpdatePredictions();
  while (predictor.has_stale_predictions());

  const std::vector<double> predictions = predictor.SamplePredictions({kStartedCount, kUnitCount});
  ASSERT_FALSE(predictions.empty());
  EXPECT_NEAR(predictions[predictions.size() / 2] * predictor.regression().GetSiteFactor(0), 10, 2);
}

}  // namespace
}  // namespace metacomm
