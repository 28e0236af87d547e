// A byte stream from one process to another through shared memory.
//
// It uses only 32-bit atomics: 64-bit ones are not lock-free on every supported ABI, and then do not work
// between processes. The ring holds records, each a 32-bit prefix and its bytes, padded to a cache line. The
// prefix has the size and the number of the pass through the ring, so that of an earlier pass needs no
// clearing. The reader polls the prefix of the next record, and a short message moves as a single cache line.
#pragma once

#include <array>
#include <atomic>

#include "base/bytes.h"

namespace metacomm {

// Zero-filled memory is an empty ring.
struct RingMemory {
  static constexpr uint32_t kLineSize = 64;
  static constexpr uint32_t kCapacity = 256 << 10;

  // Positions count bytes, and wrap at 2^32. The padding keeps prefetchers from pairing these lines.
  alignas(2 * kLineSize) std::atomic<uint32_t> read_position;
  alignas(2 * kLineSize) std::atomic<uint32_t> is_reader_sleeping;
  alignas(2 * kLineSize) uint32_t words[kCapacity / sizeof(uint32_t)];

  static constexpr uint32_t kSizeLimit = 1 << 16;
  static uint32_t GetEmptyPrefix(uint32_t position) { return (position / kCapacity + 1) * kSizeLimit; }

  bool HasRecord(uint32_t position) {
    return GetPrefix(position).load(std::memory_order_acquire) - GetEmptyPrefix(position) < kSizeLimit;
  }
  std::atomic_ref<uint32_t> GetPrefix(uint32_t position) {
    return std::atomic_ref(words[position % kCapacity / sizeof(uint32_t)]);
  }
  uint8_t* GetRecordData(uint32_t position) {
    return reinterpret_cast<uint8_t*>(words) + position % kCapacity + sizeof(uint32_t);
  }
};
static_assert(std::atomic<uint32_t>::is_always_lock_free);

class RingWriter {
 public:
  explicit RingWriter(RingMemory& memory) : memory_(memory) {}

  // Writes one record with a prefix of the concatenated pieces, past their first `skipped_size` bytes.
  // Returns its size, which is 0 if the ring is full. `size` is the number of bytes left, and not 0.
  size_t WriteRecord(std::span<const ByteView> pieces, size_t skipped_size, size_t size);
  // The same for all of the pieces, if they fit one cache line. The record is written only by
  // WriteStagedRecord, which must precede any other. Returns false otherwise.
  bool StageRecord(std::span<const ByteView> pieces, size_t size);
  bool has_staged_record() const { return staged_size_ != 0; }
  void WriteStagedRecord();
  bool HasSpace();
  // Starts to take from the reader the cache line that is `distance` lines past the next record's.
  void PrefetchLine(uint32_t distance);

 private:
  uint32_t GetFreeSize() const;
  void PublishRecord(size_t size);

  RingMemory& memory_;
  uint32_t position_ = 0;
  uint32_t staged_size_ = 0;
  std::array<uint8_t, RingMemory::kLineSize - sizeof(uint32_t)> staged_bytes_{};
  uint32_t read_position_ = 0;  // As last seen.
};

class RingReader {
 public:
  explicit RingReader(RingMemory& memory) : memory_(memory) {}

  bool HasRecord() const { return memory_.HasRecord(position_); }
  // Needs HasRecord. Throws kProtocol if the record does not fit the ring.
  ByteView PeekRecord() const;
  // Frees the record of `size` bytes. Returns whether the writer can now see more space.
  bool ReleaseRecord(size_t size);

 private:
  RingMemory& memory_;
  uint32_t position_ = 0;
  uint32_t published_position_ = 0;
};

}  // namespace metacomm
