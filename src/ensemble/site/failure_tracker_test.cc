#include "ensemble/site/failure_tracker.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

class FailureTrackerTest : public testing::Test, FailureTracker::Environment, DispatcherEnvironment {
 protected:
  FailureTrackerTest() {
    context_.job.max_attempts = 3;
    state_.AddInputs({{.unit_count = 10}});
    state_.SetState({0, 10}, UnitState::kStarted);
  }

  void Fail(uint64_t unit_id, ReturnReason reason = ReturnReason::kFailure) {
    failures_.RecordFailure(worker_, unit_id, reason, "the cause", {});
  }
  bool HasState(uint64_t unit_id, UnitState state) const { return state_.leases()[state].Contains(unit_id); }

  void RestartWorker(WorkerPool::Worker& /*worker*/) override { ++restart_count_; }
  void RequestReport() override {}
  void RequireConfirmation() override { directive_.confirms_failures = true; }
  void Send(const Peer& /*peer*/, TrafficClass /*traffic_class*/, const Message& /*message*/) override {}
  std::vector<LinkReport> GetLinkReports() override { return {}; }

  ProcessContext context_;
  const SchedulerTimings timings_;
  SiteDirective directive_;
  const SiteLoad load_;
  SiteState state_;
  WorkerPool pool_{directive_, timings_};
  WorkerPool::Worker& worker_ = pool_.AttachWorker(1, {.rank = 1});
  MasterSession session_{context_, 1, state_, pool_, *this, timings_, {}};
  FailureTracker failures_{context_.job, timings_, directive_, load_, state_, pool_, session_, *this};
  int restart_count_ = 0;
};

TEST_F(FailureTrackerTest, FailureThatLeavesOneAttemptCountsAfterTheWorkersNextSuccess) {
  Fail(3);
  EXPECT_TRUE(HasState(3, UnitState::kRetry));
  Fail(3);
  EXPECT_TRUE(HasState(3, UnitState::kUnconfirmed));
  EXPECT_EQ(state_.GetAttempts(3).failure_count, 1);
  failures_.RecordSuccess(worker_, 0, {});
  EXPECT_EQ(state_.GetAttempts(3).failure_count, 2);
  EXPECT_TRUE(HasState(3, UnitState::kReturning));
}

TEST_F(FailureTrackerTest, OpenBreakerCountsNoFailureAndRestartsItsWorker) {
  for (uint64_t unit_id = 0; unit_id <= kBreakerThreshold; ++unit_id) Fail(unit_id);
  EXPECT_EQ(failures_.retry_count(), kBreakerThreshold);
  EXPECT_TRUE(HasState(kBreakerThreshold, UnitState::kQueued));
  EXPECT_EQ(restart_count_, 1);
}

TEST_F(FailureTrackerTest, FirstHostFaultIsALossEvenIfFailuresNeedNoConfirmation) {
  directive_.confirms_failures = false;
  Fail(3, ReturnReason::kHostFault);
  EXPECT_EQ(state_.GetAttempts(3).loss_count, 1);
  EXPECT_TRUE(failures_.IsRecovering(TimePoint(timings_.silence_timeout - 1ms)));
  EXPECT_FALSE(failures_.IsRecovering(TimePoint(timings_.silence_timeout)));
}

}  // namespace
}  // namespace metacomm
