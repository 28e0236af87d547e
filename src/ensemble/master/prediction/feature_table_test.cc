#include "ensemble/master/prediction/feature_table.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace metacomm {
namespace {

constexpr uint64_t kTableUnitCount = 50'000;

// A constant, a year, a value that spans six decades, one with both signs, and one that is often missing.
Features DrawFeatures(uint64_t unit_id) {
  std::mt19937_64 random(unit_id);
  std::uniform_real_distribution<float> uniform;
  return {0.3F, 2020 + 10 * uniform(random), std::pow(10.0F, -6 * uniform(random)), 2 * uniform(random) - 1,
          unit_id % 3 == 0 ? NAN : uniform(random)};
}

void ExpectRoundedFeatures(const FeatureTable& table, uint64_t unit_id) {
  const Features expected = DrawFeatures(unit_id), features = table.GetFeatures(unit_id);
  ASSERT_EQ(features.size(), expected.size());
  EXPECT_EQ(features[0], expected[0]);
  EXPECT_NEAR(features[1], expected[1], 0.05);
  EXPECT_NEAR(features[2] / expected[2], 1, 0.06);
  EXPECT_NEAR(features[3], expected[3], 0.01);
  EXPECT_EQ(std::isnan(features[4]), std::isnan(expected[4]));
}

TEST(FeatureTableTest, RoundsAllButTheLatestUnitsToOneBytePerFeature) {
  FeatureTable table;
  for (uint64_t unit_id = 0; unit_id < kTableUnitCount; ++unit_id)
    table.SetFeatures(unit_id, DrawFeatures(unit_id));
  for (uint64_t unit_id = 0; unit_id < kTableUnitCount; ++unit_id) ExpectRoundedFeatures(table, unit_id);
  EXPECT_EQ(table.GetFeatures(kTableUnitCount - 1), DrawFeatures(kTableUnitCount - 1));
  EXPECT_LT(table.GetSize(), 5.3 * kTableUnitCount);
}

TEST(FeatureTableTest, AddsUnitsToRoundedPages) {
  FeatureTable table;
  for (const uint64_t first_unit : {0, 1}) {
    for (uint64_t unit_id = first_unit; unit_id < kTableUnitCount; unit_id += 2)
      table.SetFeatures(unit_id, DrawFeatures(unit_id));
  }
  for (uint64_t unit_id = 0; unit_id < kTableUnitCount; ++unit_id) ExpectRoundedFeatures(table, unit_id);
  const Features outliers = {-1, 1e9, 0, 1e-20F, 7};
  table.SetFeatures(1, outliers);
  EXPECT_EQ(table.GetFeatures(1), outliers);
  ExpectRoundedFeatures(table, 2);
}

TEST(FeatureTableTest, FreesPagesWithoutLiveUnits) {
  FeatureTable table;
  for (uint64_t unit_id = 0; unit_id < kTableUnitCount; ++unit_id) {
    table.SetFeatures(unit_id, DrawFeatures(unit_id));
    if (unit_id == kTableUnitCount / 2) table.Prune(RangeSet::Of(1000));
  }
  EXPECT_TRUE(table.GetFeatures(0).empty());
  EXPECT_TRUE(table.GetFeatures(kTableUnitCount / 2 - 1000).empty());
  ExpectRoundedFeatures(table, 1000);
}

}  // namespace
}  // namespace metacomm
