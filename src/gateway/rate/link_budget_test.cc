#include "gateway/rate/link_budget.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

constexpr TimePoint kStartTime(1h);

TEST(LinkBudgetTest, BytesCountTowardsTheQueueOnlyOnceTcpHasTransmittedThem) {
  LinkBudget budget;
  const double idle_rate = budget.controller().GetRate(kStartTime);
  budget.RecordSent(100'000, true, kStartTime);
  budget.SetUnsentSize(100'000, kStartTime);
  EXPECT_EQ(budget.controller().GetRate(kStartTime), idle_rate);
  EXPECT_FALSE(budget.TakeUsage(0, kStartTime));

  TimePoint now = kStartTime;
  for (const auto& [unsent_size, departed_size] : {std::pair(40'000, 60'000), std::pair(0, 40'000)}) {
    now += 10ms;
    budget.SetUnsentSize(unsent_size, now);
    EXPECT_LT(budget.controller().GetRate(now), idle_rate / 2);
    const LinkUsage usage = budget.TakeUsage(0, now).value_or(LinkUsage{});
    EXPECT_EQ(usage.sent_size, departed_size);
    EXPECT_EQ(usage.spare_size, departed_size);
  }
  EXPECT_FALSE(budget.HasUnsentBytes());
}

}  // namespace
}  // namespace metacomm
