#include "channel/byte_queue.h"

#include <utility>

namespace metacomm {
namespace {

constexpr size_t kMinSharedSize = 1024;  // Below this, a copy is cheaper than a chunk.
constexpr size_t kMaxTailSize = 64 << 10;
constexpr size_t kMaxIdleCapacity = 512;

}  // namespace

void ByteQueue::AppendCopy(ByteView bytes) {
  tail_.insert(tail_.end(), bytes.begin(), bytes.end());
  end_offset_ += bytes.size();
  if (tail_.size() >= kMaxTailSize) SealTail();
}

void ByteQueue::AppendShared(SharedBytes bytes) {
  if (bytes.size() < kMinSharedSize) return AppendCopy(bytes);
  SealTail();
  end_offset_ += bytes.size();
  chunks_.push_back({end_offset_, std::move(bytes)});
}

void ByteQueue::SealTail() {
  if (!tail_.empty()) chunks_.push_back({end_offset_, std::exchange(tail_, {})});
}

void ByteQueue::DiscardUntil(uint64_t offset) {
  begin_offset_ = offset;
  while (!chunks_.empty() && chunks_.front().end_offset <= offset) chunks_.pop_front();
  if (!empty()) return;
  tail_.clear();
  if (tail_.capacity() > kMaxIdleCapacity) tail_.shrink_to_fit();
}

}  // namespace metacomm
