#include "ensemble/site/site_dispatcher.h"

#include <gtest/gtest.h>

#include <csignal>

namespace metacomm {
namespace {

struct StopCounter : DispatcherEnvironment {
  void Send(const Peer& /*peer*/, TrafficClass /*traffic_class*/, const Message& message) override {
    stop_count += std::holds_alternative<WorkerStop>(message) ? 1 : 0;
  }
  std::vector<LinkReport> GetLinkReports() override { return {}; }

  int stop_count = 0;
};

// A master that has just taken over knows no duration, and assumes twice the age of the oldest execution.
TEST(SiteDispatcherTest, AssumedUnitTimeDoesNotStopAWorkerThatHasJustStartedALosingCopy) {
  ProcessContext context;
  context.job.reissue_timeout = 60s;
  SiteState state;
  StopCounter environment;
  SessionId session;
  const TimePoint start_time = TimePoint() + 1h;
  SiteDispatcher dispatcher(
      context, 1, state, environment, [&](const SessionId& id, const Message&) { session = id; }, start_time);
  dispatcher.ResetSession(true, start_time);
  dispatcher.HandleWorkerMessage(1, {.rank = 1}, WorkerAttach{.units = RangeSet::Of(5)}, start_time);
  dispatcher.DispatchUnits(start_time);
  dispatcher.HandleMasterMessage(session, SiteDirective{.finished_units = RangeSet::Of(5), .unit_time = 7s},
                                 start_time);
  dispatcher.DispatchUnits(start_time + 10ms);
  EXPECT_EQ(environment.stop_count, 0);
  dispatcher.DispatchUnits(start_time + 2s);
  EXPECT_EQ(environment.stop_count, 1);
}

TEST(SiteDispatcherTest, WorkerThatHasMissedItsStopIsStoppedAgainAfterItAttaches) {
  ProcessContext context;
  context.job.reissue_timeout = 60s;
  SiteState state;
  StopCounter environment;
  SessionId session;
  const TimePoint start_time = TimePoint() + 1h;
  SiteDispatcher dispatcher(
      context, 1, state, environment, [&](const SessionId& id, const Message&) { session = id; }, start_time);
  dispatcher.ResetSession(true, start_time);
  for (int round = 1; round <= 2; ++round) {
    const TimePoint now = start_time + round * 3s;
    dispatcher.HandleWorkerMessage(1, {.rank = 1}, WorkerAttach{.units = RangeSet::Of(5)}, now);
    dispatcher.DispatchUnits(now);
    dispatcher.HandleMasterMessage(session, SiteDirective{.finished_units = RangeSet::Of(5), .unit_time = 7s},
                                   now);
    dispatcher.DispatchUnits(now + 2s);
    EXPECT_EQ(environment.stop_count, round);
  }
}

// A site whose only unit was at rank 1, which has just been killed.
class ReissueTest : public testing::Test {
 protected:
  static constexpr uint64_t kUnitId = 5;

  ReissueTest() {
    dispatcher_.ResetSession(true, now_);
    dispatcher_.DispatchUnits(now_);
    const auto make_input = [](uint64_t /*unit_id*/, Bytes& output) { output.push_back(0); };
    dispatcher_.HandleMasterMessage(
        session_, Lease{.inputs = MakeInputBlocks(RangeSet::Of(kUnitId), make_input)}, now_);
    dispatcher_.HandleMasterMessage(session_, SiteDirective{.unit_time = 1s}, now_);
    RequestUnit(1);
    dispatcher_.DispatchUnits(now_ += 200ms);
    dispatcher_.HandleWorkerDeath({1, 0}, ExitNotice{.signal = SIGKILL}, now_);
  }

  void RequestUnit(Rank rank) {
    dispatcher_.HandleWorkerMessage(rank, {.rank = rank}, WorkerAttach{}, now_);
    dispatcher_.HandleWorkerMessage(rank, {.rank = rank}, WorkerProgress{.requested_count = 1}, now_);
    dispatcher_.DispatchUnits(now_);
  }
  bool HasState(UnitState state) const { return state_.leases()[state].Contains(kUnitId); }

  ProcessContext context_;
  SiteState state_;
  StopCounter environment_;
  SessionId session_;
  TimePoint now_ = TimePoint() + 1h;
  SiteDispatcher dispatcher_{
      context_, 1, state_, environment_, [this](const SessionId& id, const Message&) { session_ = id; },
      now_};
};

TEST_F(ReissueTest, RecallTakesAReissuedUnitOnlyAfterReportInterval) {
  const SiteDirective recall{.recalled_units = RangeSet::Of(kUnitId)};
  dispatcher_.HandleMasterMessage(session_, recall, now_ + 10ms);
  EXPECT_TRUE(HasState(UnitState::kReissued));
  dispatcher_.HandleMasterMessage(session_, recall, now_ + 1s);
  EXPECT_TRUE(HasState(UnitState::kReturning));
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
