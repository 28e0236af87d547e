// The bytes of an array's elements.
#pragma once

#include <algorithm>

#include "base/bytes.h"

namespace metacomm {

// Like Bytes, but one large buffer of each thread is in its arena: memory that the thread reuses, and that it
// shares with the processes that it forks. So an array costs no new pages, and a reader process returns it
// without a copy (journal/grid-reading.md).
class ElementBuffer {
 public:
  ElementBuffer() = default;
  explicit ElementBuffer(ByteView bytes) { Append(bytes); }
  ElementBuffer(const ElementBuffer& other) : ElementBuffer(other.view()) {}
  ElementBuffer(ElementBuffer&& other) noexcept { Swap(other); }
  ElementBuffer& operator=(ElementBuffer other) noexcept {
    Swap(other);
    return *this;
  }
  ~ElementBuffer() = default;

  // Call before a fork. Throws kSystem.
  static void PrepareArena();
  // Returns the `size` bytes that a child process has left in the arena, which no buffer may be using.
  static ElementBuffer AdoptArena(size_t size);
  // Returns an empty buffer that can take `capacity` bytes.
  static ElementBuffer AllocateOutsideArena(size_t capacity);
  // The same for a forked process's temporary data. It takes the end of the arena for good, if that is free.
  static ElementBuffer AllocateInChild(size_t capacity);
  bool IsInArena() const;
  // A forked process would otherwise fault at its first write to each page of the arena.
  void PrefaultPages();

  uint8_t* data() { return bytes_.get(); }
  const uint8_t* data() const { return bytes_.get(); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  uint8_t& operator[](size_t index) { return data()[index]; }
  const uint8_t& operator[](size_t index) const { return data()[index]; }
  ByteView view() const { return {data(), size_}; }
  operator ByteView() const { return view(); }
  bool operator==(const ElementBuffer& other) const { return AsText(view()) == AsText(other.view()); }

  // New bytes have the values of an earlier array, so the caller must write all of them.
  void ResizeForOverwrite(size_t size) {
    if (size > capacity_) Reallocate(std::max(size, 2 * capacity_));
    size_ = size;
  }
  void Append(ByteView bytes) {
    ResizeForOverwrite(size_ + bytes.size());
    std::ranges::copy(bytes, data() + size_ - bytes.size());
  }

 private:
  void Swap(ElementBuffer& other) noexcept {
    std::swap(bytes_, other.bytes_);
    std::swap(size_, other.size_);
    std::swap(capacity_, other.capacity_);
  }
  void Reallocate(size_t capacity);

  std::shared_ptr<uint8_t[]> bytes_;
  size_t size_ = 0, capacity_ = 0;
};

}  // namespace metacomm
