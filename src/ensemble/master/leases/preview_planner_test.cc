#include "ensemble/master/leases/preview_planner.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

// A restarted master, whose site has claimed units without features.
class PreviewPlannerTest : public testing::Test {
 protected:
  PreviewPlannerTest() {
    sites_[0].load.worker_count = 4;
    sites_[0].leases.SetState({100, 110}, LeaseState::kStarted);
    planner_.RecordInputs(1, 8, 1us);
  }

  void RecordDurations(double seconds, double spread) {
    for (uint64_t unit_id = 0; unit_id < 64; ++unit_id) {
      const double duration = seconds * (1 + spread * static_cast<double>(unit_id % 8));
      predictor_.AddFeatures(unit_id, {1});
      predictor_.AddSample(unit_id, 0, duration, 4);
      planner_.RecordExecutions(0, 1, FromSeconds(duration));
    }
    predictor_.UpdatePredictions();
  }

  const JobDescription job_{.sites = {{"home", 1, 4}}};
  const SchedulerTimings timings_;
  const OpenRound round_{.units = {0, 200}, .end_unit = 200, .unleased_units = {110, 200}};
  std::vector<SiteRecord> sites_{1, SiteRecord(timings_)};
  DurationPredictor predictor_{1};
  LeasePlanner planner_{sites_, predictor_, timings_, false};
  PreviewPlanner previews_{job_, timings_, round_, sites_, predictor_, planner_};
};

TEST_F(PreviewPlannerTest, OnePreviewRunsAtATimeAndNoneWhileASiteAwaitsInputs) {
  RecordDurations(60, 1);
  const PreviewPlanner::Plan plan = previews_.PlanPreview({});
  EXPECT_EQ(plan.units, RangeSet(100, 110));
  EXPECT_TRUE(plan.delays_leases);
  EXPECT_TRUE(previews_.PlanPreview({}).units.empty());
  previews_.RecordPreview(10, 10us);
  sites_[0].input_request_count = 1;
  EXPECT_TRUE(previews_.PlanPreview({}).units.empty());
  sites_[0].input_request_count = 0;
  EXPECT_FALSE(previews_.PlanPreview({}).units.empty());
}

TEST_F(PreviewPlannerTest, EqualUnitsGetNoPreview) {
  RecordDurations(60, 0);
  EXPECT_TRUE(previews_.NeedsFeatures());
  EXPECT_TRUE(previews_.PlanPreview({}).units.empty());
}

TEST_F(PreviewPlannerTest, ShortUnitsNeedNoFeatures) {
  RecordDurations(0.001, 1);
  EXPECT_FALSE(previews_.NeedsFeatures());
}

}  // namespace
}  // namespace metacomm
