#include "ensemble/master/leases/outage_detector.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

// One site, whose two workers have open circuit breakers.
class OutageDetectorTest : public testing::Test {
 protected:
  OutageDetectorTest() {
    site_.session.emplace();
    site_.contact = SiteContact::kConnected;
    site_.max_worker_count = 2;
    site_.load = {.worker_count = 2, .needs_health_check = true};
  }

  const JobDescription job_{.sites = {{"home", 1, 2}}};
  const SchedulerTimings timings_;
  const OpenRound round_{.units = {0, 10}, .end_unit = 10};
  LogState log_;
  std::vector<SiteRecord> sites_{1, SiteRecord(timings_)};
  SiteRecord& site_ = sites_[0];
  AttemptTracker attempts_{job_, log_, sites_};
  OutageDetector outages_{job_, log_, timings_, round_, sites_, attempts_, {}};
};

TEST_F(OutageDetectorTest, FailuresCountAtOnceIfNoUnitHasSucceeded) {
  outages_.UpdateConfirmation(TimePoint(1s));
  EXPECT_FALSE(outages_.confirms_failures());
  EXPECT_TRUE(outages_.provisional_units().empty());
  outages_.RecordProgress(TimePoint(2s));
  EXPECT_TRUE(outages_.confirms_failures());
}

TEST_F(OutageDetectorTest, FailuresAfterASuccessAreProvisionalOnceEveryUnitWasTriedAndTheWaitHasPassed) {
  log_.saved_units = {0, 8};
  outages_.RecordProgress(TimePoint(5s));
  outages_.RecordFailedUnits(RangeSet::Of(8));
  outages_.UpdateConfirmation(TimePoint(21s));
  EXPECT_TRUE(outages_.confirms_failures());
  outages_.RecordFailedUnits(RangeSet::Of(9));
  outages_.UpdateConfirmation(TimePoint(20s));
  EXPECT_TRUE(outages_.confirms_failures());
  outages_.UpdateConfirmation(TimePoint(21s));
  EXPECT_FALSE(outages_.confirms_failures());
  EXPECT_EQ(outages_.provisional_units(), RangeSet(8, 10));
}

TEST_F(OutageDetectorTest, EachCanaryIsTwiceAsFarBack) {
  log_.saved_units = {0, 8};
  for (const uint64_t expected_unit : {7, 6, 4, 0}) {
    const RangeSet units = outages_.PlanCanary(site_, {}).units;
    EXPECT_EQ(units.front(), expected_unit);
    site_.canaries.Insert(units);
  }
  EXPECT_FALSE(outages_.PlanCanary(site_, {}).has_canary);
}

TEST_F(OutageDetectorTest, SiteWithoutACanaryGetsUntriedUnitsForItsHealthChecks) {
  outages_.RecordFailedUnits({0, 3});
  EXPECT_EQ(outages_.PlanHealthChecks(site_, {0, 10}).leased_units, RangeSet(3, 5));
  site_.load.has_canary = true;
  EXPECT_TRUE(outages_.PlanHealthChecks(site_, {0, 10}).leased_units.empty());
}

}  // namespace
}  // namespace metacomm
