#include "ensemble/site/stage_health.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

class StageHealthTest : public testing::Test {
 protected:
  static constexpr int32_t kRank = 7;
  static constexpr uint64_t kWorkerCount = 2;

  bool HoldFailure(uint64_t unit_id, Duration time, bool is_single_attempt = false) {
    return health_.HoldFailure(unit_id, {FailureKind::kFailure, is_single_attempt, kRank, TimePoint(time)},
                               TimePoint(time));
  }
  StageHealth::Failures RecordSuccess(Duration start_time, Duration time, int32_t rank = kRank) {
    return health_.RecordSuccess(rank, TimePoint(start_time), TimePoint(time));
  }
  // Holds each retried unit again. Returns when the failure of unit 1 counts.
  Duration FailUntilCounted(Duration time) {
    for (;; time += 1s) {
      for (const auto& [unit_id, failure] : health_.TakeDueFailures(kWorkerCount, TimePoint(time))) {
        if (failure.kind == FailureKind::kFailure) return time;
        HoldFailure(unit_id, time);
      }
    }
  }

  JobDescription job_;
  const SchedulerTimings timings_;
  StageHealth health_{job_, timings_};
};

TEST_F(StageHealthTest, HoldsNoFailureOfAStageThatHasNeverSucceeded) {
  RecordSuccess(0s, 1s, kRank + 1);
  EXPECT_FALSE(HoldFailure(1, 2s));
}

TEST_F(StageHealthTest, OnlyALaterExecutionOfTheStageConfirmsAFailure) {
  RecordSuccess(0s, 1s);
  ASSERT_TRUE(HoldFailure(1, 3s));
  EXPECT_TRUE(RecordSuccess(4s, 5s, kRank + 1).empty());
  EXPECT_TRUE(RecordSuccess(2s, 5s).empty());
  EXPECT_EQ(RecordSuccess(4s, 5s).at(1).kind, FailureKind::kFailure);
}

TEST_F(StageHealthTest, SingleAttemptsThatFailInARowDoNotCount) {
  RecordSuccess(0s, 1s);
  ASSERT_TRUE(HoldFailure(1, 2s, true) && HoldFailure(2, 2s, true));
  EXPECT_EQ(RecordSuccess(3s, 4s).at(1).kind, FailureKind::kNone);
}

TEST_F(StageHealthTest, FailureCountsAfterATimeoutWithoutACanary) {
  RecordSuccess(0s, 1s);
  ASSERT_TRUE(HoldFailure(1, 11s));
  const Duration time = FailUntilCounted(11s);
  EXPECT_NEAR(ToSeconds(time), ToSeconds(11s + timings_.silence_timeout + 10s), 1);
  EXPECT_FALSE(HoldFailure(1, time));
}

TEST_F(StageHealthTest, FailedCanaryExtendsTheTimeoutToStallTimeout) {
  job_.stall_timeout = 1h;
  RecordSuccess(0s, 1s);
  ASSERT_TRUE(HoldFailure(1, 2s));
  ASSERT_EQ(health_.ListUncheckedStages(TimePoint(2s)), std::vector{kRank});
  health_.BeginCheck(kRank);
  EXPECT_TRUE(health_.ListUncheckedStages(TimePoint(3s)).empty());
  health_.RecordFailedCheck(kRank, TimePoint(3s));
  EXPECT_NEAR(ToSeconds(FailUntilCounted(3s)), ToSeconds(2s + 1h), 1);
}

}  // namespace
}  // namespace metacomm
