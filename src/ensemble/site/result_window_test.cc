#include "ensemble/site/result_window.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

class ResultWindowTest : public testing::Test {
 protected:
  uint64_t CountUnits(uint64_t backlog_size) const {
    return window_.CountStartableUnits({.usable_count = 4}, backlog_size, 160ms);
  }

  const SchedulerTimings timings_;
  const SiteDirective directive_{.unit_time = 10s, .result_size = 256 << 10};
  ResultWindow window_{directive_, timings_};
};

TEST_F(ResultWindowTest, BacklogOnAnUnknownPathClosesTheWindow) {
  EXPECT_EQ(CountUnits(0), 8);
  EXPECT_EQ(CountUnits(1 << 20), 4);
  EXPECT_EQ(CountUnits(2 << 20), 0);
}

TEST_F(ResultWindowTest, BacklogOfAnOutageDoesNotCountUntilItIsDelivered) {
  window_.JudgeBacklog(100 << 20, true, TimePoint(1h));
  EXPECT_EQ(CountUnits(100 << 20), 8);
  window_.JudgeBacklog(0, false, TimePoint(2h));
  EXPECT_EQ(CountUnits(100 << 20), 0);
}

// The mean result size of a study includes its partials, which are far larger than the members' results.
TEST_F(ResultWindowTest, SlowCommitsOfTinyResultsLeaveRoomForAllWorkers) {
  const SiteDirective directive{.unit_time = 2s, .result_size = 2000};
  ResultWindow window(directive, timings_);
  for (TimePoint now(1h); now < TimePoint(1h + 10s); now += 500ms) {
    window.UpdatePath(140, 1ms, now);
    window.RecordDelivery(140);
    window.UpdatePath(0, 1ms, now + 200ms);
  }
  ASSERT_TRUE(window.GetRate().is_capacity);
  EXPECT_GE(window.CountStartableUnits({.usable_count = 32}, 0, 1ms), 32);
}

}  // namespace
}  // namespace metacomm
