#include "ensemble/master/leases/stall_monitor.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

// The workers of both sites are quarantined.
class StallMonitorTest : public testing::Test {
 protected:
  StallMonitorTest() {
    job_.stall_timeout = 60s;
    job_.site_autonomy = 1h;
    for (SiteRecord& site : sites_) {
      site.session.emplace();
      site.contact = SiteContact::kConnected;
      site.load.worker_count = 1;
      site.quarantined_workers = {{.reason = "no licence"}};
    }
  }

  bool TimesOutAfter(Duration interval) {
    stalls_.UpdateDuration(interval, {}, now_ += interval);
    return stalls_.HasTimedOut();
  }

  JobDescription job_{.sites = {{"home", 1, 1}, {"away", 2, 1}}};
  const SchedulerTimings timings_;
  const OpenRound round_{.units = {0, 10}, .end_unit = 10, .unleased_units = {4, 10}};
  LogState log_;
  std::vector<SiteRecord> sites_{2, SiteRecord(timings_)};
  AttemptTracker attempts_{job_, log_, sites_};
  UnitRestrictions restrictions_{job_, log_, sites_};
  StallMonitor stalls_{job_, log_, round_, sites_, attempts_, restrictions_, {}};
  TimePoint now_;
};

TEST_F(StallMonitorTest, StallLastsOnlyWhileNoWorkerIsUsable) {
  EXPECT_EQ(stalls_.GetStallCause(), "units fail on every worker: no licence");
  EXPECT_FALSE(TimesOutAfter(60s));
  sites_[1].load.usable_count = 1;
  EXPECT_FALSE(stalls_.GetStallCause());
  EXPECT_FALSE(TimesOutAfter(60s));
  sites_[1].load.usable_count = 0;
  EXPECT_TRUE(TimesOutAfter(1s));
}

TEST_F(StallMonitorTest, CutOffSiteSuspendsTheTimeoutForItsAutonomy) {
  sites_[1].contact = SiteContact::kUnreachable;
  EXPECT_FALSE(TimesOutAfter(59min));
  EXPECT_TRUE(TimesOutAfter(2min));
}

TEST_F(StallMonitorTest, StartedUnitsOfACutOffSiteAreStartableElsewhere) {
  sites_[1].leases.SetState({0, 4}, LeaseState::kStarted);
  EXPECT_EQ(stalls_.CountStartableUnits(0), 6);
  sites_[1].contact = SiteContact::kUnreachable;
  EXPECT_EQ(stalls_.CountStartableUnits(0), 10);
}

}  // namespace
}  // namespace metacomm
