#include "ensemble/master/lease_balancer.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

SiteReport MakeReport(uint32_t worker_count, Duration unit_time) {
  return {.worker_count = worker_count, .unit_time = unit_time, .rate = worker_count / ToSeconds(unit_time)};
}

TEST(LeaseBalancerTest, SharesFollowTheRates) {
  const SiteReport small = MakeReport(100, 1s), large = MakeReport(300, 1s);
  const LeasePlan plan = PlanLeases({{&small, 0}, {&large, 0}}, 40000, 1h);
  EXPECT_NEAR(plan.targets[0].fair_load, 10000, 1);
  EXPECT_NEAR(plan.targets[1].fair_load, 30000, 1);
  EXPECT_NEAR(plan.targets[1].desired_load, 24000, 1);
  EXPECT_NEAR(ToSeconds(plan.remaining_time.value()), 101, 0.01);
}

TEST(LeaseBalancerTest, SiteAutonomyLimitsTheLease) {
  const SiteReport report = MakeReport(100, 1s);
  EXPECT_NEAR(PlanLeases({{&report, 0}}, 1'000'000, 60s).targets[0].desired_load, 6100, 1);
}

TEST(LeaseBalancerTest, LinkBoundSiteGetsWhatItCanTransmit) {
  const SiteReport local = MakeReport(100, 1s);
  SiteReport remote = MakeReport(1000, 1s);
  remote.rate = 100;
  const LeasePlan plan = PlanLeases({{&local, 0}, {&remote, 0}}, 20000, 1h);
  EXPECT_EQ(plan.targets[0].fair_load, plan.targets[1].fair_load);
}

TEST(LeaseBalancerTest, SlowSiteGetsNoneOfTheLastUnits) {
  const SiteReport fast = MakeReport(10, 1s), slow = MakeReport(10, 10s);
  const LeasePlan plan = PlanLeases({{&fast, 0}, {&slow, 0}}, 20, 1h);
  EXPECT_GE(plan.targets[0].fair_load, 20U);
  EXPECT_EQ(plan.targets[1].desired_load, 0U);
}

TEST(LeaseBalancerTest, SiteWithoutWorkersGetsNothing) {
  const SiteReport empty, active = MakeReport(10, 1s);
  const LeasePlan plan = PlanLeases({{&empty, 500}, {&active, 0}}, 0, 1h);
  EXPECT_EQ(plan.targets[0].fair_load, 0U);
  EXPECT_TRUE(plan.targets[1].is_starving);
}

}  // namespace
}  // namespace metacomm
