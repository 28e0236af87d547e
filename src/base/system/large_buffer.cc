#include "base/system/large_buffer.h"

#include <algorithm>
#include <deque>
#include <mutex>

namespace metacomm {
namespace {

constexpr size_t kMinLargeSize = size_t{4} << 20;
constexpr size_t kHugePageSize = size_t{2} << 20;
constexpr size_t kMaxRetainedSize = size_t{96} << 20;

// The latest freed buffers. The kernel clears a new one, which takes longer than receiving into it.
class BufferCache {
 public:
  struct Entry {
    size_t size;
    std::shared_ptr<uint8_t[]> bytes;
  };

  Entry TakeBuffer(size_t size) {
    const std::lock_guard lock(mutex_);
    const auto found = std::ranges::find(entries_, size, &Entry::size);
    if (found == entries_.end()) {
      // So the cache does not raise the peak of the large buffers.
      ShrinkTo(total_size_ - std::min(size, total_size_));
      return {size, AllocateLargeBuffer(size)};
    }
    Entry entry = std::move(*found);
    entries_.erase(found);
    total_size_ -= size;
    return entry;
  }

  void ReturnBuffer(Entry entry) {
    const std::lock_guard lock(mutex_);
    total_size_ += entries_.emplace_back(std::move(entry)).size;
    ShrinkTo(kMaxRetainedSize);
  }

 private:
  void ShrinkTo(size_t size) {
    for (; total_size_ > size; entries_.pop_front()) total_size_ -= entries_.front().size;
  }

  std::mutex mutex_;
  std::deque<Entry> entries_;
  size_t total_size_ = 0;
};

}  // namespace

std::shared_ptr<uint8_t[]> AllocateBuffer(size_t size) {
  if (size < kMinLargeSize) return std::make_shared_for_overwrite<uint8_t[]>(std::max<size_t>(size, 1));
  if (size > kMaxRetainedSize) return AllocateLargeBuffer(size);
  // Never destroyed, because a progress thread may free a buffer while the process exits.
  static BufferCache& cache = *new BufferCache;
  BufferCache::Entry entry = cache.TakeBuffer((size + kHugePageSize - 1) / kHugePageSize * kHugePageSize);
  uint8_t* const bytes = entry.bytes.get();
  return {bytes, [entry = std::move(entry)](uint8_t*) mutable { cache.ReturnBuffer(std::move(entry)); }};
}

}  // namespace metacomm
