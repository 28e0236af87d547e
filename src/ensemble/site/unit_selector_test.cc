#include "ensemble/site/unit_selector.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

// Units take 10 minutes, and allocations an hour.
class UnitSelectorTest : public testing::Test {
 protected:
  UnitSelectorTest() {
    state_.AddInputs({{.unit_count = 10}});
    state_.SetState({0, 10}, UnitState::kQueued);
    selector_.SetLatestUnitTime(10min);
  }

  RangeSet SelectWithin(Duration remaining_time) {
    worker_.deadline = TimePoint(remaining_time);
    return selector_.SelectUnits(worker_, UnitState::kQueued, 2, {});
  }

  const SchedulerTimings timings_;
  const SiteDirective directive_;
  const SiteLoad load_{.time_limit = 1h};
  SiteState state_;
  WorkerPool pool_{directive_, timings_};
  WorkerPool::Worker& worker_ = pool_.AttachWorker(1, {.rank = 1});
  UnitSelector selector_{timings_, directive_, load_, state_, pool_};
};

TEST_F(UnitSelectorTest, HostStartsOnlyUnitsThatFitUnlessTheyHaveCheckpoints) {
  EXPECT_EQ(SelectWithin(11min), RangeSet(0, 2));
  EXPECT_TRUE(SelectWithin(9min).empty());
  EXPECT_TRUE(selector_.IsTooLateForAnyUnit(worker_, {}));
  selector_.RecordCheckpoints();
  EXPECT_EQ(SelectWithin(9min), RangeSet(0, 2));
}

TEST_F(UnitSelectorTest, EachPreemptionDoublesTheTimeThatARetryNeeds) {
  state_.SetState({3, 5}, UnitState::kRetry);
  state_.ModifyAttempts(3).preemption_count = 2;
  state_.ModifyAttempts(4).preemption_count = 1;
  for (const auto& [time, unit_id] : {std::pair(41min, 3), {39min, 4}, {19min, -1}}) {
    worker_.deadline = TimePoint(time);
    EXPECT_EQ(selector_.SelectRetry(worker_, {}).value_or(-1), unit_id);
  }
}

TEST_F(UnitSelectorTest, NoUnitWaitsBehindOthersThatDoNotFit) {
  state_.AddInputs({{.first_unit = 10, .unit_count = 100}});
  selector_.SetDurations({{DurationIndex::Classify(1), RangeSet::Of(105)}});
  for (const UnitState state : {UnitState::kRetry, UnitState::kReissued, UnitState::kCopy}) {
    state_.SetState({10, 110}, state);
    const auto select_within = [&](Duration remaining_time) {
      worker_.deadline = TimePoint(remaining_time);
      return state == UnitState::kRetry ? selector_.SelectRetry(worker_, {}).value()
                                        : selector_.SelectUnits(worker_, state, 2, {}).front();
    };
    EXPECT_EQ(select_within(1min), 105);
    EXPECT_EQ(select_within(2min), 105);
    EXPECT_EQ(select_within(11min), 10);
  }
}

TEST_F(UnitSelectorTest, RetryWaitsForAnotherWorkerOnlyIfThatHasTimeForIt) {
  WorkerPool::Worker& other = pool_.AttachWorker(2, {.rank = 2});
  SiteLoad load;
  pool_.CountWorkers(load);
  state_.SetState(RangeSet::Of(3), UnitState::kRetry);
  state_.ModifyAttempts(3).failed_ranks = RangeSet::Of(1);
  worker_.deadline = TimePoint(1h);
  other.deadline = TimePoint(11min);
  EXPECT_EQ(selector_.SelectRetry(worker_, {}), std::nullopt);
  other.deadline = TimePoint(9min);
  EXPECT_EQ(selector_.SelectRetry(worker_, {}), 3);
}

TEST_F(UnitSelectorTest, HealthChecksAlternateBetweenTheCanaryAndDescendingUnits) {
  state_.SetCanary(20);
  EXPECT_EQ(selector_.SelectHealthCheck({.failed_check_count = 1}, true, {}), RangeSet::Of(9));
  EXPECT_EQ(selector_.SelectHealthCheck({.failed_check_count = 2}, true, {}), RangeSet());
  EXPECT_EQ(selector_.SelectHealthCheck({.failed_check_count = 3}, true, {}), RangeSet::Of(8));
}

}  // namespace
}  // namespace metacomm
