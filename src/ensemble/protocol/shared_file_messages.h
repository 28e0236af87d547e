// The messages with which large shared files reach the workers' hosts (docs/internals/inputs.md).
#pragma once

#include "base/serialization.h"

namespace metacomm {

constexpr uint64_t kSharedChunkSize = 256 << 10;

// The sizes of shared files, by the digest of their contents in hexadecimal.
using SharedFileSizes = std::map<std::string, uint64_t>;

struct SharedChunkId {
  std::string digest;
  uint64_t index = 0;
  auto operator<=>(const SharedChunkId&) const = default;
  METACOMM_FIELDS(digest, index)
};

// From a worker or a gateway toward the master. It is sent again only if the receiver changes or restarts.
struct SharedChunkRequest {
  SharedChunkId id;
  METACOMM_FIELDS(id)
};

struct SharedChunk {
  SharedChunkId id;
  SharedBytes tail;  // Empty if the master cannot read the chunk.
  METACOMM_FIELDS(id)
};

inline uint64_t CountSharedChunks(uint64_t size) { return (size + kSharedChunkSize - 1) / kSharedChunkSize; }

}  // namespace metacomm
