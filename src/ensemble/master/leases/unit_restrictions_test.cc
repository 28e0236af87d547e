#include "ensemble/master/leases/unit_restrictions.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

class UnitRestrictionsTest : public testing::Test {
 protected:
  RangeSet ReportUnits(SiteIndex site, RangeSet SiteReport::* field, RangeSet units) {
    SiteReport report;
    report.*field = std::move(units);
    report.refusal_messages[5] = "too large";
    return restrictions_.RecordReport(site, report);
  }

  const JobDescription job_{.sites = {{"home", 1, 2}, {"away", 3, 2}, {"gateway_only", 5, 0}}};
  const SchedulerTimings timings_;
  LogState log_;
  std::vector<SiteRecord> sites_{3, SiteRecord(timings_)};
  UnitRestrictions restrictions_{job_, log_, sites_};
};

TEST_F(UnitRestrictionsTest, UnitFailsOnceEverySiteWithWorkersHasRefusedIt) {
  ReportUnits(0, &SiteReport::refused_units, {4, 6});
  EXPECT_TRUE(restrictions_.ListRefusals({0, 10}).empty());
  ReportUnits(1, &SiteReport::refused_units, {5, 7});
  const std::vector<UnitFailure> failures = restrictions_.ListRefusals({0, 10});
  ASSERT_EQ(failures.size(), 1);
  EXPECT_EQ(failures[0].unit_id, 5);
  EXPECT_EQ(failures[0].message, "every site refused the unit: too large");
  restrictions_.EraseUnits(RangeSet::Of(5));
  EXPECT_TRUE(restrictions_.ListRefusals({0, 10}).empty());
}

TEST_F(UnitRestrictionsTest, UnitThatEverySiteHasAvoidedAvoidsOnlyTheLatest) {
  sites_[0].load.usable_count = sites_[1].load.usable_count = 2;
  EXPECT_EQ(ReportUnits(0, &SiteReport::avoided_units, {3, 4}), RangeSet::Of(3));
  EXPECT_TRUE(ReportUnits(1, &SiteReport::avoided_units, {3, 4}).empty());
  EXPECT_TRUE(sites_[0].avoided_units.empty());
  EXPECT_EQ(sites_[1].avoided_units, RangeSet::Of(3));
}

TEST_F(UnitRestrictionsTest, UnitIsUnrunnableUntilATimeLimitGrows) {
  sites_[0].load.time_limit = 1h;
  ReportUnits(0, &SiteReport::outlasting_units, {3, 5});
  ReportUnits(1, &SiteReport::refused_units, {3, 4});
  EXPECT_EQ(restrictions_.SelectUnrunnableUnits({0, 10}), RangeSet::Of(3));
  sites_[0].load.time_limit = 2h;
  ReportUnits(0, &SiteReport::outlasting_units, {});
  EXPECT_TRUE(restrictions_.SelectUnrunnableUnits({0, 10}).empty());
}

}  // namespace
}  // namespace metacomm
