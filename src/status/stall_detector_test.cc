#include "status/stall_detector.h"

#include <gmock/gmock.h>

namespace metacomm {
namespace {

using testing::HasSubstr;

class StallDetectorTest : public testing::Test {
 protected:
  // Returns the last status. Running attempts grow older.
  JobStatus AdvanceTime(Duration duration) {
    JobStatus result;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1s) {
      for (RunningUnitStatus& unit : status_.running_units) ++unit.age_seconds;
      detector_.UpdateState(result = status_, now_);
    }
    return result;
  }

  void StartAttempt() {
    site_.worker_count = site_.running_count = 1;
    status_.running_units = {{.unit_id = 17, .site = "arm", .host = "n1"}};
  }

  StallDetector detector_{30s};
  TimePoint now_;
  JobStatus status_{.state = JobState::kRunning,
                    .unit_count = 100,
                    .sites = {{.name = "arm", .state = SiteState::kConnected}}};
  SiteStatus& site_ = status_.sites[0];
};

TEST_F(StallDetectorTest, IdleJobStallsSoonWhateverItsUnitsTake) {
  site_.mean_unit_seconds = 3600;
  EXPECT_EQ(AdvanceTime(59s).state, JobState::kRunning);
  const JobStatus status = AdvanceTime(2s);
  EXPECT_EQ(status.state, JobState::kStalled);
  EXPECT_THAT(status.message, HasSubstr("site arm has no worker"));
  AdvanceTime(20h);
  StartAttempt();
  EXPECT_EQ(AdvanceTime(1s).state, JobState::kRunning);
  EXPECT_EQ(AdvanceTime(9h).state, JobState::kRunning);
}

TEST_F(StallDetectorTest, LastReportOfUnreachableSiteDoesNotCount) {
  StartAttempt();
  site_.state = SiteState::kUnreachable;
  EXPECT_THAT(AdvanceTime(61s).message, HasSubstr("no gateway of site arm answers"));
}

TEST_F(StallDetectorTest, HungUnitIsNamedUntilAnotherEnds) {
  StartAttempt();
  site_.mean_unit_seconds = 100;
  EXPECT_EQ(AdvanceTime(999s).state, JobState::kRunning);
  EXPECT_THAT(AdvanceTime(2s).message, HasSubstr("unit 17 on host n1"));
  ++status_.failed_count;
  EXPECT_EQ(AdvanceTime(1s).state, JobState::kRunning);
}

TEST_F(StallDetectorTest, FirstUnitMayBeLongButNotLostForEver) {
  StartAttempt();
  EXPECT_EQ(AdvanceTime(1h).state, JobState::kRunning);
  for (int attempt_index = 1; attempt_index < 10; ++attempt_index) {
    StartAttempt();
    EXPECT_EQ(AdvanceTime(1h).state, JobState::kRunning);
  }
  StartAttempt();
  EXPECT_EQ(AdvanceTime(1min).state, JobState::kStalled);
}

TEST_F(StallDetectorTest, LargeResultProgressesWhileItCrossesItsLink) {
  site_.backlog_count = 1;
  for (site_.backlog_bytes = 20; site_.backlog_bytes > 1; --site_.backlog_bytes)
    EXPECT_EQ(AdvanceTime(50s).state, JobState::kRunning);
  EXPECT_THAT(AdvanceTime(61s).message, HasSubstr("1 results wait at site arm"));
}

TEST_F(StallDetectorTest, PausesAndTimeBetweenRoundsDoNotCount) {
  status_.state = JobState::kPaused;
  EXPECT_EQ(AdvanceTime(1h).state, JobState::kPaused);
  status_.state = JobState::kRunning;
  EXPECT_EQ(AdvanceTime(50s).state, JobState::kRunning);
  status_.saved_count = 100;
  EXPECT_EQ(AdvanceTime(1h).state, JobState::kRunning);
}

}  // namespace
}  // namespace metacomm
