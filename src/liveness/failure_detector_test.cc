#include "liveness/failure_detector.h"

#include <gtest/gtest.h>

#include <random>

namespace metacomm {
namespace {

constexpr Duration kReissueTimeout = 2s;
constexpr Duration kDetectionBound = kReissueTimeout * 2 / 3;
constexpr ProcessId kVictim{1, 11};
constexpr ProcessId kBystander{2, 22};

// Two gateways and their ranks, in steps of one tick.
class FailureDetectorTest : public testing::Test {
 protected:
  struct Gateway {
    std::unique_ptr<FailureDetector> detector;
    std::vector<ProcessId> heard = {kVictim, kBystander};
    bool is_running = true;
    std::vector<ProcessId> dead;
  };

  FailureDetectorTest() {
    for (Gateway& gateway : gateways_) {
      gateway.detector = std::make_unique<FailureDetector>(timing_, now_);
      for (const ProcessId process : gateway.heard) gateway.detector->HandleConnection(process, now_);
    }
  }

  void RunFor(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ + timing_.tick_interval <= end;) {
      now_ += timing_.tick_interval;
      for (const size_t index : {0, 1}) Tick(gateways_[index], gateways_[1 - index]);
    }
  }

  void Tick(Gateway& gateway, Gateway& peer) {
    if (!gateway.is_running) return;
    if (now_.time_since_epoch() % timing_.client_heartbeat_interval == 0s) {
      for (const ProcessId process : gateway.heard) gateway.detector->RecordActivity(process, now_);
    }
    const bool has_peer = peer.is_running && are_gateways_connected_;
    const auto outcome = gateway.detector->Tick(now_, has_peer ? Connectivity::kNormal : lone_connectivity_);
    gateway.dead.insert(gateway.dead.end(), outcome.dead.begin(), outcome.dead.end());
    if (has_peer) gateway.detector->HandleReport(peer.detector->HandleReport(outcome.report, now_), now_);
  }

  void SilenceVictim() { gateways_[0].heard = gateways_[1].heard = {kBystander}; }
  size_t CountDeaths() const { return gateways_[0].dead.size() + gateways_[1].dead.size(); }

  const LivenessTiming timing_{kReissueTimeout};
  TimePoint now_ = TimePoint(1h);
  std::array<Gateway, 2> gateways_;
  bool are_gateways_connected_ = true;
  Connectivity lone_connectivity_ = Connectivity::kOtherSitesOnly;
};

TEST_F(FailureDetectorTest, ReportsSilenceOnceOnEveryGatewayWithinTheBound) {
  RunFor(10s);
  SilenceVictim();
  RunFor(kReissueTimeout / 2);
  EXPECT_EQ(CountDeaths(), 0U);
  RunFor(kDetectionBound - kReissueTimeout / 2 - timing_.tick_interval);
  for (const Gateway& gateway : gateways_) EXPECT_EQ(gateway.dead, std::vector{kVictim});
  RunFor(10s);
  EXPECT_EQ(CountDeaths(), 2U);
  EXPECT_FALSE(gateways_[0].detector->HandleExit(kVictim));
}

TEST_F(FailureDetectorTest, KeepsARankThatOnlyOneGatewayHears) {
  gateways_[0].heard = {};
  RunFor(1min);
  EXPECT_EQ(CountDeaths(), 0U);
  SilenceVictim();
  RunFor(kDetectionBound);
  EXPECT_EQ(CountDeaths(), 2U);
}

TEST_F(FailureDetectorTest, MeetsTheBoundWhenTheOtherGatewayDiesAtAnyMoment) {
  RunFor(10s);
  SilenceVictim();
  RunFor(500ms);
  gateways_[1].is_running = false;
  RunFor(kDetectionBound - 500ms);
  EXPECT_EQ(gateways_[0].dead, std::vector{kVictim});
}

TEST_F(FailureDetectorTest, DeclaresNobodyDeadAfterItsOwnPauses) {
  gateways_[1].is_running = false;
  std::mt19937 random(1);
  for (int count = 0; count < 200; ++count) {
    gateways_[0].is_running = false;
    RunFor(count % 2 == 0 ? 10 * kReissueTimeout : 1ms * (random() % 2000));
    // The ranks take a while to reconnect.
    gateways_[0].is_running = true;
    const auto ranks = std::exchange(gateways_[0].heard, {});
    RunFor(500ms);
    gateways_[0].heard = ranks;
    RunFor(timing_.client_heartbeat_interval);
  }
  EXPECT_EQ(CountDeaths(), 0U);
}

TEST_F(FailureDetectorTest, KeepsTheTimeoutOfARankThatWasLongSilentBeforeAPause) {
  RunFor(10s);
  SilenceVictim();
  RunFor(kReissueTimeout / 2);
  gateways_[0].is_running = false;
  RunFor(500ms);
  gateways_[0].is_running = true;
  RunFor(kDetectionBound - kReissueTimeout / 2);
  EXPECT_EQ(gateways_[0].dead, std::vector{kVictim});
}

TEST_F(FailureDetectorTest, RepeatedPausesKeepADeathWithinTheReissueTimeoutOfRunningTime) {
  RunFor(10s);
  SilenceVictim();
  // Each cycle has 500 ms of running time, since four ticks of a pause count.
  for (int count = 0; count < 4; ++count) {
    RunFor(350ms);
    gateways_[0].is_running = false;
    RunFor(500ms);
    gateways_[0].is_running = true;
  }
  EXPECT_EQ(gateways_[0].dead, std::vector{kVictim});
}

TEST_F(FailureDetectorTest, DeclaresNobodyDeadWhileNoRankCanReturnBetweenItsPauses) {
  gateways_[1].is_running = false;
  lone_connectivity_ = Connectivity::kNormal;
  gateways_[0].heard = {};
  for (int count = 0; count < 100; ++count) {
    gateways_[0].is_running = false;
    RunFor(1s);
    gateways_[0].is_running = true;
    RunFor(100ms);
  }
  EXPECT_EQ(CountDeaths(), 0U);
}

TEST_F(FailureDetectorTest, DeclaresNobodyDeadWhileItIsIsolated) {
  are_gateways_connected_ = false;
  lone_connectivity_ = Connectivity::kNone;
  gateways_[0].heard = {};
  RunFor(10min);
  are_gateways_connected_ = true;
  RunFor(10s);
  EXPECT_EQ(CountDeaths(), 0U);
}

TEST_F(FailureDetectorTest, ReportsTheLossOfItsWholeSiteLate) {
  gateways_[1].is_running = false;
  gateways_[0].heard = {};
  RunFor(2 * kReissueTimeout);
  EXPECT_EQ(CountDeaths(), 0U);
  RunFor(2 * kReissueTimeout);
  EXPECT_EQ(CountDeaths(), 2U);
}

TEST_F(FailureDetectorTest, LearnsFromItsPeerAfterARestart) {
  RunFor(10s);
  SilenceVictim();
  gateways_[0].detector = std::make_unique<FailureDetector>(timing_, now_);
  gateways_[0].detector->MonitorRank(kVictim.rank);
  gateways_[0].detector->HandleReport(gateways_[1].detector->GetFullReport(), now_);
  gateways_[1].is_running = false;
  RunFor(kDetectionBound);
  EXPECT_EQ(gateways_[0].dead, std::vector{kVictim});
}

TEST_F(FailureDetectorTest, DeclaresDeadARankThatIsKnownOnlyByItsNumber) {
  for (const Rank rank : {kVictim.rank, Rank{7}}) gateways_[0].detector->MonitorRank(rank);
  RunFor(kDetectionBound);
  EXPECT_EQ(gateways_[0].dead, (std::vector{ProcessId{7, 0}}));
}

TEST_F(FailureDetectorTest, RevivesAPausedProcessButNotOneThatExited) {
  FailureDetector& detector = *gateways_[0].detector;
  SilenceVictim();
  RunFor(kReissueTimeout);
  EXPECT_TRUE(detector.HandleConnection(kVictim, now_));
  EXPECT_TRUE(detector.HandleExit(kVictim));
  EXPECT_FALSE(detector.HandleExit(kVictim));
  EXPECT_FALSE(detector.HandleConnection(kVictim, now_));
  EXPECT_TRUE(detector.HandleConnection({kVictim.rank, kVictim.incarnation + 1}, now_));
}

}  // namespace
}  // namespace metacomm
