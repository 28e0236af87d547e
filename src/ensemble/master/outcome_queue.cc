#include "ensemble/master/outcome_queue.h"

#include "result_log/reader/position_reader.h"

namespace metacomm {
namespace {

constexpr size_t kMaxQueuedSize = size_t{16} << 20;

size_t EstimateSize(const LogEntry& entry) {
  return 2 * sizeof entry + (entry.batch ? entry.batch->payload.size() : entry.failure->message.size());
}

}  // namespace

OutcomeQueue::OutcomeQueue(LogDirectory directory, const LogState& stored)
    : directory_(std::move(directory)),
      stored_generations_(stored.generations),
      latest_position_(stored.end_position) {
  LogRange range{0, stored.end_position, stored.saved_units.Subtract(stored.withdrawn_units),
                 stored.failed_units.Subtract(stored.withdrawn_units)};
  is_replay_pending_ = !range.saved_units.empty() || !range.failed_units.empty();
  if (is_replay_pending_) items_.push_back({.range = std::move(range)});
  for (const auto& [type_id, description] : stored.types) types_[type_id] = ParseType(description);
}

void OutcomeQueue::AddResults(const ResultBatch& batch, const RangeSet& units,
                              const std::vector<uint64_t>& positions, const LogState& state) {
  AddEntry({.units = units, .batch = batch, .positions = positions}, state);
  latest_position_ = positions.front();
}

void OutcomeQueue::AddFailure(const UnitFailure& failure, const LogState& state) {
  AddEntry({.units = RangeSet::Of(failure.unit_id), .failure = failure}, state);
}

void OutcomeQueue::AddEntry(LogEntry entry, const LogState& state) {
  entry.units.Erase(state.withdrawn_units);
  const std::lock_guard lock(mutex_);
  if (entry.batch && !types_.contains(entry.batch->type_id))
    types_[entry.batch->type_id] = ParseType(state.types.at(entry.batch->type_id));
  // The fragments of a large result may precede a range.
  if (queued_size_ < kMaxQueuedSize || entry.positions.size() > 1) {
    queued_size_ += EstimateSize(entry);
    items_.push_back({std::move(entry)});
    return;
  }
  if (!items_.back().range) items_.push_back({.range = LogRange{latest_position_}});
  LogRange& range = *items_.back().range;
  range.end = state.end_position;
  (entry.batch ? range.saved_units : range.failed_units).Insert(entry.units);
}

void OutcomeQueue::AllowReplay() {
  const std::lock_guard lock(mutex_);
  is_replay_pending_ = false;
}

bool OutcomeQueue::VisitNext(const Visitor& visitor) {
  if (!range_.saved_units.empty() || !range_.failed_units.empty()) {
    ScanRange(visitor);
    return true;
  }
  scanner_.reset();
  std::unique_lock lock(mutex_);
  if (items_.empty() || is_replay_pending_) return false;
  Item item = std::move(items_.front());
  items_.pop_front();
  if (item.range) {
    range_ = std::move(*item.range);
    scanner_.emplace(directory_, range_.begin);
    return true;
  }
  queued_size_ -= EstimateSize(item.entry);
  lock.unlock();
  VisitEntry(item.entry, visitor);
  return true;
}

// The range's end may be uncommitted, but the scan stops at its last outcome.
void OutcomeQueue::ScanRange(const Visitor& visitor) {
  LogEntry entry = scanner_->ReadEntry(range_.end).value();
  RangeSet& remaining_units = entry.batch ? range_.saved_units : range_.failed_units;
  entry.units = entry.units.Intersect(remaining_units)
                    .Subtract(stored_generations_.SelectDiscardedAfter(entry.units, entry.record.position));
  remaining_units.Erase(entry.units);
  VisitEntry(entry, visitor);
}

void OutcomeQueue::VisitEntry(const LogEntry& entry, const Visitor& visitor) {
  if (entry.units.empty()) return;
  const uint64_t first_unit = entry.units.front();
  if (entry.failure) return visitor.handle_failure(first_unit, entry.failure->message);
  std::unique_lock lock(mutex_);
  const TypePtr type = types_.at(entry.batch->type_id);
  lock.unlock();
  if (entry.batch->fragment) {
    const StoredResult result = PositionReader(directory_).ReadFragments(first_unit, entry.positions);
    return visitor.handle_result(first_unit, type, result.bytes);
  }
  const bool is_whole = entry.units.size() == entry.batch->units.size();
  entry.batch->ForEachResult([&](uint64_t unit_id, ByteView result) {
    if (is_whole || entry.units.Contains(unit_id)) visitor.handle_result(unit_id, type, result);
  });
}

}  // namespace metacomm
