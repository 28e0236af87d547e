#pragma once

#include "ensemble/site/circuit_breaker.h"

namespace metacomm {

// A success of one stage of a study does not show that another works: each has its own program, licence and
// files. This holds such a stage's unconfirmed failures until one of its own units succeeds
// (docs/internals/scheduling.md). A stage is a UnitClass::rank. No I/O.
class StageHealth {
 public:
  using Failures = std::map<uint64_t, UnconfirmedFailure>;  // By unit.

  // The references must outlive this object.
  StageHealth(const JobDescription& job, const SchedulerTimings& timings) : job_(job), timings_(timings) {}

  // Returns the failures that an execution from `start_time` confirms.
  Failures RecordSuccess(int32_t rank, TimePoint start_time, TimePoint now);
  // Returns false if the stage has never succeeded here, or has failed for longer than an outage may last.
  bool HoldFailure(uint64_t unit_id, UnconfirmedFailure failure, TimePoint now);
  // Returns the failures that have waited long enough, and with FailureKind::kNone those that try the stage
  // again.
  Failures TakeDueFailures(uint64_t worker_count, TimePoint now);
  // Forgets all successes, and returns all failures.
  Failures TakeAllFailures();

  // Returns the stages whose canary should run.
  std::vector<int32_t> ListUncheckedStages(TimePoint now) const;
  void BeginCheck(int32_t rank) { stages_[rank].next_check_time = TimePoint::max(); }
  void RecordFailedCheck(int32_t rank, TimePoint now);

 private:
  struct Stage {
    std::optional<TimePoint> first_success_time;
    Failures failures;
    // These begin again with each success.
    std::optional<TimePoint> failure_time;  // Of the first held failure.
    TimePoint next_retry_time, next_check_time;
    bool has_failed_check = false, has_timed_out = false;
  };

  Duration GetOutageTimeout(const Stage& stage, uint64_t worker_count) const;

  const JobDescription& job_;
  const SchedulerTimings& timings_;
  std::map<int32_t, Stage> stages_;  // By rank.
};

}  // namespace metacomm
