#pragma once

#include <optional>

#include "base/clock.h"

namespace metacomm {

// Decides when a worker's running attempt saves a checkpoint: once per interval, and once more before a known
// end of its host. No I/O.
class CheckpointSchedule {
 public:
  struct HostState {
    std::optional<TimePoint> deadline;
    uint32_t warning_count = 0;  // Of signals that announce the end of the host.
  };

  CheckpointSchedule(Duration interval, TimePoint now) : interval_(interval), start_time_(now) {}

  void BeginAttempt(uint32_t warning_count, TimePoint now);
  // Call at each opportunity to save. While the previous checkpoint is in transit, only a final one is due.
  bool IsDue(const HostState& host, bool is_transferring, TimePoint now);
  void RecordSave(const HostState& host, TimePoint now);
  // Whether a checkpoint that is due now may be the attempt's last.
  bool IsUrgent(const HostState& host, TimePoint now) const;
  bool has_final_checkpoint() const { return has_final_checkpoint_; }
  // `duration` lasts from a save until a gateway has the checkpoint.
  void RecordTransfer(Duration duration) { transfer_time_ = duration; }
  // Whether a checkpoint that takes `write_time` to make must be begun now to be stored before the deadline.
  bool IsDeadlineNear(const HostState& host, Duration write_time, TimePoint now) const;

 private:
  const Duration interval_;
  const TimePoint start_time_;
  TimePoint save_time_;
  std::optional<TimePoint> opportunity_time_;
  Duration step_time_{};  // The longest time between two opportunities of the attempt.
  Duration transfer_time_{};
  uint32_t warning_count_ = 0;
  bool has_final_checkpoint_ = false;
};

}  // namespace metacomm
