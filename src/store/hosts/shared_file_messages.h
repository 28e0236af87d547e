// The messages with which shared files reach the workers' hosts (docs/internals/inputs.md).
#pragma once

#include "store/hosts/neighbor_address.h"

namespace metacomm {

constexpr uint64_t kSharedChunkSize = 256 << 10;
// What a small chunk takes of a window, which bounds the number of requests too.
constexpr uint64_t kMinSharedChunkCost = 4 << 10;

// The sizes of shared files, by the digest of their contents in hexadecimal.
using SharedFileSizes = std::map<std::string, uint64_t>;

// A large shared input reaches the workers as a shared file with a digest of this length. Gateways and hosts
// keep it in memory.
constexpr size_t kSharedInputDigestSize = 16;
inline bool IsSharedInputDigest(const std::string& digest) { return digest.size() == kSharedInputDigestSize; }

struct SharedChunkId {
  std::string digest;
  uint64_t index = 0;
  auto operator<=>(const SharedChunkId&) const = default;
  METACOMM_FIELDS(digest, index)
};

// Toward the master. It is sent again only if the receiver changes or restarts.
struct SharedChunkRequest {
  SharedChunkId id;
  METACOMM_FIELDS(id)
};

struct SharedChunk {
  SharedChunkId id;
  SharedBytes tail;  // Empty if its source cannot read the chunk.
  METACOMM_FIELDS(id)
};

// From an agent to one gateway: its host joins that gateway's tree, or leaves it.
struct TreeMembership {
  std::optional<NeighborAddress> address;  // Where its children connect.
  METACOMM_FIELDS(address)
};

// The answer to a host that joins, and each later change.
struct TreeParent {
  std::optional<NeighborAddress> address;  // Empty for the gateway itself.
  METACOMM_FIELDS(address)
};

inline uint64_t CountSharedChunks(uint64_t size) { return (size + kSharedChunkSize - 1) / kSharedChunkSize; }
inline uint64_t GetSharedChunkSize(uint64_t file_size, uint64_t index) {
  return std::min(kSharedChunkSize, file_size - index * kSharedChunkSize);
}

}  // namespace metacomm
