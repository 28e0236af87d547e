#include "ensemble/master/leases/unit_restrictions.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

class UnitRestrictionsTest : public testing::Test {
 protected:
  const JobDescription job_{.sites = {{"home", 1, 2}, {"away", 3, 2}, {"gateway_only", 5, 0}}};
  const SchedulerTimings timings_;
  LogState log_;
  std::vector<SiteRecord> sites_{3, SiteRecord(timings_)};
  UnitRestrictions restrictions_{job_, log_, sites_};
};

TEST_F(UnitRestrictionsTest, UnitFailsOnceEverySiteWithWorkersHasRefusedIt) {
  restrictions_.RecordReport(0, {.refused_units = {4, 6}});
  EXPECT_TRUE(restrictions_.ListRefusals({0, 10}).empty());
  restrictions_.RecordReport(1, {.refused_units = {5, 7}, .refusal_messages = {{5, "too large"}}});
  const std::vector<UnitFailure> failures = restrictions_.ListRefusals({0, 10});
  ASSERT_EQ(failures.size(), 1);
  EXPECT_EQ(failures[0].unit_id, 5);
  EXPECT_EQ(failures[0].message, "every site refused the unit: too large");
  restrictions_.EraseUnits(RangeSet::Of(5));
  EXPECT_TRUE(restrictions_.ListRefusals({0, 10}).empty());
}

TEST_F(UnitRestrictionsTest, UnitThatEverySiteHasAvoidedAvoidsOnlyTheLatest) {
  sites_[0].load.usable_count = sites_[1].load.usable_count = 2;
  EXPECT_EQ(restrictions_.RecordReport(0, {.avoided_units = {3, 4}}), RangeSet::Of(3));
  EXPECT_TRUE(restrictions_.RecordReport(1, {.avoided_units = {3, 4}}).empty());
  EXPECT_TRUE(sites_[0].avoided_units.empty());
  EXPECT_EQ(sites_[1].avoided_units, RangeSet::Of(3));
}

TEST_F(UnitRestrictionsTest, UnitIsUnrunnableUntilATimeLimitGrows) {
  sites_[0].load.time_limit = 1h;
  restrictions_.RecordReport(0, {.outlasting_units = {3, 5}});
  restrictions_.RecordReport(1, {.refused_units = {3, 4}});
  EXPECT_EQ(restrictions_.SelectUnrunnableUnits({0, 10}), RangeSet::Of(3));
  sites_[0].load.time_limit = 2h;
  restrictions_.RecordReport(0, {});
  EXPECT_TRUE(restrictions_.SelectUnrunnableUnits({0, 10}).empty());
}

}  // namespace
}  // namespace metacomm
