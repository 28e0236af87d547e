#include "ensemble/protocol/discard_history.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

TEST(DiscardHistoryTest, KnowsTheLatestDiscardOfEachUnit) {
  DiscardHistory history;
  history.AddGeneration(5, {0, 4});
  history.AddGeneration(6, {});
  history.AddGeneration(9, {3, 6});
  EXPECT_EQ(history.GetUnitGeneration(2), 5);
  EXPECT_EQ(history.GetUnitGeneration(3), 9);
  EXPECT_EQ(history.GetUnitGeneration(6), 0);
  EXPECT_EQ(history.SelectDiscardedAfter({0, 10}, 0), RangeSet(0, 6));
  EXPECT_EQ(history.SelectDiscardedAfter({0, 10}, 6), RangeSet(3, 6));
  EXPECT_TRUE(history.SelectDiscardedAfter({0, 10}, 9).empty());
}

TEST(DiscardHistoryTest, NothingOfAnUnknownGenerationIsValid) {
  DiscardHistory history;
  history.AddGeneration(5, {});
  for (const uint64_t generation : {4, 6})
    EXPECT_EQ(history.SelectDiscardedAfter({0, 10}, generation), RangeSet(0, 10));
}

}  // namespace
}  // namespace metacomm
