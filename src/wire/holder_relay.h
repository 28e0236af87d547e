// FrameType::kHolderRelay: how a holder of the log asks a gateway of its site for a connection to a holder at
// another site (docs/internals/replica-sites.md).
#pragma once

#include "wire/handshake.h"

namespace metacomm {

// The process of a holder that listens.
enum class HolderService : uint8_t { kAgent, kReplica, kMaster };

struct HolderEndpoint {
  uint32_t holder_index = 0;
  HolderService service = HolderService::kAgent;
  METACOMM_FIELDS(holder_index, service)

  ExpectedPeer GetExpectedPeer() const {
    if (service == HolderService::kAgent) return {ClientRole::kAgent, holder_index};
    if (service == HolderService::kReplica) return {ClientRole::kReplica, holder_index - 1};
    return {ClientRole::kMaster};
  }
};

struct HolderRelayEvent {
  enum class Kind : uint8_t {
    kOpen,       // The holder's first frame. `identity` is its own.
    kOpened,     // `identity` is that of `target`. Frames of any other type are relayed from now on.
    kClosed,     // `reason` has the cause.
    kKeepalive,  // The gateway runs. It says nothing about `target`.
  };
  static constexpr Duration kKeepaliveInterval = 250ms;

  Kind kind = Kind::kKeepalive;
  HolderEndpoint target;
  ClientIdentity identity;
  std::string reason;
  METACOMM_FIELDS(kind, target, identity, reason)
};

// The agent of a holder listens this far above the port of its replica.
constexpr uint16_t kHolderAgentPortDistance = 5;

inline SocketAddress GetHolderAddress(const JobDescription& job, const HolderEndpoint& endpoint) {
  SocketAddress address = job.GetHolderAddress(endpoint.holder_index);
  if (endpoint.service == HolderService::kAgent) address.port += kHolderAgentPortDistance;
  return address;
}

}  // namespace metacomm
