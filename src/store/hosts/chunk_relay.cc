#include "store/hosts/chunk_relay.h"

#include <algorithm>

namespace metacomm {

ChunkRelay::ChunkRelay(EventScheduler& scheduler, uint64_t gateway_offset, Callbacks callbacks,
                       ChunkCache::Disk disk)
    : scheduler_(scheduler),
      callbacks_(std::move(callbacks)),
      source_(scheduler, gateway_offset,
              {callbacks_.send_request, callbacks_.dial, std::bind_front(&ChunkRelay::HandleChunk, this)}),
      cache_(std::move(disk)) {
  source_.AwaitPeer();
}

void ChunkRelay::AddClient(std::unique_ptr<Connection> connection, bool is_host) {
  const uint64_t client_id = ++client_count_;
  connection->SetHandlers({.on_frame =
                               [this, client_id](FrameType, const SharedBytes& frame) {
                                 HandleRequest(client_id, Deserialize<SharedChunkRequest>(frame).id);
                               },
                           .on_closed = [this, client_id](const Error&) { clients_.erase(client_id); }});
  clients_[client_id] = {std::move(connection), is_host};
}

void ChunkRelay::HandleConnected(uint16_t gateway_index) {
  HandleDisconnected(gateway_index);
  source_.HandleConnected(gateway_index);
  UpdateMembership();
}

void ChunkRelay::HandleDisconnected(uint16_t gateway_index) {
  if (tree_gateway_ == gateway_index) {
    tree_gateway_.reset();
    source_.AwaitPeer();
  }
  source_.HandleDisconnected(gateway_index);
  UpdateMembership();
}

// A host keeps no parent from a tree that it has left, so the parents form no lasting cycle.
void ChunkRelay::UpdateMembership() {
  const std::optional<uint16_t> gateway = active_time_ ? source_.gateway() : std::nullopt;
  if (gateway == tree_gateway_) return;
  if (tree_gateway_) callbacks_.send_membership(*tree_gateway_, {});
  tree_gateway_ = gateway;
  source_.AwaitPeer();
  if (!gateway) return;
  const std::optional<NeighborAddress> address = callbacks_.get_address(*gateway);
  if (!address) return source_.SetPeer(std::nullopt);
  callbacks_.send_membership(*gateway, {address});
}

void ChunkRelay::HandleParent(uint16_t gateway_index, const TreeParent& parent) {
  if (tree_gateway_ == gateway_index) source_.SetPeer(parent.address);
}

void ChunkRelay::HandleRequest(uint64_t client_id, const SharedChunkId& id) {
  ++clients_.at(client_id).request_count;
  if (!std::exchange(active_time_, scheduler_.GetTime())) {
    UpdateMembership();
    check_timer_.Start(kChunkHeartbeatInterval, [this] { CheckClients(); });
  }
  cache_.ReadChunk(id, [this, client_id, id](const std::optional<SharedBytes>& contents) {
    if (contents) return SendChunk(client_id, {id, *contents});
    waiting_clients_.emplace(id, client_id);
    source_.RequestChunk(id);
  });
}

void ChunkRelay::HandleChunk(const SharedChunk& chunk) {
  const auto [begin, end] = waiting_clients_.equal_range(chunk.id);
  for (auto entry = begin; entry != end; ++entry) SendChunk(entry->second, chunk);
  waiting_clients_.erase(begin, end);
  if (chunk.tail.empty()) return;
  // One worker of a host stores a file for the others, so only a child asks for an old chunk.
  cache_.AddChunk(chunk,
                  std::ranges::any_of(clients_, [](const auto& entry) { return entry.second.is_host; }));
}

void ChunkRelay::SendChunk(uint64_t client_id, const SharedChunk& chunk) {
  const auto client = clients_.find(client_id);
  if (client == clients_.end()) return;
  --client->second.request_count;
  SendSharedChunk(*client->second.connection, chunk);
}

void ChunkRelay::CheckClients() {
  const TimePoint now = scheduler_.GetTime();
  cache_.CheckReadTimeout(now);
  for (const auto& [client_id, client] : clients_) {
    if (client.request_count == 0) continue;
    // Without a gateway, the client had better use its own.
    if (tree_gateway_) client.connection->Send(FrameType::kHeartbeat, {});
    active_time_ = now;
  }
  if (now - active_time_.value() < kIdleTimeout)
    return check_timer_.Start(kChunkHeartbeatInterval, [this] { CheckClients(); });
  active_time_.reset();
  clients_.clear();
  cache_.RemoveChunks();
  waiting_clients_.clear();
  source_.CancelRequests();
  UpdateMembership();
}

}  // namespace metacomm
