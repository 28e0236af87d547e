#include "ensemble/master/slow_host_detector.h"

#include <gtest/gtest.h>

#include <random>

namespace metacomm {
namespace {

class SlowHostDetectorTest : public testing::Test {
 protected:
  void RunUnits(const std::string& host, int count, double factor, const UnitClass& unit_class = {},
                SiteIndex site = 0) {
    for (int index = 0; index < count; ++index)
      detector_.RecordDuration(site, unit_class, host, FromSeconds(factor * seconds_(random_)));
  }

  std::mt19937_64 random_{1};
  std::lognormal_distribution<double> seconds_{4, 1.5};
  SlowHostDetector detector_;
};

TEST_F(SlowHostDetectorTest, NamesOnlyTheSlowHostAmongUnequalUnitsUntilItRecovers) {
  for (int host = 0; host < 600; ++host) RunUnits("n" + std::to_string(host), 4 + host % 60, 1);
  RunUnits("slow", 40, 10);
  const auto slow_hosts = detector_.ListSlowHosts();
  ASSERT_EQ(slow_hosts.size(), 1U);
  EXPECT_EQ(slow_hosts[0].host, "slow");
  EXPECT_NEAR(slow_hosts[0].factor, 10, 6);
  RunUnits("slow", 200, 1);
  EXPECT_TRUE(detector_.ListSlowHosts().empty());
}

TEST_F(SlowHostDetectorTest, ComparesNeitherSitesNorClasses) {
  RunUnits("first", 60, 1);
  RunUnits("second", 60, 1);
  RunUnits("other site", 60, 20, {}, 1);
  RunUnits("other class", 60, 20, {.rank = 1});
  EXPECT_TRUE(detector_.ListSlowHosts().empty());
}

}  // namespace
}  // namespace metacomm
