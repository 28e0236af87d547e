#include "result_log/reader/outcome_scanner.h"

#include <utility>

#include "result_log/reader/verification.h"
#include "result_log/storage/compressed_batch.h"
#include "result_log/storage/log_replay.h"

namespace metacomm {

OutcomeScanner::OutcomeScanner(LogDirectory directory, uint64_t position) : directory_(std::move(directory)) {
  state_.end_position = position;
}

std::optional<LogEntry> OutcomeScanner::ReadEntry(uint64_t end_position) {
  if (state_.end_position >= end_position) return std::nullopt;
  if (std::exchange(scanner_end_position_, end_position) != end_position) {
    if (!segments_ || segments_->GetSize() < end_position) segments_.emplace(directory_.OpenSegments());
    scanner_.emplace(*segments_, state_.end_position, std::min(end_position, segments_->GetSize()),
                     state_.chained_hash);
  }
  std::optional<Record> record = scanner_->ReadRecord();
  if (!record) {
    // A master may repair the damage before the next call.
    scanner_end_position_ = 0;
    segments_.reset();
    throw Error(ErrorCode::kCorruption, DescribeDamageAt(directory_, state_.end_position));
  }
  LogEntry entry{.record = *record, .positions = {record->position}};
  if (record->header.type == RecordType::kFailure) {
    entry.failure = Deserialize<UnitFailure>(record->body);
    entry.units.Insert(entry.failure->unit_id);
  } else if (IsBatchRecord(record->header.type)) {
    BatchHead head = ParseBatchHead(record->header.type, record->body);
    entry.batch = head.batch.fragment ? std::move(head.batch) : DecodeBatch(std::move(head), record->body);
    entry.units = entry.batch->units;
    if (const PartialResult* partial =
            entry.batch->fragment ? FindPartialResult(state_, *entry.batch) : nullptr) {
      for (const auto& [offset, position] : partial->positions) entry.positions.push_back(position);
    }
  }
  IndexBuilder unused_index;
  ApplyRecord(*record, entry.batch ? &*entry.batch : nullptr, state_, unused_index);
  if (entry.batch && entry.batch->fragment) entry.units = entry.units.Intersect(state_.saved_units);
  return entry;
}

}  // namespace metacomm
