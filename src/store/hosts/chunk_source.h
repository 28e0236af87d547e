#pragma once

#include <set>

#include "store/hosts/shared_file_messages.h"
#include "transport/connection.h"
#include "transport/timer.h"

namespace metacomm {

// A peer sends a heartbeat this often to each connection that waits for a chunk.
constexpr Duration kChunkHeartbeatInterval = 500ms;

// The frames between a ChunkSource and a ChunkRelay.
void SendSharedChunk(Connection& connection, const SharedChunk& chunk);

// Requests chunks of shared files from a peer, which is a worker's agent or a host's parent. While that is
// silent or out of reach, it requests them from a gateway. Each request is answered once.
class ChunkSource {
 public:
  struct Callbacks {
    std::function<void(uint16_t gateway_index, const SharedChunkRequest&)> send_to_gateway;
    std::function<std::unique_ptr<Connection>(const NeighborAddress&, Connection::Handlers)> dial;
    std::function<void(const SharedChunk&)> deliver;
  };

  // `gateway_offset` selects one of the connected gateways.
  ChunkSource(EventScheduler& scheduler, uint64_t gateway_offset, Callbacks callbacks)
      : scheduler_(scheduler), gateway_offset_(gateway_offset), callbacks_(std::move(callbacks)) {}

  void HandleConnected(uint16_t gateway_index);
  void HandleDisconnected(uint16_t gateway_index);
  // Takes a gateway's answer.
  void HandleChunk(const SharedChunk& chunk);
  std::optional<uint16_t> gateway() const { return gateway_; }
  void SelectNextGateway();

  // Without an address, requests go to the gateway. The peer is dialed with the first request.
  void SetPeer(const std::optional<NeighborAddress>& address);
  // Closes the connection to the peer, and holds new requests until the next SetPeer.
  void AwaitPeer();

  // Has no effect while the chunk is requested.
  void RequestChunk(const SharedChunkId& id, bool may_use_peer = true);
  void CancelRequests() { requests_.clear(); }

 private:
  enum class Route : uint8_t { kUnsent, kPeer, kGateway };
  struct Request {
    bool may_use_peer = true;
    Route route = Route::kUnsent;
  };

  void SelectGateway();
  void SendRequest(const SharedChunkId& id, Request& request);
  // Sends those that have taken `route`, and the unsent ones.
  void ResendRequests(Route route);
  void DialPeer();
  void CheckPeer();
  void HandlePeerFailure();

  EventScheduler& scheduler_;
  uint64_t gateway_offset_;
  const Callbacks callbacks_;
  std::set<uint16_t> connected_gateways_;
  std::optional<uint16_t> gateway_;
  std::map<SharedChunkId, Request> requests_;

  bool is_awaiting_peer_ = false;
  std::optional<NeighborAddress> peer_address_;
  std::unique_ptr<Connection> peer_;
  std::optional<TimePoint> redial_time_;  // Set from a failure until the peer has accepted a connection.
  uint64_t received_size_ = 0;
  int silent_check_count_ = 0;
  Timer check_timer_{scheduler_};
};

}  // namespace metacomm
