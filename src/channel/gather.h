// Operations on the concatenation of several byte ranges.
#pragma once

#include <algorithm>
#include <cstring>

#include "base/bytes.h"

namespace metacomm {

inline size_t GetTotalSize(std::span<const ByteView> pieces) {
  size_t size = 0;
  for (const ByteView piece : pieces) size += piece.size();
  return size;
}

// Fills `destination` with the bytes from `offset` on.
inline void GatherPieces(std::span<const ByteView> pieces, size_t offset, std::span<uint8_t> destination) {
  for (const ByteView piece : pieces) {
    const size_t skipped_size = std::min(offset, piece.size());
    const size_t size = std::min(piece.size() - skipped_size, destination.size());
    if (size > 0) std::memcpy(destination.data(), piece.data() + skipped_size, size);
    destination = destination.subspan(size);
    offset -= skipped_size;
  }
}

}  // namespace metacomm
