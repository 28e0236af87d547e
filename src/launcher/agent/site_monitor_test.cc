#include "launcher/agent/site_monitor.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

class SiteMonitorTest : public testing::Test {
 protected:
  static JobDescription MakeJob() {
    JobDescription job{.reissue_timeout = 10s,
                       .site_autonomy = 1h,
                       .sites = {{.gateways = std::vector<GatewayDescription>(4), .spare_gateway_count = 2}}};
    job.sites[0].gateway_hosts = {"g0", "g1", "g2", "g3"};
    return job;
  }

  void ConnectGateways(std::initializer_list<size_t> indexes, const RunState& state = {.has_master = true}) {
    for (const size_t index : indexes) monitor_.HandleRunState(index, state);
  }

  void AdvanceTime(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;)
      monitor_.AdvanceTime(now_ += SiteMonitor::kUpdateInterval);
  }

  TimePoint now_;
  SiteMonitor monitor_{MakeJob(), 0, "node", now_};
};

TEST_F(SiteMonitorTest, EachLostGatewayStartsOneSpare) {
  ConnectGateways({0, 1});
  AdvanceTime(1min);
  monitor_.HandleDisconnection(0);
  AdvanceTime(5s);
  EXPECT_FALSE(monitor_.IsSpareNeeded(2));
  AdvanceTime(2s);
  EXPECT_TRUE(monitor_.IsSpareNeeded(2));
  ConnectGateways({2});
  AdvanceTime(1min);
  EXPECT_FALSE(monitor_.IsSpareNeeded(3));
  monitor_.HandleDisconnection(1);
  AdvanceTime(12s);
  EXPECT_TRUE(monitor_.IsSpareNeeded(3));
}

TEST_F(SiteMonitorTest, OwnPauseDoesNotCount) {
  ConnectGateways({0, 1});
  AdvanceTime(1s);
  monitor_.HandleDisconnection(0);
  monitor_.HandleDisconnection(1);
  monitor_.AdvanceTime(now_ += 5h);
  EXPECT_FALSE(monitor_.IsSpareNeeded(2));
  EXPECT_FALSE(monitor_.DescribeLossOfRun());
}

TEST_F(SiteMonitorTest, EndOutlivesTheGateways) {
  ConnectGateways({0}, {.has_ended = true});
  monitor_.HandleDisconnection(0);
  EXPECT_FALSE(monitor_.GetFinalState());
  AdvanceTime(3h);
  EXPECT_TRUE(monitor_.GetFinalState());
  EXPECT_FALSE(monitor_.IsSpareNeeded(2));
  EXPECT_TRUE(monitor_.DescribeLossOfRun()) << "a holder may still have missed the outcome";
}

TEST_F(SiteMonitorTest, SpareWithoutMasterDoesNotHideMissedEnd) {
  AdvanceTime(19min);
  EXPECT_FALSE(monitor_.DescribeLossOfRun()) << "the gateways may be started later";
  AdvanceTime(2min);
  EXPECT_TRUE(monitor_.DescribeLossOfRun());
  ConnectGateways({0});
  AdvanceTime(1s);
  monitor_.HandleDisconnection(0);
  ConnectGateways({2}, {});
  AdvanceTime(199s);
  EXPECT_FALSE(monitor_.DescribeLossOfRun());
  AdvanceTime(2s);
  EXPECT_TRUE(monitor_.DescribeLossOfRun());
}

TEST_F(SiteMonitorTest, StaleMasterOnThisHostDoesNotHideMissedEnd) {
  ConnectGateways({2});
  AdvanceTime(1s);
  for (int index = 0; index < 2100; ++index)
    monitor_.AdvanceTime(now_ += SiteMonitor::kUpdateInterval, false);
  EXPECT_TRUE(monitor_.DescribeLossOfRun());
}

TEST_F(SiteMonitorTest, OwnGatewayHidesNoMissedEndButServesACutOffSite) {
  const auto has_lost_run = [](std::initializer_list<RunState> states, bool is_refused = true) {
    TimePoint now;
    SiteMonitor monitor(MakeJob(), 0, "g0", now);
    for (const RunState& state : states) {
      monitor.HandleRunState(0, state);
      for (const TimePoint end_time = now + 21min; now < end_time;)
        monitor.AdvanceTime(now += SiteMonitor::kUpdateInterval);
    }
    return monitor.DescribeLossOfRun(is_refused).has_value();
  };
  const RunState connected{.has_master = true, .has_remote_client = true};
  EXPECT_TRUE(has_lost_run({connected, {}}));
  EXPECT_FALSE(has_lost_run({connected, {}}, false)) << "the others die as the site is cut off";
  EXPECT_TRUE(has_lost_run({RunState()})) << "it has started after the end";
  EXPECT_FALSE(has_lost_run({connected, {.has_remote_client = true}}));
  EXPECT_FALSE(has_lost_run({connected, {.has_remote_client = true}, {}})) << "the others die during a cut";
  EXPECT_FALSE(has_lost_run({connected, {.has_master = true}, {}})) << "the others die before a cut";
}

TEST_F(SiteMonitorTest, CutOffSiteWaitsForTwiceItsAutonomy) {
  ConnectGateways({0}, {});
  AdvanceTime(119min);
  EXPECT_FALSE(monitor_.DescribeLossOfRun());
  AdvanceTime(2min);
  EXPECT_TRUE(monitor_.DescribeLossOfRun());
}

}  // namespace
}  // namespace metacomm
