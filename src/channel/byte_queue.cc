#include "channel/byte_queue.h"

#include <utility>

namespace metacomm {
namespace {

constexpr size_t kMinSharedSize = 1024;  // Below this, a copy is cheaper than a chunk.
constexpr size_t kMaxTailSize = 64 << 10;
constexpr size_t kMaxIdleCapacity = 512;
constexpr size_t kMaxSpareTailCount = 8;

// Full tails that have been discarded. A busy queue that reuses them does not allocate, grow or fault in
// memory.
std::vector<Bytes>& GetSpareTails() {
  thread_local std::vector<Bytes> tails;
  return tails;
}

}  // namespace

void ByteQueue::AppendCopy(ByteView bytes) {
  if (tail_.size() + bytes.size() > kMaxTailSize && !tail_.empty()) {
    SealTail();
    if (std::vector<Bytes>& spares = GetSpareTails(); !spares.empty()) {
      tail_ = std::move(spares.back());
      spares.pop_back();
    }
    tail_.reserve(kMaxTailSize);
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
    Bytes& tail = chunks_.front().tail;
    if (tail.capacity() != kMaxTailSize || GetSpareTails().size() == kMaxSpareTailCount) continue;
    tail.clear();
    GetSpareTails().push_back(std::move(tail));
  }
  if (!empty()) return;
  tail_.clear();
  if (tail_.capacity() > kMaxIdleCapacity) tail_.shrink_to_fit();
}

}  // namespace metacomm
