#pragma once

#include <mutex>

#include "result_log/reader/position_reader.h"

namespace metacomm {

// Lends PositionReaders to threads.
class PositionReaderPool {
 public:
  PositionReaderPool(LogDirectory directory, uint64_t end_position)
      : directory_(std::move(directory)), end_position_(end_position) {}

  // The reader returns to the pool, which must still exist, when it is released.
  std::shared_ptr<PositionReader> AcquireReader();

 private:
  const LogDirectory directory_;
  const uint64_t end_position_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<PositionReader>> readers_;
};

// The bytes of one saved result, which are read from the log and checked only when they are asked for. It may
// outlive its ResultReader. Use an object on one thread at a time. Damage throws kCorruption.
class ResultSource {
 public:
  // Consecutive bytes of the result.
  struct Window {
    uint64_t offset = 0;
    SharedBytes bytes;
  };

  explicit ResultSource(SharedBytes bytes) : size_(bytes.size()), bytes_(std::move(bytes)) {}
  // The result has `size` bytes from `payload_offset` in the blocks of the record at `position`.
  ResultSource(std::shared_ptr<PositionReaderPool> pool, uint64_t position,
               std::shared_ptr<const BatchHead> head, size_t payload_offset, size_t size);
  // `head` is that of the first of `fragment_positions`.
  ResultSource(std::shared_ptr<PositionReaderPool> pool, std::vector<uint64_t> fragment_positions,
               std::shared_ptr<const BatchHead> head);

  uint64_t size() const { return size_; }
  // Whether reading needs no I/O.
  bool is_loaded() const { return !pool_; }
  SharedBytes ReadAll() { return ReadWindow(0, size_).bytes; }
  // Returns at least the bytes in [begin, end), and with them the rest of their blocks.
  Window ReadWindow(uint64_t begin, uint64_t end);

 private:
  // Makes head_ that of the record with the byte at `offset`.
  void LoadHead(PositionReader& reader, uint64_t offset);
  void SortFragments(PositionReader& reader);
  // Returns the index of the fragment that `head` belongs to.
  size_t GetFragmentIndex(const PositionReader& reader, const BatchHead& head) const;

  uint64_t size_ = 0;
  SharedBytes bytes_;  // Only without a pool.
  std::shared_ptr<PositionReaderPool> pool_;
  std::vector<uint64_t> fragment_positions_;
  uint64_t position_ = 0;  // Of head_.
  std::shared_ptr<const BatchHead> head_;
  size_t payload_offset_ = 0;  // Of a result that is no fragment.
};

}  // namespace metacomm
