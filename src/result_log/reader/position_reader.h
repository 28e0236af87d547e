#pragma once

#include "result_log/reader/result_reader.h"
#include "result_log/storage/log_directory.h"
#include "result_log/storage/record.h"

namespace metacomm {

// Everything but the bytes.
StoredResult DescribeResult(const ResultBatch& batch);

// Reads saved records whose positions are known, without a view or an index. Damage throws kCorruption.
class PositionReader {
 public:
  // Reads no further than `end_position`, or than the log now reaches.
  PositionReader(const LogDirectory& directory, uint64_t end_position = UINT64_MAX)
      : directory_(directory),
        segments_(directory.OpenSegments()),
        end_position_(std::min(end_position, segments_.GetSize())) {}

  Record ReadRecord(uint64_t position, RecordType type);
  // Joins the fragments of a large result.
  StoredResult ReadFragments(uint64_t unit_id, const std::vector<uint64_t>& positions);
  [[noreturn]] void ThrowIndexError(uint64_t unit_id) const;

  SegmentedStorage& segments() { return segments_; }
  // The size of the buffer in which the next record will be read, unless it is larger.
  size_t read_size() const { return read_size_; }

 private:
  LogDirectory directory_;
  SegmentedStorage segments_;
  uint64_t end_position_;
  size_t read_size_ = kRecordHeaderSize;
};

}  // namespace metacomm
