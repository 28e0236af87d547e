#pragma once

#include "result_log/reader/result_reader.h"
#include "result_log/storage/compressed_batch.h"
#include "result_log/storage/log_directory.h"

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
  // These read a batch record of either type.
  ResultBatch ReadBatch(uint64_t position);
  BatchHead ReadBatchHead(uint64_t position);
  // Gives head.batch its payload, and clears head.blocks.
  void ReadPayload(uint64_t position, BatchHead& head);
  // Reads, checks and decodes consecutive blocks of the record at `position`.
  void ReadBlocks(uint64_t position, std::span<const LogBlock> blocks, uint8_t* output);
  // Joins the fragments of a large result.
  StoredResult ReadFragments(uint64_t unit_id, const std::vector<uint64_t>& positions);
  [[noreturn]] void ThrowIndexError(uint64_t unit_id) const;

  SegmentedStorage& segments() { return segments_; }
  // The size of the buffer in which the next record or head will be read, unless it is larger.
  size_t read_size() const { return read_size_; }

 private:
  // Returns fewer bytes at the end of the log.
  SharedBytes ReadBytes(uint64_t position, size_t size);
  [[noreturn]] void ThrowDamageError(uint64_t position) const;

  LogDirectory directory_;
  SegmentedStorage segments_;
  uint64_t end_position_;
  size_t read_size_ = 2 * kRecordHeaderSize;
  Bytes stored_blocks_;
};

}  // namespace metacomm
