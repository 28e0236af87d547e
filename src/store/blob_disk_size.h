#pragma once

#include "store/blob_reference.h"

namespace metacomm {

// The space that a blob counts for, in a store and in every budget for one: its file, with 8 bytes for each
// chunk's checksum, in the blocks of most file systems.
inline uint64_t GetDiskSize(const BlobId& id) {
  constexpr uint64_t kBlockSize = 4096;
  return (id.size + 8 * id.CountChunks() + kBlockSize - 1) / kBlockSize * kBlockSize;
}

}  // namespace metacomm
