// The one rule for a run that makes no progress (docs/status.md). No I/O.
#pragma once

#include "base/clock.h"
#include "status/job_status.h"

namespace metacomm {

class StallDetector {
 public:
  // Units may run for this many times their mean duration without any outcome.
  static constexpr int kUnitTimeFactor = 10;

  explicit StallDetector(Duration reissue_timeout);

  // Call it with each status of a master, at that master's running time. Changes the state from kRunning to
  // kStalled, with the cause, if nothing has been saved while no unit ran for minimum_timeout(), or while
  // units ran for kUnitTimeFactor times their duration.
  void UpdateState(JobStatus& status, TimePoint now);

  Duration minimum_timeout() const { return minimum_timeout_; }

 private:
  bool HasProgressed(const JobStatus& status);

  const Duration minimum_timeout_;
  uint64_t outcome_count_ = 0;
  uint64_t transfer_size_ = 0;  // Of the results and shared inputs that have yet to cross a link.
  double longest_attempt_seconds_ = 0;
  std::optional<TimePoint> update_time_;
  TimePoint progress_time_;
  Duration idle_time_{}, computing_time_{};  // Since progress_time_; the first also since a unit ran.
};

}  // namespace metacomm
