// Order, admission, copies and the ETA with predicted durations.
#include "scenario_support.h"

namespace metacomm::scheduling {
namespace {

JobShape MakeSkewedShape(double explained, size_t units_per_worker, uint64_t seed = 1) {
  return DrawSkewedShape(seed, DrawMembers(seed, 10'000, 0.8, explained), MakeThreeSites(32),
                         96 * units_per_worker, 5);
}

double MeasureShare(JobModel& model) {
  EXPECT_TRUE(model.RunUntil(10'000));
  return ComputePhysicalLimit(model.shape) / model.GetTime();
}

TEST(PredictionTest, LongUnitsAreNotTheTail) {
  for (const double slowdown : {1, 3}) {
    JobShape shape = MakeSkewedShape(0.95, 15);
    shape.sites[1].slowdown = slowdown;
    JobModel model(shape), id_order_model(shape, {.job = {.keeps_id_order = true}});
    const double share = MeasureShare(model);
    EXPECT_GT(share, slowdown == 1 ? 0.93 : 0.85);
    EXPECT_LT(MeasureShare(id_order_model), share - 0.1) << slowdown;
    EXPECT_LT(model.ComputeWorkRatio(), 1.02);
  }
}

TEST(PredictionTest, SlowSiteGetsTheShortestUnits) {
  JobShape shape = MakeSkewedShape(0.7, 15);
  shape.sites[1].slowdown = 2;
  JobModel model(shape);
  EXPECT_GT(MeasureShare(model), 0.9);
  EXPECT_EQ(CountExecutions(model,
                            [&](const Execution& execution) {
                              return execution.site == 1 && execution.time > 20 &&
                                     shape.units[execution.unit_id].seconds > 20;
                            }),
            0);
}

TEST(PredictionTest, FirstWaveIsNotCopiedBetweenEqualSites) {
  int wasteful_count = 0;
  for (uint64_t seed = 0; seed < 10; ++seed) {
    JobModel model(DrawSkewedShape(seed, DrawMembers(0, 10'000, 1, 0.9), MakeThreeSites(64), 192, 60));
    EXPECT_GT(MeasureShare(model), 0.99);
    EXPECT_LT(model.ComputeWorkRatio(), 1.05) << seed;
    wasteful_count += model.ComputeWorkRatio() > 1.02;
  }
  EXPECT_LE(wasteful_count, 2);
}

// A fifth of the benchmark `heavy-tail`.
TEST(PredictionTest, UnpredictableLongUnitsAtSlowSitesAreCopiedAtTheEnd) {
  std::vector<Member> members = DrawMembers(1, 10'000, 0.2, 0);
  for (size_t index = 0; index < members.size(); index += 100) members[index].seconds *= 30;
  JobShape shape = DrawSkewedShape(1, members, {{34}, MakeRemoteSite(60), MakeRemoteSite(34)}, 40'000, 0.263);
  shape.sites[1].slowdown = 2;
  shape.sites[2].slowdown = 1.4;
  JobModel model(shape);
  EXPECT_GT(MeasureShare(model), 0.92);
  EXPECT_LT(model.ComputeWorkRatio(), 1.02);
}

TEST(PredictionTest, NoInputIsPreviewedTwice) {
  for (const bool has_features : {true, false}) {
    JobShape shape = MakeSkewedShape(0.95, 15);
    if (!has_features) shape.features.clear();
    JobModel model(shape);
    ASSERT_TRUE(model.RunUntil(1000));
    EXPECT_LT(model.input_count, (has_features ? 2.2 : 1.2) * shape.units.size());
  }
}

TEST(PredictionTest, RoundWaitsForItsPreview) {
  JobShape shape = MakeSkewedShape(0.99, 20);
  shape.round_count = 4;
  JobModel model(shape);
  ASSERT_TRUE(model.RunUntil(1000));
  const uint64_t first_unit = 3 * shape.GetRoundSize();
  const double start_time = std::ranges::find_if(model.executions, [&](const Execution& execution) {
                              return execution.unit_id >= first_unit;
                            })->time;
  for (const Execution& execution : model.executions) {
    if (execution.unit_id >= first_unit && shape.units[execution.unit_id].seconds > 15) {
      EXPECT_LT(execution.time, start_time + 0.5) << execution.unit_id;
    }
  }
}

TEST(PredictionTest, RestartedMasterLearnsAgain) {
  JobModel model(MakeSkewedShape(0.95, 20));
  model.RunUntil(15);
  model.RestartMaster();
  EXPECT_GT(MeasureShare(model), 0.93);
}

TEST(PredictionTest, RoundStartsItsLongestUnitsFirstAtTheFastSites) {
  JobShape shape = MakeSkewedShape(0.99, 60);
  shape.round_count = 15;
  shape.sites[1].slowdown = 2;
  JobModel model(shape);
  EXPECT_GT(MeasureShare(model), 0.88);
}

TEST(PredictionTest, UnitsKeepIdOrderFarFromTheEnd) {
  JobModel model(MakeSkewedShape(0.95, 400));
  model.RunUntil(250);
  EXPECT_LT(model.log.saved_units.back(), 1.25 * model.log.saved_units.size());
}

TEST(PredictionTest, UnpredictableUnitsKeepIdOrderAndAreSeldomCopied) {
  for (const size_t units_per_worker : {1, 15}) {
    const JobShape shape = MakeSkewedShape(0, units_per_worker);
    JobModel model(shape), id_order_model(shape, {.job = {.keeps_id_order = true}});
    EXPECT_EQ(MeasureShare(model), MeasureShare(id_order_model));
    EXPECT_LT(model.ComputeWorkRatio(), 1.02);
  }
}

TEST(PredictionTest, ShortUnitThatHangsIsCopiedAgainstItsOwnPrediction) {
  const JobShape shape = MakeSkewedShape(0.95, 15);
  JobModel model(shape, EndWhen(Ending::kHang, [&, has_hung = false](const Execution& execution) mutable {
                   return execution.time > 65 && !std::exchange(has_hung, true);
                 }));
  EXPECT_GT(MeasureShare(model), 0.9);
}

TEST(PredictionTest, ShortUnitsFillAnAllocation) {
  JobShape shape = DrawSkewedShape(1, DrawMembers(1, 10'000, 0.5, 0.99), MakeThreeSites(8), 2400, 5);
  for (SiteShape& site : shape.sites) site.allocation_seconds = 40;
  JobModel model(shape);
  EXPECT_GT(MeasureShare(model), 0.93);
  EXPECT_LT(model.ComputeWorkRatio(), 1.02);
}

TEST(PredictionTest, LongUnitsAvoidASiteWithShortAllocations) {
  JobShape shape = MakeSkewedShape(0.99, 60);
  shape.sites[1].allocation_seconds = 12;
  JobModel model(shape);
  EXPECT_GT(MeasureShare(model), 0.9);
  EXPECT_LT(model.ComputeWorkRatio(), 1.02);
}

TEST(PredictionTest, NoCopyStartsBeforeAnUnstartedUnit) {
  JobShape shape = MakeShape({{40}, MakeRemoteSite(100), MakeRemoteSite(70)}, 6200, {0.005});
  for (size_t unit_id = 6000; unit_id < 6200; ++unit_id) shape.units[unit_id].seconds = 25;
  JobModel model(shape);
  EXPECT_TRUE(model.RunUntil(30));
  EXPECT_LT(model.ComputeWorkRatio(), 1.1);
}

// With these counts, workers have prefetched long units at the time when the first ones become late.
TEST(PredictionTest, NoCopyStartsBeforeAPrefetchedUnit) {
  for (const size_t short_count : {5134, 5201, 6206}) {
    JobShape shape = MakeShape({{40}, MakeRemoteSite(100), MakeRemoteSite(70)}, short_count + 200, {0.005});
    for (size_t index = 0; index < 200; ++index) shape.units[short_count + index].seconds = 25;
    EXPECT_TRUE(JobModel(shape).RunUntil(40)) << short_count;
  }
}

// With these seeds, a site prefetches recalled units when the first ones are late already.
TEST(PredictionTest, NoCopyStartsBeforeARecalledUnit) {
  for (const uint64_t seed : {6, 7, 10, 20, 32, 53, 79, 98}) {
    EventQueue random(seed);
    const size_t short_count = 3000 + random.Draw(6000);
    JobShape shape =
        MakeShape({{40}, MakeRemoteSite(100), MakeRemoteSite(70)}, short_count + 200, {0.005, 56, 24});
    for (UnitShape& unit : shape.units) unit.seconds *= 1 + static_cast<double>(random.Draw(100)) / 100;
    for (size_t index = 0; index < 200; ++index) shape.units[short_count + index].seconds = 25;
    for (const size_t site : {1, 2}) {
      shape.sites[site].cut_start = 0;
      shape.sites[site].cut_end = static_cast<double>(random.Draw(700)) / 1000;
    }
    JobModel model(shape);
    model.RunUntil(13);
    EXPECT_EQ(std::ranges::count(model.execution_counts, 0), 0) << seed;
  }
}

TEST(PredictionTest, SavedResultsOfEqualUnitsFormAPrefix) {
  for (const uint64_t unit_count : {20'000, 200'000}) {
    JobModel model(MakeShape({{17}, MakeRemoteSite(30), MakeRemoteSite(17)}, unit_count, {1}));
    for (const double time : {50, 75, 200}) {
      model.RunUntil(time);
      EXPECT_GE(model.log.saved_units.ranges().begin()->second, 0.9 * model.log.saved_units.size()) << time;
    }
  }
}

// Expects the ETA at `time` to be within 15% of the truth.
void ExpectAccurateEta(JobModel& model, double time) {
  model.RunUntil(time);
  const double eta = model.scheduler().EstimateRemainingSeconds().value_or(0);
  ASSERT_TRUE(model.RunUntil(10'000));
  EXPECT_NEAR(eta / (model.GetTime() - time), 1, 0.15);
}

TEST(EtaTest, UsesThePredictionsOfTheRemainingUnits) {
  JobModel model(MakeSkewedShape(0.95, 30));
  ExpectAccurateEta(model, 90);
}

TEST(EtaTest, IgnoresTheBurstAfterAHealOrARestart) {
  for (const bool is_restart : {false, true}) {
    JobShape shape = MakeShape({{4}, MakeRemoteSite(16)}, 8000, {1});
    shape.sites[1].cut_start = 20;
    shape.sites[1].cut_end = 120;
    JobModel model(shape);
    model.RunUntil(119);
    if (is_restart) model.RestartMaster();
    ExpectAccurateEta(model, 124);
  }
}

TEST(EtaTest, IsBoundedByTheLink) {
  JobModel model(MakeShape({{0}, MakeRemoteSite(32)}, 4000, {0.1, 8, 200'000}));
  ExpectAccurateEta(model, 30);
}

TEST(EtaTest, CountsUnitsThatFail) {
  JobModel model(MakeShape({{8}}, 2000, {1}), EndWhen(Ending::kFailure, [](const Execution& execution) {
                   return execution.unit_id % 3 == 0;
                 }));
  ExpectAccurateEta(model, 40);
}

}  // namespace
}  // namespace metacomm::scheduling
