#include "result_log/storage/log_scrubber.h"

#include <algorithm>
#include <utility>

namespace metacomm {

namespace {

// Returns the end of the next records that are intact, or `position` at damage. Continues `records`, and
// stores them at the end of their segment.
uint64_t CheckNextRecords(const LogStore& store, uint64_t position, uint64_t end_position, bool may_skip,
                          CheckedRecords& records) {
  const LogDirectory& directory = store.directory();
  SegmentedStorage segments = directory.OpenSegments();
  const SegmentedStorage::Extent extent = segments.FindExtent(position);
  const std::string stamp = segments.GetChangeStamp(position);
  if (records.end != position || records.begin < extent.begin || records.stamp != stamp)
    records = {position, position, stamp};
  const std::optional<CheckedRecords> stored =
      may_skip ? directory.ReadCheckedRecords(extent.begin) : std::nullopt;
  if (stored && stored->stamp == stamp && stored->begin <= position && position < stored->end &&
      stored->end <= std::min(extent.end, end_position))
    return stored->end;
  const size_t read_size = store.options().read_size;
  segments.StartPrefetch(position + read_size, read_size);
  const uint64_t intact_end =
      position + ReadIntactRecords(segments, position, end_position, read_size).size();
  if (intact_end <= extent.end) records.end = intact_end;
  if (intact_end == position) {
    directory.RemoveCheckedRecords(extent.begin);
  } else if (intact_end >= extent.end && records.begin < records.end && !stamp.empty()) {
    directory.WriteCheckedRecords(extent.begin, records);
  }
  return intact_end;
}

}  // namespace

void LogScrubber::CheckRange(uint64_t position, uint64_t end_position) {
  // The running step may skip `position`.
  if (std::exchange(skips_checked_records_, false) && is_running_) StartStep();
  AddRange(position, end_position);
}

void LogScrubber::AddRange(uint64_t position, uint64_t end_position) {
  const bool moves_back = IsFinished() || position < position_;
  end_position_ = IsFinished() ? end_position : std::max(end_position_, end_position);
  if (!moves_back) return;
  position_ = position;
  StartStep();
}

void LogScrubber::CheckPrefix(uint64_t end_position) {
  if (checked_position_ < end_position) AddRange(checked_position_, end_position);
}

void LogScrubber::Cancel() {
  ++step_number_;
  position_ = end_position_ = checked_position_ = 0;
  is_running_ = false;
}

void LogScrubber::StartStep() {
  is_running_ = !IsFinished();
  if (!is_running_) return;
  const auto intact_size = std::make_shared<uint64_t>();
  const auto records = std::make_shared<CheckedRecords>(latest_records_);
  executor_.Submit(
      Executor::Queue::kRead,
      [this, intact_size, records, may_skip = skips_checked_records_, position = position_,
       end_position = store_.synced_position()] {
        *intact_size = CheckNextRecords(store_, position, end_position, may_skip, *records) - position;
      },
      // A read error counts as damage: writing the range again lets the disk remap it.
      [this, intact_size, records, step_number = ++step_number_](const std::optional<Error>& error) {
        if (step_number != step_number_) return;
        if (error) LogMessage(error->what());
        latest_records_ = *records;
        if (position_ <= checked_position_)
          checked_position_ = std::max(checked_position_, position_ + *intact_size);
        position_ += *intact_size;
        is_running_ = false;
        if (*intact_size > 0) StartStep();
        if (!is_running_) on_stopped_();
      });
}

}  // namespace metacomm
