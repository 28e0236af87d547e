#include "upgrade/pending_rewrites.h"

#include <gtest/gtest.h>

namespace metacomm::upgrade {
namespace {

TEST(PendingRewritesTest, OnlyUnfinishedRewritesOfTheLastRoundAreRetried) {
  LogState state{.end_position = 100, .job = JobRecord{.unit_count = 10}, .saved_units = {0, 8}};
  state.attempts = {{4, {}}, {9, {.loss_count = 1}}};
  EXPECT_FALSE(MakeRewriteRetry(state));
  state.attempts[2] = state.attempts[6] = {.failure_count = 1, .loss_count = 1};
  EXPECT_EQ(MakeRewriteRetry(state).value().unit_ranges, (std::map<uint64_t, uint64_t>{{2, 3}, {6, 7}}));
  state.dependent_units.Insert(5);
  EXPECT_EQ(MakeRewriteRetry(state).value().unit_ranges, (std::map<uint64_t, uint64_t>{{6, 7}}));
}

}  // namespace
}  // namespace metacomm::upgrade
