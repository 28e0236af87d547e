#include "ensemble/site/site_dispatcher.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace metacomm
