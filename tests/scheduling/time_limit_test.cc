// Admission under time limits, and units that a site cannot complete.
#include "scenario_support.h"

namespace metacomm::scheduling {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(TimeLimitTest, NoUnitStartsThatTheLimitWouldEnd) {
  JobModel model(MakeShape({{.worker_count = 8, .allocation_seconds = 20}}, 80, {12}));
  EXPECT_TRUE(EndsWithin(model, 10 * (12.05 + kRestartSeconds), 80));
}

TEST(TimeLimitTest, NewHostStartsAUnitThatBarelyFits) {
  JobModel model(MakeShape({{.worker_count = 2, .allocation_seconds = 20}}, 10, {19.4}));
  EXPECT_TRUE(EndsWithin(model, 5 * (20 + kRestartSeconds), 10));
}

TEST(TimeLimitTest, UnitsLeaveASiteWhoseAllocationsTheyOutlast) {
  for (const bool is_known : {true, false}) {
    JobShape shape = MakeShape({{20}, MakeRemoteSite(10)}, 60, {6});
    shape.sites[1].allocation_seconds = 4;
    shape.sites[1].is_time_limit_known = is_known;
    JobModel model(shape);
    EXPECT_TRUE(EndsWithin(model, is_known ? 25 : 32, 120)) << is_known;
  }
}

TEST(TimeLimitTest, UnitsLeaveASiteThatKillsThem) {
  JobModel model(MakeShape({{20}, MakeRemoteSite(10)}, 60, {6}),
                 {.get_behaviour = [](const Execution& execution) {
                   return execution.site == 1 ? Behaviour{Ending::kKill, 5} : Behaviour{};
                 }});
  EXPECT_TRUE(EndsWithin(model, 32, 120));
}

TEST(TimeLimitTest, UnitsWithSideEffectsLeaveASiteThatKillsThem) {
  JobModel model(MakeShape({{20}, MakeRemoteSite(10)}, 60, {6}),
                 {.get_behaviour =
                      [](const Execution& execution) {
                        return execution.site == 1 ? Behaviour{Ending::kKill, 5} : Behaviour{};
                      },
                  .has_side_effects = true});
  EXPECT_TRUE(EndsWithin(model, 45, 150));
}

TEST(TimeLimitTest, ThirdKillIsReissuedWithoutTheMaster) {
  JobShape shape = MakeShape({{0}, MakeRemoteSite(1)}, 1, {10});
  shape.sites[1].kills = {{0, 1}, {0, 2}, {0, 3}};
  shape.sites[1].cut_start = 3.05;
  JobModel model(shape);
  model.RunUntil(4);
  EXPECT_EQ(model.executions.size(), 4);
}

TEST(TimeLimitTest, OtherUnitsFinishIfOneOutlastsEverySite) {
  for (const bool is_known : {true, false}) {
    JobShape shape =
        MakeShape({{.worker_count = 2, .allocation_seconds = 10, .is_time_limit_known = is_known}}, 12, {1});
    shape.units[0].seconds = shape.units[1].seconds = 1000;
    JobModel model(shape, {.job = {.stall_timeout = 30s}});
    model.RunUntil(60);
    EXPECT_EQ(model.log.saved_units, RangeSet(2, 12));
    EXPECT_THAT(model.failures, testing::IsEmpty());
    EXPECT_THAT(model.scheduler().ListWarnings(), ElementsAre(HasSubstr("2 units, such as unit 0")));
    if (!is_known) continue;
    EXPECT_EQ(model.executions.size(), 12);
    EXPECT_EQ(model.scheduler().CountStartableUnits(0), 0);
    EXPECT_TRUE(model.scheduler().HasStallTimedOut());
  }
}

TEST(TimeLimitTest, UnitsWithCheckpointsRunThroughAllocationsAndKills) {
  for (const bool is_killed : {false, true}) {
    JobShape shape = MakeShape({{4}, MakeRemoteSite(4)}, 24, {1800});
    for (SiteShape& site : shape.sites) {
      if (!is_killed) site.allocation_seconds = 600;
      for (uint32_t index = 0; is_killed && index < 400; ++index)
        site.kills.push_back({index % 4, 25.0 * index});
    }
    JobModel model(shape, {.checkpoint_seconds = is_killed ? 3.9 : 19.9});
    EXPECT_TRUE(EndsWithin(model, 3 * 1800 / 0.95, 500)) << is_killed;
    EXPECT_LT(model.ComputeWorkRatio(), 1.04);
  }
}

TEST(TimeLimitTest, UnitWithCheckpointsUsesTheRestOfAnAllocation) {
  JobModel model(MakeShape({{.worker_count = 1, .allocation_seconds = 60}}, 2, {40}),
                 {.checkpoint_seconds = 3.9});
  ASSERT_TRUE(EndsWithin(model, 85, 3));
  EXPECT_EQ(model.executions[1].restart_count, 0);
}

}  // namespace
}  // namespace metacomm::scheduling
