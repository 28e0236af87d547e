#pragma once

#include <utility>

#include "base/bytes.h"
#include "base/large_buffer.h"

namespace metacomm {

// A copy of consecutive bytes of the log. The address of each equals its position modulo the page size, so
// that the disk can read it in place (OpenMode::kWriteDirect).
class GroupBuffer {
 public:
  explicit GroupBuffer(size_t capacity) : capacity_(capacity) {}

  uint64_t position() const { return position_; }
  uint64_t end_position() const { return end_position_; }
  bool empty() const { return position_ == end_position_; }
  bool HasSpaceUpTo(uint64_t end_position) const { return end_position - position_ <= capacity_; }

  // Empties the buffer, which then begins at `position`.
  void Reset(uint64_t position) { position_ = end_position_ = position; }

  // Extends the buffer, and returns the address of the added bytes, which the caller must fill.
  std::shared_ptr<uint8_t> Extend(uint64_t end_position) {
    if (!bytes_) bytes_ = AllocateLargeBuffer(capacity_ + kMaxPageSize);
    return {bytes_, GetAddress(std::exchange(end_position_, end_position))};
  }

  SharedBytes GetContents() const {
    return {bytes_, {GetAddress(position_), static_cast<size_t>(end_position_ - position_)}};
  }

 private:
  static constexpr size_t kMaxPageSize = size_t{64} << 10;

  uint8_t* GetAddress(uint64_t position) const {
    return bytes_.get() + position_ % kMaxPageSize + (position - position_);
  }

  size_t capacity_;
  std::shared_ptr<uint8_t[]> bytes_;
  uint64_t position_ = 0;
  uint64_t end_position_ = 0;
};

}  // namespace metacomm
