#include "table/output/element_buffer.h"

#include <tuple>

#include "base/system/large_buffer.h"

namespace metacomm {
namespace {

// Only its used pages take memory, and they do so between members too.
constexpr size_t kArenaCapacity = size_t{96} << 20;
constexpr size_t kMinArenaSize = size_t{256} << 10;

thread_local std::shared_ptr<uint8_t[]> element_arena;
thread_local size_t usable_arena_size = kArenaCapacity;  // See AllocateInChild.

// The fault of a read maps 16 pages of shared memory, and those are writable.
void PrefaultSharedPages(const volatile uint8_t* bytes, size_t size) {
  constexpr size_t kFaultAroundSize = 64 << 10;
  for (size_t offset = 0; offset < size; offset += kFaultAroundSize) std::ignore = +bytes[offset];
}

}  // namespace

void ElementBuffer::PrepareArena() {
  if (element_arena) return;
  void* address = mmap(nullptr, kArenaCapacity, PROT_READ | PROT_WRITE,
                       MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED) ThrowSystemError("allocate " + std::to_string(kArenaCapacity) + " bytes");
  element_arena = {static_cast<uint8_t*>(address), [](uint8_t* bytes) { munmap(bytes, kArenaCapacity); }};
}

ElementBuffer ElementBuffer::AdoptArena(size_t size) {
  if (element_arena.use_count() != 1 || size > usable_arena_size)
    throw Error(ErrorCode::kProtocol, "the arena cannot have " + std::to_string(size) + " bytes of elements");
  ElementBuffer buffer;
  buffer.bytes_ = element_arena;
  buffer.size_ = size;
  buffer.capacity_ = usable_arena_size;
  return buffer;
}

bool ElementBuffer::IsInArena() const { return bytes_ && bytes_ == element_arena; }

void ElementBuffer::PrefaultPages() {
  if (IsInArena()) PrefaultSharedPages(data(), size_);
}

ElementBuffer ElementBuffer::AllocateInChild(size_t capacity) {
  if (element_arena.use_count() != 1 || capacity < kMinArenaSize || capacity > usable_arena_size / 2)
    return AllocateOutsideArena(capacity);
  usable_arena_size = (usable_arena_size - capacity) / kMinArenaSize * kMinArenaSize;
  ElementBuffer buffer;
  buffer.bytes_ = {element_arena.get() + usable_arena_size, [](uint8_t*) {}};
  buffer.capacity_ = capacity;
  PrefaultSharedPages(buffer.data(), capacity);
  return buffer;
}

// AllocateBuffer takes a lock, which a forked process may find taken.
ElementBuffer ElementBuffer::AllocateOutsideArena(size_t capacity) {
  ElementBuffer buffer;
  buffer.bytes_ = capacity < kMinArenaSize ? std::make_shared_for_overwrite<uint8_t[]>(capacity)
                                           : AllocateLargeBuffer(capacity);
  buffer.capacity_ = capacity;
  return buffer;
}

void ElementBuffer::Reallocate(size_t capacity) {
  const bool fits_arena = kMinArenaSize <= capacity && capacity <= usable_arena_size;
  if (fits_arena) PrepareArena();
  ElementBuffer buffer =
      fits_arena && element_arena.use_count() == 1 ? AdoptArena(0) : AllocateOutsideArena(capacity);
  std::ranges::copy(view(), buffer.data());
  buffer.size_ = size_;
  Swap(buffer);
}

}  // namespace metacomm
