#include "ensemble/checkpoint/checkpoint_schedule.h"

#include <gmock/gmock.h>

namespace metacomm {
namespace {

constexpr TimePoint kStart(1h);

// Returns the seconds at which an attempt with an opportunity after each `step_time` saves.
std::vector<int64_t> ListSaveTimes(const CheckpointSchedule::HostState& host, Duration step_time,
                                   Duration length) {
  CheckpointSchedule schedule(2min, kStart);
  schedule.BeginAttempt(host.warning_count, kStart);
  std::vector<int64_t> times;
  for (Duration time = step_time; time < length; time += step_time) {
    if (!schedule.IsDue(host, false, kStart + time)) continue;
    schedule.RecordSave(host, kStart + time);
    times.push_back(time / 1s);
  }
  return times;
}

TEST(CheckpointScheduleTest, SavesOncePerInterval) {
  EXPECT_THAT(ListSaveTimes({}, 1s, 119s), testing::IsEmpty());
  EXPECT_THAT(ListSaveTimes({}, 50s, 500s), testing::ElementsAre(150, 300, 450));
}

TEST(CheckpointScheduleTest, SavesOnceMoreAtTheLastOpportunityBeforeTheReserve) {
  EXPECT_THAT(ListSaveTimes({kStart + 300s}, 1s, 300s), testing::ElementsAre(120, 240, 296));
  EXPECT_THAT(ListSaveTimes({kStart + 300s}, 40s, 300s), testing::ElementsAre(120, 240, 280));
}

TEST(CheckpointScheduleTest, OnlyAWarningIsDueDuringATransfer) {
  CheckpointSchedule schedule(2min, kStart);
  schedule.BeginAttempt(/*warning_count=*/1, kStart);
  EXPECT_FALSE(schedule.IsDue({.warning_count = 1}, true, kStart + 5min));
  EXPECT_TRUE(schedule.IsDue({.warning_count = 2}, true, kStart + 5min));
  schedule.RecordSave({.warning_count = 2}, kStart + 5min);
  EXPECT_FALSE(schedule.IsDue({.warning_count = 2}, false, kStart + 6min));
}

}  // namespace
}  // namespace metacomm
