#include "wire/result_cost.h"

#include <gtest/gtest.h>

#include "wire/result_batch.h"

namespace metacomm {
namespace {

BatchCost BuildCost(std::initializer_list<Duration> durations) {
  BatchCostBuilder builder;
  for (const Duration duration : durations) builder.AddCost({duration, 3'000'000, 2, 1});
  return builder.TakeCost();
}

TEST(ResultCostTest, DurationsKeepThreeDigits) {
  const BatchCost cost = BuildCost({123456us, 1804s, 999'600us});
  EXPECT_EQ(cost.GetResultCost(0).duration, 123ms);
  EXPECT_EQ(cost.GetResultCost(1).duration, 1800s);
  EXPECT_EQ(cost.GetResultCost(2).duration, 1s);
  EXPECT_EQ(cost.GetResultCost(2).peak_memory_size, 3 << 20);
  EXPECT_EQ(cost.GetResultCost(2).attempt_count, 2);
}

TEST(ResultCostTest, ShortUnitsShareTheirMean) {
  const BatchCost cost = BuildCost({1ms, 2ms, 6ms});
  EXPECT_EQ(cost.duration_codes.size(), 1);
  EXPECT_EQ(cost.GetResultCost(2).duration, 3ms);
  EXPECT_EQ(cost.GetTotalDuration(3), 9ms);
}

TEST(ResultCostTest, SelectedResultsKeepTheirOwnCosts) {
  const ResultBatch batch{.units = {5, 8}, .payload = Bytes(3), .cost = BuildCost({20ms, 30ms, 40ms})};
  const ResultBatch selection = ParseResultBatch(EncodeResultBatch(SelectResults(batch, {6, 8})));
  EXPECT_EQ(selection.cost.GetResultCost(0).duration, 30ms);
  EXPECT_EQ(selection.cost.GetTotalDuration(2), 70ms);
}

}  // namespace
}  // namespace metacomm
