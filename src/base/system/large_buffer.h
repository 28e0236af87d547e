#pragma once

#include <sys/mman.h>

#include <cstdint>
#include <memory>

#include "base/error.h"

namespace metacomm {

// Returns page-aligned memory, in huge pages where possible. With small pages, the faults of a first use take
// longer than reading the same bytes from a fast disk.
inline std::shared_ptr<uint8_t[]> AllocateLargeBuffer(size_t size) {
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) ThrowSystemError("allocate " + std::to_string(size) + " bytes");
  madvise(address, size, MADV_HUGEPAGE);
  return {static_cast<uint8_t*>(address), [size](uint8_t* bytes) { munmap(bytes, size); }};
}

// Returns uninitialized memory. malloc would map a large buffer in small pages each time.
std::shared_ptr<uint8_t[]> AllocateBuffer(size_t size);

}  // namespace metacomm
