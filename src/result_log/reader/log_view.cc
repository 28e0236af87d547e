#include "result_log/reader/log_view.h"

#include <algorithm>

#include "result_log/reader/verification.h"
#include "result_log/storage/log_replay.h"

namespace metacomm {

LogBounds ReadLogBounds(const LogDirectory& directory) {
  LogBounds bounds{directory.ReadSnapshot().value_or(LogSnapshot{})};
  bounds.commit_position = std::max(directory.ReadCommitPoint().position, bounds.snapshot.state.end_position);
  if (bounds.commit_position == 0 && directory.OpenSegments().GetSize() == 0)
    throw Error(ErrorCode::kNotFound, directory.path() + " has no result log");
  return bounds;
}

uint64_t ReadUnitLimit(const LogDirectory& directory, const LogState& state) {
  SteeringState steering = state.steering;
  try {
    for (const SteeringCommand& command : directory.ListCommands()) {
      if (!steering.Contains(command)) steering.Apply(command);
    }
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kSystem) throw;  // A reader may lack the permission for the queue.
  }
  return steering.GetUnitLimit();
}

LogLineage ReadLogLineage(const LogDirectory& directory) {
  try {
    return GetLogLineage(LogView(directory, false).state());
  } catch (const Error&) {
    return {};
  }
}

LogView::LogView(LogDirectory directory, bool applies_limit)
    : directory_(std::move(directory)), applies_limit_(applies_limit) {
  LogBounds bounds = ReadLogBounds(directory_);
  state_ = std::move(bounds.snapshot.state);
  index_extent_ = bounds.snapshot.index;
  SegmentedStorage segments = directory_.OpenSegments();
  IndexBuilder builder;
  ReplayRecords(segments, std::min(bounds.commit_position, segments.GetSize()), state_, builder);
  if (state_.end_position < bounds.commit_position) ThrowDamageError(state_.end_position);
  tail_blocks_ = builder.TakeBlocks();
  if (applies_limit) state_.HideUnitsFrom(ReadUnitLimit(directory_, state_));
}

const LogIndex& LogView::GetIndex() const {
  const std::lock_guard lock(index_mutex_);
  if (index_) return *index_;
  LogIndex index;
  if (directory_.ReadIndex(index_extent_, &index)) {
    for (const Bytes& block : tail_blocks_) index.AddBlock(block);
  } else {
    index = {};
    LogState state;
    IndexBuilder builder;
    SegmentedStorage segments = directory_.OpenSegments();
    ReplayRecords(segments, state_.end_position, state, builder);
    if (state.end_position != state_.end_position) ThrowDamageError(state.end_position);
    for (const Bytes& block : builder.TakeBlocks()) index.AddBlock(block);
  }
  index.SortEntries(state_.generations);
  return index_.emplace(std::move(index));
}

void LogView::ThrowDamageError(uint64_t position) const {
  throw Error(ErrorCode::kCorruption, DescribeDamageAt(directory_, position));
}

}  // namespace metacomm
