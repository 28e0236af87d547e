#include "store/hosts/chunk_source.h"

#include <algorithm>

namespace metacomm {
namespace {

// Checks are counted instead of time, so that a pause of this process does not count against the peer.
constexpr int kMaxSilentCheckCount = 6;
constexpr Duration kPeerRedialDelay = 5s;

SharedChunk ParseSharedChunk(const SharedBytes& frame) {
  SharedChunk chunk;
  ByteReader reader(frame);
  ReadValue(reader, frame, chunk);
  chunk.tail = frame.Slice(reader.remaining());
  return chunk;
}

}  // namespace

void SendSharedChunk(Connection& connection, const SharedChunk& chunk) {
  connection.Send(FrameType::kSharedChunk, Serialize(chunk), chunk.tail);
}

void ChunkSource::HandleConnected(uint16_t gateway_index) {
  HandleDisconnected(gateway_index);
  connected_gateways_.insert(gateway_index);
  if (!gateway_ || requests_.empty()) SelectGateway();
}

void ChunkSource::HandleDisconnected(uint16_t gateway_index) {
  connected_gateways_.erase(gateway_index);
  if (gateway_ == gateway_index) SelectGateway();
}

void ChunkSource::SelectNextGateway() {
  ++gateway_offset_;
  SelectGateway();
}

void ChunkSource::SelectGateway() {
  gateway_.reset();
  if (!connected_gateways_.empty()) {
    gateway_ = *std::next(connected_gateways_.begin(),
                          static_cast<ptrdiff_t>(gateway_offset_ % connected_gateways_.size()));
  }
  ResendRequests(Route::kGateway);
}

void ChunkSource::HandleChunk(const SharedChunk& chunk) {
  if (requests_.erase(chunk.id) > 0) callbacks_.deliver(chunk);
}

void ChunkSource::SetPeer(const std::optional<NeighborAddress>& address) {
  is_awaiting_peer_ = false;
  peer_address_ = address;
  peer_.reset();
  redial_time_.reset();
  ResendRequests(Route::kPeer);
}

void ChunkSource::AwaitPeer() {
  is_awaiting_peer_ = true;
  peer_.reset();
}

void ChunkSource::RequestChunk(const SharedChunkId& id, bool may_use_peer) {
  const auto [entry, is_new] = requests_.try_emplace(id, Request{may_use_peer});
  if (is_new) SendRequest(id, entry->second);
}

void ChunkSource::SendRequest(const SharedChunkId& id, Request& request) {
  request.route = Route::kUnsent;
  if (is_awaiting_peer_) return;
  if (peer_address_ && request.may_use_peer) {
    if (!peer_ && (!redial_time_ || scheduler_.GetTime() >= *redial_time_)) DialPeer();
    if (!redial_time_) {
      request.route = Route::kPeer;
      if (!check_timer_.is_pending()) check_timer_.Start(kChunkHeartbeatInterval, [this] { CheckPeer(); });
      return peer_->Send(FrameType::kSharedChunk, Serialize(SharedChunkRequest{id}));
    }
  }
  if (!gateway_) return;
  request.route = Route::kGateway;
  callbacks_.send_to_gateway(*gateway_, {id});
}

void ChunkSource::ResendRequests(Route route) {
  for (auto& [id, request] : requests_) {
    if (request.route == route || request.route == Route::kUnsent) SendRequest(id, request);
  }
}

void ChunkSource::DialPeer() {
  received_size_ = 0;
  silent_check_count_ = 0;
  peer_ =
      callbacks_.dial(peer_address_.value(), {.on_connected = [this] { redial_time_.reset(); },
                                              .on_frame =
                                                  [this](FrameType type, const SharedBytes& frame) {
                                                    if (type == FrameType::kSharedChunk)
                                                      HandleChunk(ParseSharedChunk(frame));
                                                  },
                                              .on_closed = [this](const Error&) { HandlePeerFailure(); }});
}

void ChunkSource::CheckPeer() {
  const auto is_at_peer = [](const auto& entry) { return entry.second.route == Route::kPeer; };
  if (!peer_ || std::ranges::none_of(requests_, is_at_peer)) return;
  if (std::exchange(received_size_, peer_->GetReceivedSize()) != peer_->GetReceivedSize())
    silent_check_count_ = 0;
  if (++silent_check_count_ > kMaxSilentCheckCount) return HandlePeerFailure();
  check_timer_.Start(kChunkHeartbeatInterval, [this] { CheckPeer(); });
}

void ChunkSource::HandlePeerFailure() {
  // An idle peer closes its connections.
  if (!requests_.empty()) redial_time_ = scheduler_.GetTime() + kPeerRedialDelay;
  peer_.reset();
  ResendRequests(Route::kPeer);
}

}  // namespace metacomm
