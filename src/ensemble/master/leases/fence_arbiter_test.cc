#include "ensemble/master/leases/fence_arbiter.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

class FenceArbiterTest : public testing::Test {
 protected:
  static constexpr uint64_t kUnitId = 7;

  FenceArbiterTest() {
    for (SiteRecord& site : sites_) {
      site.contact = SiteContact::kConnected;
      site.leases.SetState(RangeSet::Of(kUnitId), LeaseState::kStarted);
    }
  }

  // Returns 0 without a grant.
  uint32_t RequestEpoch(SiteIndex site, uint64_t execution_id, uint32_t blocker_epoch,
                        SiteIndex blocker_site) {
    const auto grant =
        arbiter_.GrantEpoch(site, {kUnitId, 0, execution_id, blocker_epoch, blocker_site}, now_);
    if (grant) log_.fence_epochs[kUnitId] = grant->logged_epoch;
    return grant ? grant->epoch : 0;
  }

  RangeSet DeliverResults(SiteIndex site, uint32_t epoch) {
    BatchCostBuilder cost;
    for (int count = 0; count < 2; ++count) cost.AddCost({.duration = 60s, .attempt_count = 1});
    return arbiter_.RejectOutrankedResults(
        {.site = site, .units = {kUnitId, kUnitId + 2}, .cost = cost.TakeCost(), .fence_epoch = epoch}, now_);
  }

  const SchedulerTimings timings_;
  LogState log_;
  std::vector<SiteRecord> sites_{2, SiteRecord(timings_)};
  FenceArbiter arbiter_{log_, sites_};
  TimePoint now_;
};

TEST_F(FenceArbiterTest, ConnectedSiteKeepsItsFiles) {
  EXPECT_EQ(RequestEpoch(0, 100, 1, 1), 0);
  EXPECT_TRUE(DeliverResults(1, 1).empty());
}

TEST_F(FenceArbiterTest, GrantRejectsOnlyEarlierResultsWithSideEffectsOfItsUnit) {
  sites_[1].contact = SiteContact::kUnreachable;
  EXPECT_EQ(RequestEpoch(0, 100, 1, 1), 2);
  EXPECT_EQ(RequestEpoch(0, 100, 1, 1), 2);
  EXPECT_EQ(DeliverResults(1, 1), RangeSet::Of(kUnitId));
  EXPECT_TRUE(DeliverResults(1, 0).empty());
  EXPECT_TRUE(DeliverResults(0, 2).empty());
  EXPECT_EQ(RequestEpoch(0, 101, 1, 1), 3);
}

TEST_F(FenceArbiterTest, CheckDisplacesAConnectedSiteWithoutALeaseButNoSavedResult) {
  sites_[0].leases = {};
  const FenceRequest request{kUnitId, 0, 100, 1, 1, true};
  const FenceArbiter::Grant grant = arbiter_.GrantEpoch(0, request, now_).value();
  EXPECT_EQ(grant.epoch, 2);
  log_.fence_epochs[kUnitId] = grant.logged_epoch;
  EXPECT_TRUE(DeliverResults(1, 1).empty());
  log_.saved_units.Insert(kUnitId);
  EXPECT_FALSE(arbiter_.GrantEpoch(0, request, now_));
}

TEST_F(FenceArbiterTest, SavedUnitGetsNoEpoch) {
  log_.saved_units.Insert(kUnitId);
  EXPECT_EQ(RequestEpoch(0, 100, 1, 0), 0);
}

TEST_F(FenceArbiterTest, SiteWithARejectedResultTakesOverOnceTheOtherIsOverdue) {
  ASSERT_EQ(RequestEpoch(0, 100, 1, 0), 2);
  ASSERT_FALSE(DeliverResults(1, 1).empty());
  now_ += 59s;
  EXPECT_EQ(RequestEpoch(1, 200, 2, 0), 0);
  now_ += 1s;
  EXPECT_EQ(RequestEpoch(1, 200, 2, 0), 3);
  EXPECT_EQ(RequestEpoch(0, 101, 3, 1), 0);
}

TEST_F(FenceArbiterTest, SiteWithARejectedResultKeepsTheUnitWhileAnotherConnectedSiteHasIt) {
  const RangeSet units(0, 100);
  ASSERT_EQ(RequestEpoch(0, 100, 1, 0), 2);
  EXPECT_TRUE(arbiter_.SelectContestedUnits(1, units).empty());
  ASSERT_FALSE(DeliverResults(1, 1).empty());
  EXPECT_EQ(arbiter_.SelectContestedUnits(1, units), RangeSet::Of(kUnitId));
  EXPECT_TRUE(arbiter_.SelectContestedUnits(1, {0, kUnitId}).empty());
  EXPECT_TRUE(arbiter_.SelectContestedUnits(0, units).empty());
  sites_[0].contact = SiteContact::kUnreachable;
  EXPECT_TRUE(arbiter_.SelectContestedUnits(1, units).empty());
  sites_[0].contact = SiteContact::kConnected;
  sites_[0].leases = {};
  EXPECT_TRUE(arbiter_.SelectContestedUnits(1, units).empty());
}

}  // namespace
}  // namespace metacomm
