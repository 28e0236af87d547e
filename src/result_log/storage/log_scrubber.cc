#include "result_log/storage/log_scrubber.h"

#include <algorithm>

namespace metacomm {

void LogScrubber::CheckRange(uint64_t position, uint64_t end_position) {
  const bool moves_back = IsFinished() || position < position_;
  end_position_ = IsFinished() ? end_position : std::max(end_position_, end_position);
  if (!moves_back) return;
  position_ = position;
  StartStep();
}

void LogScrubber::CheckPrefix(uint64_t end_position) {
  if (checked_position_ < end_position) CheckRange(checked_position_, end_position);
}

void LogScrubber::Cancel() {
  ++step_number_;
  position_ = end_position_ = checked_position_ = 0;
  is_running_ = false;
}

void LogScrubber::StartStep() {
  is_running_ = !IsFinished();
  if (!is_running_) return;
  const auto intact_size = std::make_shared<size_t>();
  executor_.Submit(
      Executor::Queue::kRead,
      [this, intact_size, position = position_, end_position = store_.synced_position()] {
        SegmentedStorage segments = store_.directory().OpenSegments();
        const size_t read_size = store_.options().read_size;
        segments.StartPrefetch(position + read_size, read_size);
        *intact_size = ReadIntactRecords(segments, position, end_position, read_size).size();
      },
      // A read error counts as damage: writing the range again lets the disk remap it.
      [this, intact_size, step_number = ++step_number_](const std::optional<Error>& error) {
        if (step_number != step_number_) return;
        if (error) LogMessage(error->what());
        if (position_ <= checked_position_)
          checked_position_ = std::max(checked_position_, position_ + *intact_size);
        position_ += *intact_size;
        is_running_ = false;
        if (*intact_size > 0) StartStep();
        if (!is_running_) on_stopped_();
      });
}

}  // namespace metacomm
