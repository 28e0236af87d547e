#pragma once

#include "store/hosts/chunk_cache.h"
#include "store/hosts/chunk_source.h"

namespace metacomm {

// A host's node in the tree through which shared files reach a site's hosts (docs/internals/inputs.md). It
// requests a chunk once, however many workers and children need it. It is a member of one gateway's tree from
// its first request until it has been idle for kIdleTimeout.
class ChunkRelay {
 public:
  static constexpr Duration kIdleTimeout = 1min;

  struct Callbacks {
    std::function<void(uint16_t gateway_index, const SharedChunkRequest&)> send_request;
    std::function<void(uint16_t gateway_index, const TreeMembership&)> send_membership;
    std::function<std::unique_ptr<Connection>(const NeighborAddress&, Connection::Handlers)> dial;
    // Returns where other hosts reach this one, or nullopt to use the gateway without a tree.
    std::function<std::optional<NeighborAddress>(uint16_t gateway_index)> get_address;
  };

  ChunkRelay(EventScheduler& scheduler, uint64_t gateway_offset, Callbacks callbacks, ChunkCache::Disk disk);

  // Takes an authenticated connection of a worker of this host, or of another host.
  void AddClient(std::unique_ptr<Connection> connection, bool is_host);

  void HandleConnected(uint16_t gateway_index);
  void HandleDisconnected(uint16_t gateway_index);
  void HandleParent(uint16_t gateway_index, const TreeParent& parent);
  void HandleGatewayChunk(const SharedChunk& chunk) { source_.HandleChunk(chunk); }

 private:
  struct Client {
    std::unique_ptr<Connection> connection;
    bool is_host = false;
    size_t request_count = 0;  // Unanswered.
  };

  void HandleRequest(uint64_t client_id, const SharedChunkId& id);
  void HandleChunk(const SharedChunk& chunk);
  void SendChunk(uint64_t client_id, const SharedChunk& chunk);
  void UpdateMembership();
  void CheckClients();

  EventScheduler& scheduler_;
  const Callbacks callbacks_;
  ChunkSource source_;
  ChunkCache cache_;
  std::map<uint64_t, Client> clients_;
  uint64_t client_count_ = 0;
  std::multimap<SharedChunkId, uint64_t> waiting_clients_;
  std::optional<TimePoint> active_time_;  // Empty while it is idle.
  std::optional<uint16_t> tree_gateway_;
  Timer check_timer_{scheduler_};
};

}  // namespace metacomm
