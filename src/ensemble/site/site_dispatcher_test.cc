#include "ensemble/site/site_dispatcher.h"

#include <gtest/gtest.h>

#include <csignal>
#include <ctime>

namespace metacomm {
namespace {

struct StopCounter : DispatcherEnvironment {
  void Send(const Peer& /*peer*/, TrafficClass /*traffic_class*/, const Message& message) override {
    stop_count += std::holds_alternative<WorkerStop>(message) ? 1 : 0;
  }
  std::vector<LinkReport> GetLinkReports() override { return {}; }

  int stop_count = 0;
};

class SiteDispatcherTest : public testing::Test {
 protected:
  explicit SiteDispatcherTest(Duration reissue_timeout = 60s)
      : context_{.job = {.reissue_timeout = reissue_timeout, .sites = {{}}}} {
    dispatcher_.ResetSession(true, now_);
  }

  // Rank 1 attaches with a unit that the master then reports as finished.
  void AttachLosingCopy() {
    dispatcher_.HandleWorkerMessage(1, {.rank = 1}, WorkerAttach{.units = RangeSet::Of(5)}, now_);
    dispatcher_.DispatchUnits(now_);
    dispatcher_.HandleMasterMessage(session_,
                                    SiteDirective{.finished_units = RangeSet::Of(5), .unit_time = 7s}, now_);
  }

  ProcessContext context_;
  SiteState state_;
  StopCounter environment_;
  SessionId session_;
  TimePoint now_ = TimePoint() + 1h;
  SiteDispatcher dispatcher_{
      context_, 1, state_, environment_, [this](const SessionId& id, const Message&) { session_ = id; },
      now_};
};

// A master that has just taken over knows no duration, and assumes twice the age of the oldest execution.
TEST_F(SiteDispatcherTest, AssumedUnitTimeDoesNotStopAWorkerThatHasJustStartedALosingCopy) {
  AttachLosingCopy();
  dispatcher_.DispatchUnits(now_ + 10ms);
  EXPECT_EQ(environment_.stop_count, 0);
  dispatcher_.DispatchUnits(now_ + 2s);
  EXPECT_EQ(environment_.stop_count, 1);
}

TEST_F(SiteDispatcherTest, LosingCopyWithSideEffectsIsNotStopped) {
  AttachLosingCopy();
  dispatcher_.HandleMasterMessage(session_, SiteDirective{.unit_time = 7s, .has_side_effects = true}, now_);
  dispatcher_.DispatchUnits(now_ + 2s);
  EXPECT_EQ(environment_.stop_count, 0);
}

TEST_F(SiteDispatcherTest, WorkerThatHasMissedItsStopIsStoppedAgainAfterItAttaches) {
  for (int round = 1; round <= 2; ++round) {
    now_ += 3s;
    AttachLosingCopy();
    dispatcher_.DispatchUnits(now_ + 2s);
    EXPECT_EQ(environment_.stop_count, round);
  }
}

TEST_F(SiteDispatcherTest, LeasesOfAnEarlierLaunchWaitForTheMaster) {
  state_.AddInputs(MakeInputBlocks({0, 1}, [](uint64_t, Bytes& output) { output.push_back(0); }));
  state_.SetState({0, 1}, UnitState::kQueued);
  dispatcher_.HandleWorkerMessage(1, {.rank = 1}, WorkerAttach{}, now_);
  dispatcher_.HandleWorkerMessage(1, {.rank = 1}, WorkerProgress{.requested_count = 1}, now_);
  dispatcher_.DispatchUnits(now_ += 1h);
  EXPECT_TRUE(state_.leases()[UnitState::kStarted].empty());
  dispatcher_.HandleMasterMessage(session_, SiteDirective{.unit_time = 1s}, now_);
  dispatcher_.DispatchUnits(now_);
  EXPECT_TRUE(state_.leases()[UnitState::kStarted].Contains(0));
}

TEST_F(SiteDispatcherTest, DueUnitThatIsReturnedUnstartedStillPrecedesTheQueue) {
  constexpr uint64_t kLongUnitId = 9;
  dispatcher_.DispatchUnits(now_);
  Lease lease{.inputs = MakeInputBlocks({0, 10}, [](uint64_t, Bytes& output) { output.push_back(0); })};
  lease.durations[DurationIndex::Classify(100)] = RangeSet::Of(kLongUnitId);
  dispatcher_.HandleMasterMessage(session_, lease, now_);
  dispatcher_.HandleMasterMessage(session_, SiteDirective{.unit_time = 1s, .durations = {.due_seconds = 10}},
                                  now_);
  const auto request_unit = [&](Rank rank) {
    dispatcher_.HandleWorkerMessage(rank, {.rank = rank}, WorkerAttach{}, now_);
    dispatcher_.HandleWorkerMessage(rank, {.rank = rank}, WorkerProgress{.requested_count = 1}, now_);
    dispatcher_.DispatchUnits(now_);
  };
  request_unit(1);
  request_unit(2);  // Its search passes the started unit.
  ASSERT_TRUE(state_.leases()[UnitState::kStarted].Contains(kLongUnitId));
  dispatcher_.HandleWorkerMessage(1, {.rank = 1},
                                  UnitReturn{RangeSet::Of(kLongUnitId), ReturnReason::kUnstarted}, now_);
  ASSERT_TRUE(state_.leases()[UnitState::kQueued].Contains(kLongUnitId));
  request_unit(3);
  EXPECT_TRUE(state_.leases()[UnitState::kStarted].Contains(kLongUnitId));
}

TEST_F(SiteDispatcherTest, DeathsOfOneHostTakeLessProcessorTimeThanTheStartOfTheSite) {
  const std::clock_t start_time = std::clock();
  for (Rank rank = 1; rank <= 102'400; ++rank)
    dispatcher_.HandleWorkerMessage(rank, {.rank = rank}, WorkerAttach{.units = RangeSet::Of(rank)}, now_);
  const std::clock_t death_time = std::clock();
  testing::internal::CaptureStderr();
  for (Rank rank = 1; rank <= 2560; ++rank) dispatcher_.HandleWorkerDeath({rank, 0}, std::nullopt, now_);
  testing::internal::GetCapturedStderr();
  EXPECT_LT(std::clock() - death_time, death_time - start_time);
  EXPECT_EQ(state_.attempts().size(), 2560);
}

// A site whose only unit was at rank 1, which has just been killed.
class ReissueTest : public SiteDispatcherTest {
 protected:
  static constexpr uint64_t kUnitId = 5;

  ReissueTest() : SiteDispatcherTest(JobDescription().reissue_timeout) {
    dispatcher_.DispatchUnits(now_);
    LeaseUnit(LeaseKind::kOriginal);
    dispatcher_.HandleMasterMessage(session_, SiteDirective{.unit_time = 1s}, now_);
    RequestUnit(1);
    dispatcher_.DispatchUnits(now_ += 200ms);
    dispatcher_.HandleWorkerDeath({1, 0}, ExitNotice{.signal = SIGKILL}, now_);
  }

  void LeaseUnit(LeaseKind kind, uint64_t unit_id = kUnitId) {
    const auto make_input = [](uint64_t /*unit_id*/, Bytes& output) { output.push_back(0); };
    dispatcher_.HandleMasterMessage(session_, Lease{kind, MakeInputBlocks(RangeSet::Of(unit_id), make_input)},
                                    now_);
  }
  void RequestUnit(Rank rank) {
    dispatcher_.HandleWorkerMessage(rank, {.rank = rank}, WorkerAttach{}, now_);
    dispatcher_.HandleWorkerMessage(rank, {.rank = rank}, WorkerProgress{.requested_count = 1}, now_);
    dispatcher_.DispatchUnits(now_);
  }
  bool HasState(UnitState state) const { return state_.leases()[state].Contains(kUnitId); }
};

TEST_F(ReissueTest, RecallTakesAReissuedUnitOnlyAfterRestartTime) {
  const SiteDirective recall{.recalled_units = RangeSet::Of(kUnitId)};
  dispatcher_.HandleMasterMessage(session_, recall, now_ + 2s);
  EXPECT_TRUE(HasState(UnitState::kReissued));
  dispatcher_.HandleMasterMessage(session_, recall, now_ + 3s);
  EXPECT_TRUE(HasState(UnitState::kReturning));
}

TEST_F(ReissueTest, NewGenerationEndsTheLeaseOfADeliveredUnitOnlyIfItDiscardsThat) {
  RequestUnit(2);
  WorkerProgress progress;
  progress.delivered_units = RangeSet::Of(kUnitId);
  dispatcher_.HandleWorkerMessage(2, {.rank = 2}, progress, now_);
  EnsembleDescription ensemble;
  for (const uint64_t discarded_id : {kUnitId + 2, kUnitId + 1, kUnitId}) {
    ensemble.hash = ++ensemble.generation;
    ensemble.discards.AddGeneration(ensemble.generation, RangeSet::Of(discarded_id));
    dispatcher_.DispatchUnits(now_ += 200ms);
    dispatcher_.HandleMasterMessage(session_, ensemble, now_);
    EXPECT_EQ(HasState(UnitState::kStarted), discarded_id != kUnitId);
  }
}

TEST_F(ReissueTest, RecallLeavesTheRunningUnitOfAKilledWorker) {
  RequestUnit(2);
  dispatcher_.HandleWorkerDeath({2, 0}, ExitNotice{.signal = SIGKILL, .running_unit = kUnitId}, now_ += 10s);
  dispatcher_.HandleMasterMessage(session_, SiteDirective{.recalled_units = RangeSet::Of(kUnitId)}, now_);
  EXPECT_TRUE(HasState(UnitState::kRetry));
}

TEST_F(ReissueTest, CopyThatStartedDuringAWorkersSilenceIsItsReissue) {
  RequestUnit(2);
  dispatcher_.HandleWorkerMessage(2, {.rank = 2}, WorkerProgress{}, now_);
  LeaseUnit(LeaseKind::kCopy);
  now_ += 100ms;
  RequestUnit(3);
  dispatcher_.HandleWorkerDeath({2, 0}, std::nullopt, now_);
  EXPECT_TRUE(HasState(UnitState::kStarted));
}

TEST_F(ReissueTest, ReissuedUnitThatADrainingWorkerReturnsStillPrecedesTheQueue) {
  RequestUnit(2);
  dispatcher_.HandleWorkerMessage(2, {.rank = 2}, WorkerProgress{.is_draining = true}, now_);
  dispatcher_.HandleWorkerMessage(2, {.rank = 2}, UnitReturn{RangeSet::Of(kUnitId)}, now_);
  EXPECT_TRUE(HasState(UnitState::kReissued));
}

TEST_F(ReissueTest, LostConnectionAtTheTimeLimitIsAPreemption) {
  RequestUnit(2);
  dispatcher_.HandleWorkerMessage(2, {.rank = 2}, WorkerProgress{.host_time = {{2s, 1h}}}, now_);
  dispatcher_.HandleWorkerDisconnected(2, now_);
  dispatcher_.DispatchUnits(now_ += 1s);
  EXPECT_TRUE(HasState(UnitState::kStarted));
  dispatcher_.DispatchUnits(now_ += 1s);
  EXPECT_TRUE(HasState(UnitState::kRetry));
  EXPECT_EQ(state_.deaths().count, 1);
}

TEST_F(ReissueTest, PreemptedUnitNeedsTwiceItsPredictedTime) {
  const auto request_unit = [&](Rank rank, Duration remaining_time) {
    dispatcher_.HandleWorkerMessage(rank, {.rank = rank}, WorkerAttach{}, now_);
    WorkerProgress progress{.requested_count = 1};
    progress.host_time = {remaining_time, 1h};
    dispatcher_.HandleWorkerMessage(rank, {.rank = rank}, progress, now_);
    dispatcher_.DispatchUnits(now_);
  };
  SiteDirective directive{.unit_time = 10s};
  directive.durations.is_measured = true;
  dispatcher_.HandleMasterMessage(session_, directive, now_);
  request_unit(2, 15s);
  ASSERT_TRUE(HasState(UnitState::kStarted));
  dispatcher_.HandleWorkerMessage(2, {.rank = 2},
                                  UnitReturn{RangeSet::Of(kUnitId), ReturnReason::kPreemption}, now_);
  request_unit(3, 15s);
  EXPECT_TRUE(HasState(UnitState::kRetry));
  request_unit(4, 25s);
  EXPECT_TRUE(HasState(UnitState::kStarted));
}

TEST_F(ReissueTest, UnitThatIsPreemptedAfterItsCheckpointDoesNotOutlastTheSite) {
  RequestUnit(2);
  const auto send = [&](const Message& message) {
    dispatcher_.HandleWorkerMessage(2, {.rank = 2}, message, now_);
  };
  send(WorkerProgress{.host_time = {{60s, 60s}}});
  WorkerProgress progress{.running_time = 59s};
  progress.checkpoints.push_back({.kind = CheckpointReport::kStored, .progress = 59s, .unit_id = kUnitId});
  now_ += 59s;
  send(progress);
  progress = {.running_time = 60s};
  progress.is_draining = true;
  now_ += 1s;
  send(progress);
  send(UnitReturn{RangeSet::Of(kUnitId), ReturnReason::kPreemption});
  EXPECT_TRUE(HasState(UnitState::kRetry));
}

// An outage may have ended while the worker was idle.
TEST_F(ReissueTest, SuccessAfterAnIdlePeriodConfirmsNoLoss) {
  const uint32_t loss_count = GetMaxLossCount(context_.job.max_attempts) - 2;
  state_.ModifyAttempts(kUnitId).loss_count = loss_count;
  const auto send = [&](const Message& message) {
    dispatcher_.HandleWorkerMessage(2, {.rank = 2}, message, now_);
  };
  RequestUnit(2);
  send(UnitReturn{RangeSet::Of(kUnitId), ReturnReason::kInterruption});
  ASSERT_TRUE(HasState(UnitState::kUnconfirmed));
  send(WorkerProgress{.requested_count = 1});
  now_ += 4s;
  LeaseUnit(LeaseKind::kOriginal, kUnitId + 1);
  dispatcher_.DispatchUnits(now_);
  send(WorkerProgress{.executed_count = 1});
  EXPECT_TRUE(HasState(UnitState::kReturning));
  EXPECT_EQ(state_.GetAttempts(kUnitId).loss_count, loss_count);
}

TEST_F(ReissueTest, RevalidatedLeasesWaitWhileTheMasterRejectsTheSession) {
  dispatcher_.RevalidateLeases(true, now_);
  for (int count = 0; count < 5; ++count) {
    now_ += 1s;
    RequestUnit(2);
    dispatcher_.HandleMasterMessage(session_, SessionRejection{}, now_);
  }
  EXPECT_TRUE(HasState(UnitState::kReissued));
  // The site does not depend on the master.
  dispatcher_.DispatchUnits(now_ += 3s);
  EXPECT_TRUE(HasState(UnitState::kStarted));
}

TEST_F(ReissueTest, PauseDelaysNoUnitWhileTheMasterIsSilent) {
  now_ += 1min;
  dispatcher_.RevalidateLeases(true, now_);
  RequestUnit(2);
  EXPECT_TRUE(HasState(UnitState::kStarted));
}

TEST_F(ReissueTest, WithoutACanaryOrTheMasterAUnitIsAProbeOncePerSilenceTimeout) {
  dispatcher_.ResetSession(false, now_);
  const auto count_failures = [&](Duration duration) {
    int count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 200ms) {
      RequestUnit(2);
      if (!HasState(UnitState::kStarted)) continue;
      ++count;
      const UnitReturn failure{RangeSet::Of(kUnitId), ReturnReason::kHostFault};
      dispatcher_.HandleWorkerMessage(2, {.rank = 2}, failure, now_);
    }
    return count;
  };
  EXPECT_EQ(count_failures(9s), kBreakerThreshold + 1);
  EXPECT_EQ(count_failures(10s), 1);
}

TEST_F(ReissueTest, DeathOfAWorkerThatWasReplacedDoesNotReissueItsUnitAgain) {
  RequestUnit(2);
  dispatcher_.DispatchUnits(now_ += 300ms);
  ASSERT_TRUE(HasState(UnitState::kReissued));
  RequestUnit(3);
  dispatcher_.HandleWorkerDeath({2, 0}, std::nullopt, now_);
  EXPECT_TRUE(HasState(UnitState::kStarted));
  dispatcher_.HandleWorkerDeath({3, 0}, std::nullopt, now_);
  EXPECT_TRUE(HasState(UnitState::kRetry));
}

}  // namespace
}  // namespace metacomm
