#include "transport/shm_ring.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/error.h"
#include "channel/gather.h"

namespace metacomm {
namespace {

constexpr uint32_t kLineSize = RingMemory::kLineSize;
constexpr uint32_t kCapacity = RingMemory::kCapacity;
constexpr uint32_t kPrefixSize = sizeof(uint32_t);
// A long message is cut into records, so that the reader copies one while the writer copies the next.
constexpr uint32_t kMaxRecordSize = 32 << 10;
// The reader publishes its position in steps of at least this size, to keep that cache line quiet.
constexpr uint32_t kReleaseStep = kCapacity / 16;
// The line past the last record belongs to the writer, which may clear its prefix.
constexpr uint32_t kReservedSize = kLineSize;

uint32_t GetPaddedSize(size_t size) { return (kPrefixSize + size + kLineSize - 1) & ~(kLineSize - 1); }

}  // namespace

uint32_t RingWriter::GetFreeSize() const { return kCapacity - kReservedSize - (position_ - read_position_); }

bool RingWriter::HasSpace() {
  if (GetFreeSize() < kMaxRecordSize) read_position_ = memory_.read_position.load(std::memory_order_acquire);
  return GetFreeSize() >= kMaxRecordSize;
}

#if defined(__x86_64__)
[[gnu::target("prfchw")]]
#endif
void RingWriter::PrefetchLine(uint32_t distance) {
  __builtin_prefetch(memory_.GetRecordData(position_ + distance * kLineSize), 1);
}

size_t RingWriter::WriteRecord(std::span<const ByteView> pieces, size_t skipped_size, size_t size) {
  if (!HasSpace()) return 0;
  const size_t max_size = std::min(kMaxRecordSize, kCapacity - position_ % kCapacity) - kPrefixSize;
  const bool is_whole = skipped_size == 0 && size <= max_size;
  size = std::min(size, max_size);
  uint8_t* data = memory_.GetRecordData(position_);
  if (is_whole) {
    for (const ByteView piece : pieces) data = std::copy_n(piece.data(), piece.size(), data);
  } else {
    GatherPieces(pieces, skipped_size, {data, size});
  }
  PublishRecord(size);
  return size;
}

bool RingWriter::StageRecord(std::span<const ByteView> pieces, size_t size) {
  if (size > staged_bytes_.size() || !HasSpace()) return false;
  uint8_t* data = staged_bytes_.data();
  for (const ByteView piece : pieces) data = std::copy_n(piece.data(), piece.size(), data);
  staged_size_ = size;
  return true;
}

void RingWriter::WriteStagedRecord() {
  std::memcpy(memory_.GetRecordData(position_), staged_bytes_.data(), staged_bytes_.size());
  PublishRecord(std::exchange(staged_size_, 0));
}

void RingWriter::PublishRecord(size_t size) {
  const uint32_t next_position = position_ + GetPaddedSize(size);
  // The bytes of an earlier, long record may look like the next prefix.
  if (memory_.HasRecord(next_position)) memory_.GetPrefix(next_position).store(0, std::memory_order_relaxed);
  memory_.GetPrefix(position_).store(RingMemory::GetEmptyPrefix(position_) + size, std::memory_order_release);
  position_ = next_position;
}

ByteView RingReader::PeekRecord() const {
  const uint32_t size = memory_.GetPrefix(position_).load(std::memory_order_relaxed) % RingMemory::kSizeLimit;
  if (size > kCapacity - position_ % kCapacity - kPrefixSize) {
    throw Error(ErrorCode::kProtocol, "malformed shared-memory record of " + std::to_string(size) + " bytes");
  }
  return {memory_.GetRecordData(position_), size};
}

bool RingReader::ReleaseRecord(size_t size) {
  position_ += GetPaddedSize(size);
  if (position_ - published_position_ < kReleaseStep) return false;
  published_position_ = position_;
  memory_.read_position.store(position_, std::memory_order_release);
  return true;
}

}  // namespace metacomm
