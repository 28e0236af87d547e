#include "launcher/batch/site_demand.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

class SiteDemandTest : public testing::Test {
 protected:
  SiteDemandTest() {
    status_.state = JobState::kRunning;
    status_.mode = JobMode::kEnsemble;
    status_.sites.push_back({.name = "batch", .state = SiteState::kConnected});
  }
  void SendDemand() { tracker_.RecordDemand(ComputeSiteDemand(status_, "batch"), now_); }

  JobStatus status_;
  DemandTracker tracker_;
  TimePoint now_ = TimePoint(1h);
};

TEST_F(SiteDemandTest, RequestsOnlyAsManyWorkersAsCanStartUnits) {
  EXPECT_TRUE(tracker_.NeedsWorkers(1000));
  status_.sites[0].startable_count = 5;
  SendDemand();
  EXPECT_TRUE(tracker_.NeedsWorkers(4));
  EXPECT_FALSE(tracker_.NeedsWorkers(5));
  EXPECT_FALSE(tracker_.IsSiteIdle(now_));
}

TEST_F(SiteDemandTest, PausedJobNeedsNoAllocationThroughAnOutage) {
  status_.sites[0].startable_count = 5;
  status_.state = JobState::kPaused;
  SendDemand();
  EXPECT_TRUE(tracker_.IsSiteIdle(now_));
  status_.is_current = false;
  SendDemand();
  EXPECT_FALSE(tracker_.NeedsWorkers(0));
}

TEST_F(SiteDemandTest, RequestWaitsForTheNextDemand) {
  EXPECT_TRUE(tracker_.TakeRequestOpportunity(now_));
  SendDemand();
  EXPECT_TRUE(tracker_.TakeRequestOpportunity(now_));
  EXPECT_FALSE(tracker_.TakeRequestOpportunity(now_ + 900ms));
  EXPECT_TRUE(tracker_.TakeRequestOpportunity(now_ + 1min));
}

TEST_F(SiteDemandTest, OutageOrStallReleasesNothing) {
  SendDemand();
  EXPECT_TRUE(tracker_.IsSiteIdle(now_));
  EXPECT_FALSE(tracker_.IsSiteIdle(now_ + 1min));
  for (const auto& change : std::vector<std::function<void(JobStatus&)>>{
           [](JobStatus& status) { status.state = JobState::kStalled; },
           [](JobStatus& status) { status.state = JobState::kStarting; },
           [](JobStatus& status) { status.is_current = false; },
           [](JobStatus& status) { status.mode = JobMode::kMpi; },
           [](JobStatus& status) { status.sites[0].state = SiteState::kUnreachable; }}) {
    JobStatus status = status_;
    change(status);
    SendDemand();
    tracker_.RecordDemand(ComputeSiteDemand(status, "batch"), now_);
    EXPECT_FALSE(tracker_.IsSiteIdle(now_));
  }
}

TEST_F(SiteDemandTest, ExcludedAndQuarantinedWorkersAreUnusableUntilTheDemandExpires) {
  status_.excluded_hosts = {"n1"};
  status_.quarantined_workers = {{.rank = 2, .site = "batch"}};
  SendDemand();
  EXPECT_FALSE(tracker_.IsWorkerUsable(1, "n1", now_));
  EXPECT_FALSE(tracker_.IsWorkerUsable(2, "n2", now_));
  EXPECT_TRUE(tracker_.IsWorkerUsable(3, "n2", now_));
  EXPECT_TRUE(tracker_.IsWorkerUsable(2, "n2", now_ + 1min));
  EXPECT_TRUE(tracker_.AreHostsExcluded({"n1"}));
  EXPECT_FALSE(tracker_.AreHostsExcluded({"n1", "n2"}));
}

}  // namespace
}  // namespace metacomm
