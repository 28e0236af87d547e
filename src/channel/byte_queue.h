#pragma once

#include <algorithm>
#include <deque>

#include "base/bytes.h"

namespace metacomm {

// The part [begin_offset, end_offset) of a byte stream. Small pieces are coalesced, large ones are shared.
class ByteQueue {
 public:
  void AppendCopy(ByteView bytes);
  void AppendShared(SharedBytes bytes);
  // Counts bytes as appended and released. The queue must be empty.
  void Skip(size_t size) { begin_offset_ = end_offset_ += size; }
  // Releases the bytes before `offset`, which must lie within the queue or at its end.
  void DiscardUntil(uint64_t offset);

  // Returns the first piece if it is shared, and otherwise nothing.
  SharedBytes GetSharedFront() const {
    if (chunks_.empty() || chunks_.front().bytes.empty()) return {};
    const Chunk& chunk = chunks_.front();
    return chunk.bytes.Slice(chunk.bytes.view().last(chunk.end_offset - begin_offset_));
  }

  // Calls `function(ByteView)` for the consecutive pieces from `offset` on, while it returns true.
  template <typename Function>
  void ForEachPiece(uint64_t offset, Function&& function) const {
    for (auto chunk = std::ranges::upper_bound(chunks_, offset, {}, &Chunk::end_offset);
         chunk != chunks_.end(); ++chunk) {
      if (!function(chunk->GetBytes().last(chunk->end_offset - offset))) return;
      offset = chunk->end_offset;
    }
    if (offset < end_offset_) function(ByteView(tail_).last(end_offset_ - offset));
  }

  uint64_t begin_offset() const { return begin_offset_; }
  uint64_t end_offset() const { return end_offset_; }
  uint64_t size() const { return end_offset_ - begin_offset_; }
  bool empty() const { return size() == 0; }

 private:
  struct Chunk {
    uint64_t end_offset;
    SharedBytes bytes;
    Bytes tail;  // Instead of `bytes`.

    ByteView GetBytes() const { return tail.empty() ? bytes.view() : tail; }
  };

  void SealTail();

  std::deque<Chunk> chunks_;
  Bytes tail_;  // Follows the chunks.
  uint64_t begin_offset_ = 0;
  uint64_t end_offset_ = 0;
};

}  // namespace metacomm
