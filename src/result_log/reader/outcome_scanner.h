#pragma once

#include "result_log/storage/log_directory.h"
#include "result_log/storage/record.h"

namespace metacomm {

// A record, with the outcomes that it completes.
struct LogEntry {
  Record record;
  RangeSet units;                      // Empty unless it is a failure, a whole batch or a last fragment.
  std::optional<ResultBatch> batch;    // Of a batch record. A fragment may lack its payload.
  std::optional<UnitFailure> failure;  // Of a kFailure record.
  std::vector<uint64_t> positions;     // Of the record, or of all fragments of a large result.
};

// Reads the records of a log in order, while a master may append to it. Damage throws kCorruption.
class OutcomeScanner {
 public:
  // `position` is that of a record.
  explicit OutcomeScanner(LogDirectory directory, uint64_t position = 0);

  // Returns nullopt at `end_position`, which is the end of a committed record and must not decrease.
  std::optional<LogEntry> ReadEntry(uint64_t end_position);
  // The effect of the records that have been read.
  const LogState& state() const { return state_; }

 private:
  LogDirectory directory_;
  std::optional<SegmentedStorage> segments_;
  std::optional<RecordScanner> scanner_;
  uint64_t scanner_end_position_ = 0;
  LogState state_;
};

}  // namespace metacomm
