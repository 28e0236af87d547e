// Where a message is matched.
#pragma once

#include <cstdint>

namespace metacomm::mpi {

using ContextId = uint64_t;  // Below 2^63.
constexpr ContextId kWorldContextId = 0;
constexpr ContextId kSelfContextId = 1;

// The messages of collective operations never match the program's own.
enum class Lane : uint8_t { kPointToPoint, kCollective };

// The tag of a message in Lane::kCollective. Each rank runs the collective operations of a communicator one
// after another, so the order of the messages says which operation they belong to.
enum class CollectiveTag : uint8_t { kData, kBarrier, kBroadcast };

inline uint64_t MakeAddress(ContextId context_id, Lane lane) {
  return context_id * 2 + static_cast<uint64_t>(lane);
}
inline ContextId GetContextId(uint64_t address) { return address / 2; }
inline Lane GetLane(uint64_t address) { return static_cast<Lane>(address % 2); }

}  // namespace metacomm::mpi
