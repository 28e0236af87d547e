#include "bindings/python/call_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "bindings/python/call_protocol.h"
#include "result_log/reader/position_reader.h"

namespace metacomm::python {
namespace {

constexpr uint64_t kMaxCacheSize = uint64_t{32} << 20;
constexpr uint64_t kCallOverheadSize = 128;

}  // namespace

void CallStore::Start(const LogState& state) {
  file_unit_count_ = state.job.value().round_ends.front();
  start_position_ = last_position_ = unindexed_position_ = state.addition_position;
  commit_position_ = state.addition_position + 1;
}

void CallStore::AddRecord(uint64_t position, uint64_t size, LoggedCalls calls) {
  const uint64_t first_unit = calls.first_unit;
  last_position_ = position;
  CacheRecord(position, size, std::move(calls));
  const std::lock_guard lock(mutex_);
  positions_.emplace_back(first_unit, position);
}

void CallStore::ReplaceClass(const RangeSet& units) {
  const std::lock_guard lock(mutex_);
  reclassified_units_.Insert(units);
}

UnitClasses CallStore::TakeClasses() {
  const std::lock_guard lock(mutex_);
  for (auto& [unit_class, units] : classes_) units.Erase(reclassified_units_);
  return std::exchange(classes_, {});
}

void CallStore::SetCommitPosition(uint64_t position) {
  const std::lock_guard lock(mutex_);
  commit_position_ = std::max(commit_position_, position);
}

void CallStore::ForEachDefinition(bool includes_own,
                                  const std::function<void(const LoggedDefinition&)>& visit) {
  for (uint64_t position = includes_own ? last_position_ : start_position_; position != 0;) {
    const CachedPointer cached = LoadRecord(position);
    if (cached->calls.record.definition) visit(*cached->calls.record.definition);
    position = cached->calls.record.previous_position;
  }
}

CallStore::CachedPointer CallStore::CacheRecord(uint64_t position, uint64_t size, LoggedCalls calls) {
  CachedRecord cached{size + kCallOverheadSize * (calls.record.calls.size() + 2), std::move(calls)};
  for (uint64_t end = cached.calls.first_unit; const InputBlock& call : cached.calls.record.calls)
    cached.call_ends.push_back(end += call.unit_count);
  const std::lock_guard lock(mutex_);
  // A record that is not committed may not be in the file yet.
  for (; cache_size_ > kMaxCacheSize && cache_order_.front() < commit_position_; cache_order_.pop_front())
    cache_size_ -= cache_.extract(cache_order_.front()).mapped()->size;
  cache_size_ += cached.size;
  cache_order_.push_back(position);
  return cache_[position] = std::make_shared<const CachedRecord>(std::move(cached));
}

CallStore::CachedPointer CallStore::LoadRecord(uint64_t position) {
  std::unique_lock lock(mutex_);
  if (const auto cached = cache_.find(position); cached != cache_.end()) return cached->second;
  lock.unlock();
  const Record record = PositionReader(LogDirectory(GetPosixFileSystem(), context_.data_directory))
                            .ReadRecord(position, RecordType::kAddition);
  return CacheRecord(position, record.body.size(), ParseLoggedCalls(record));
}

uint64_t CallStore::FindPosition(uint64_t unit_id) {
  std::unique_lock lock(mutex_);
  while (positions_.empty() || unit_id < positions_.front().first) {
    lock.unlock();
    const CachedPointer cached = LoadRecord(unindexed_position_);
    lock.lock();
    positions_.emplace_front(cached->calls.first_unit, unindexed_position_);
    unindexed_position_ = cached->calls.record.previous_position;
  }
  return std::prev(std::ranges::upper_bound(positions_, std::pair(unit_id, UINT64_MAX)))->second;
}

void CallStore::MakeInput(uint64_t unit_id, Bytes& output) {
  if (unit_id < file_unit_count_) return MakeFileInput(unit_id, output);
  if (!record_ || unit_id < record_->calls.first_unit || unit_id >= record_->calls.end_unit) {
    const uint64_t previous_position = record_ ? record_->calls.record.definition_position : 0;
    const uint64_t record_position = FindPosition(unit_id);
    record_ = LoadRecord(record_position);
    if (const LoggedCalls& calls = record_->calls;
        record_position <= start_position_ && !calls.record.unit_class.IsDefault())
      classes_[calls.record.unit_class].Insert(calls.first_unit, calls.end_unit);
    if (const uint64_t position = record_->calls.record.definition_position; position != previous_position)
      definition_record_ = position == 0 ? nullptr : LoadRecord(position);
  }
  const auto call_end = std::ranges::upper_bound(record_->call_ends, unit_id);
  if (call_end == record_->call_ends.end())
    throw Error(ErrorCode::kCorruption, fmt::format("the log has lost the input of unit {}", unit_id));
  const InputBlock& call = record_->calls.record.calls[call_end - record_->call_ends.begin()];
  AppendPoolInput(definition_record_ ? definition_record_->calls.record.definition.value().changed_definition
                                     : SharedBytes(),
                  call.GetInput(call.GetEndUnit() - (*call_end - unit_id)), output, record_->calls.end_unit,
                  record_->calls.record.clearing_id);
}

void CallStore::MakeFileInput(uint64_t unit_id, Bytes& output) {
  if (!file_units_.Contains(unit_id)) {
    const std::set<uint64_t> first_units =
        ListSegments(GetPosixFileSystem(), GetCallDirectory(context_.output_directory), ".call");
    const auto next_unit = first_units.upper_bound(unit_id);
    const uint64_t first_unit = next_unit == first_units.begin() ? 0 : *std::prev(next_unit);
    const std::optional<StoredCall> call = ReadCall(GetCallPath(context_.output_directory, first_unit));
    if (!call || unit_id >= first_unit + call->row_count)
      throw Error(ErrorCode::kSystem, fmt::format("the call file of unit {} was removed", unit_id));
    file_units_ = {first_unit, first_unit + call->row_count};
    file_rows_.emplace(*call);
    file_definition_ = SerializeChangedDefinition(first_call_, *call);
  }
  Bytes row;
  file_rows_->AppendRow(unit_id - file_units_.front(), row);
  AppendPoolInput(file_definition_, row, output, file_units_.back() + 1);
}

}  // namespace metacomm::python
