#pragma once

#include <algorithm>

#include "result_log/storage/log_store.h"

namespace metacomm {

// Checks stored records against their checksums in the background, and pauses at damage.
class LogScrubber {
 public:
  // `on_stopped` is called when the check has finished or has reached damage.
  LogScrubber(const LogStore& store, Executor& executor, std::function<void()> on_stopped)
      : store_(store), executor_(executor), on_stopped_(std::move(on_stopped)) {}

  // Adds the records that begin in [position, end_position) to the check. `position` begins a record.
  // From then on, this object skips no record that an earlier process has checked.
  void CheckRange(uint64_t position, uint64_t end_position);
  // Adds the records before `end_position` that have not been checked. They must be synced. It skips those
  // that any process has checked in a complete segment whose file has not changed since.
  void CheckPrefix(uint64_t end_position);
  // Checks the damaged position again, after a repair.
  void Resume() { StartStep(); }
  // Also forgets what has been checked.
  void Cancel();

  // Every record before it has been checked.
  uint64_t checked_position() const { return checked_position_; }
  // No record after it has been checked or is pending.
  uint64_t GetEndPosition() const { return std::max({checked_position_, position_, end_position_}); }
  bool IsFinished() const { return position_ >= end_position_; }
  bool IsPending(uint64_t position) const { return position >= position_ && position < end_position_; }
  std::optional<uint64_t> GetDamagePosition() const {
    return is_running_ || IsFinished() ? std::nullopt : std::optional(position_);
  }

 private:
  void AddRange(uint64_t position, uint64_t end_position);
  void StartStep();

  const LogStore& store_;
  Executor& executor_;
  std::function<void()> on_stopped_;
  uint64_t position_ = 0;
  uint64_t end_position_ = 0;
  uint64_t checked_position_ = 0;
  uint64_t step_number_ = 0;  // The outcome of any earlier step is ignored.
  bool is_running_ = false;
  bool skips_checked_records_ = true;
  CheckedRecords latest_records_;  // Those that the latest steps have read.
};

}  // namespace metacomm
