#include "channel/byte_queue.h"

#include <array>
#include <mutex>
#include <utility>

namespace metacomm {
namespace {

constexpr size_t kMinSharedSize = 1024;  // Below this, a copy is cheaper than a chunk.
constexpr size_t kMaxTailSize = 64 << 10;
constexpr size_t kMaxIdleCapacity = 512;
constexpr size_t kMaxSpareTailCount = 8;

// Full tails that have been discarded. A busy queue that reuses them does not allocate, grow or fault in
// memory.
class SpareTails {
 public:
  // Returns a buffer without capacity if there is none.
  Bytes Take() {
    const std::lock_guard lock(mutex_);
    return count_ == 0 ? Bytes() : std::move(tails_[--count_]);
  }

  void Recycle(Bytes tail) {
    if (tail.capacity() != kMaxTailSize) return;
    tail.clear();
    const std::lock_guard lock(mutex_);
    if (count_ < tails_.size()) tails_[count_++] = std::move(tail);
  }

 private:
  std::mutex mutex_;
  std::array<Bytes, kMaxSpareTailCount> tails_;
  size_t count_ = 0;
};

// Never destroyed, since a program may communicate in its exit handlers.
SpareTails& GetSpareTails() {
  static auto* const tails = new SpareTails;
  return *tails;
}

}  // namespace

void ByteQueue::AppendCopy(ByteView bytes) {
  if (const size_t size = tail_.size() + bytes.size(); size > std::max(tail_.capacity(), kMaxIdleCapacity)) {
    if (Bytes spare = GetSpareTails().Take(); spare.capacity() != 0 || size > kMaxTailSize / 2) {
      SealTail();
      tail_ = std::move(spare);
      tail_.reserve(kMaxTailSize);
    }
  }
  tail_.insert(tail_.end(), bytes.begin(), bytes.end());
  end_offset_ += bytes.size();
}

void ByteQueue::AppendShared(SharedBytes bytes) {
  if (bytes.size() < kMinSharedSize) return AppendCopy(bytes);
  SealTail();
  end_offset_ += bytes.size();
  chunks_.push_back({end_offset_, std::move(bytes)});
}

void ByteQueue::SealTail() {
  if (!tail_.empty()) chunks_.push_back({.end_offset = end_offset_, .tail = std::exchange(tail_, {})});
}

void ByteQueue::DiscardUntil(uint64_t offset) {
  begin_offset_ = offset;
  for (; !chunks_.empty() && chunks_.front().end_offset <= offset; chunks_.pop_front()) {
    GetSpareTails().Recycle(std::move(chunks_.front().tail));
  }
  if (!empty()) return;
  tail_.clear();
  if (tail_.capacity() > kMaxIdleCapacity) GetSpareTails().Recycle(std::exchange(tail_, {}));
}

}  // namespace metacomm
