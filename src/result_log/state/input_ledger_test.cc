#include "result_log/state/input_ledger.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

TEST(InputLedgerTest, MergesNeighboursWithinRounds) {
  constexpr uint64_t kUnitCount = 1'000'000, kRoundEnd = 700'001;
  InputLedger ledger;
  for (uint64_t unit_id = 0; unit_id < kUnitCount; ++unit_id)
    ledger.AddHash({unit_id, unit_id + 1, unit_id}, {kRoundEnd, kUnitCount});
  EXPECT_LT(ledger.ListHashes(0, kUnitCount).size(), 10'000U);
  uint64_t next_unit = kRoundEnd;
  for (const InputHash& hash : ledger.ListHashes(kRoundEnd, kUnitCount)) {
    EXPECT_EQ(std::exchange(next_unit, hash.end), hash.begin);
    EXPECT_EQ(hash.sum, (hash.begin + hash.end - 1) * (hash.end - hash.begin) / 2);
  }
  EXPECT_EQ(next_unit, kUnitCount);
}

TEST(InputLedgerTest, KeepsFirstHashUntilItsUnitIsForgotten) {
  InputLedger ledger;
  ledger.AddHash({0, 4, 1}, {});
  ledger.AddHash({4, 8, 2}, {});
  ledger.AddHash({6, 10, 3}, {});
  EXPECT_EQ(ledger.SelectUnrecorded(0, 10), RangeSet(8, 10));
  ledger.ForgetUnits({4, 5});
  EXPECT_EQ(ledger.SelectUnrecorded(0, 10), RangeSet(4, 10));
}

TEST(InputLedgerTest, SumDependsOnWhichUnitHasWhichInput) {
  for (const size_t size : {1, 4, 8, 16, 100, 1000}) {
    const Bytes first(size, 1), second(size, 2);
    EXPECT_NE(HashInput(0, first) + HashInput(1, second), HashInput(0, second) + HashInput(1, first));
    Bytes both = first;
    both.insert(both.end(), second.begin(), second.end());
    EXPECT_EQ(HashUniformInputs(7, 2, both), HashInput(7, first) + HashInput(8, second));
  }
}

}  // namespace
}  // namespace metacomm
