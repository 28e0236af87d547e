#include "gateway/holders/holder_relay_server.h"

#include <fmt/format.h>

#include <algorithm>

namespace metacomm {
namespace {

// As much as the ensemble's bulk data may queue for a link, so that neither starves the other.
constexpr size_t kRelayBulkQueueSize = 256 << 10;
// A backlog up to this size overtakes bulk data, which keeps reports and acknowledgements prompt.
constexpr size_t kMaxPromptBacklogSize = 4 << 10;
constexpr size_t kRelayPromptQueueSize = 16 << 10;
constexpr int kMaxUnreachableCheckCount = 4;

Bytes EncodeClosure(const std::string& reason) {
  return Serialize(HolderRelayEvent{.kind = HolderRelayEvent::Kind::kClosed, .reason = reason});
}

}  // namespace

// Its chunks begin with a kOpen or kOpened event, and may end with a kClosed event.
struct HolderRelayServer::RelayMessage {
  GatewayId dialing_gateway;
  uint64_t relay_number = 0;
  std::optional<StreamChunk> chunk;  // Without one, the relay is aborted.
  METACOMM_FIELDS(dialing_gateway, relay_number, chunk)
};

HolderRelayServer::HolderRelayServer(EventLoop& loop, const ProcessContext& context, Router& router)
    : loop_(loop), context_(context), router_(router) {
  if (!context.job.HasReplicaSites()) return;
  router.SetHandlers(Service::kHolderRelay,
                     {.on_session =
                          [this](GatewayId peer) {
                            for (const auto& [id, relay] : relays_) {
                              if (relay.peer == peer) CloseRelay(id, "a gateway has restarted");
                            }
                          },
                      .on_message =
                          [this](GatewayId peer, TrafficClass, const SharedBytes& message) {
                            HandleMessage(peer, Deserialize<RelayMessage>(message));
                          },
                      .on_writable = [this](GatewayId) { SendChunks(); }});
  CheckRelays();
}

void HolderRelayServer::AddConnection(std::unique_ptr<Connection> connection) {
  const RelayId id{router_.GetOwnId(), relay_count_++};
  connection->SetHandlers(MakeHandlers(id));
  relays_.emplace(id, Relay{FrameChunker(context_.job.compression), std::move(connection)});
}

Connection::Handlers HolderRelayServer::MakeHandlers(const RelayId& id) {
  return {.on_connected =
              [this, id] {
                QueueFrame(id, FrameType::kHolderRelay,
                           Serialize(HolderRelayEvent{.kind = HolderRelayEvent::Kind::kOpened,
                                                      .identity = relays_.at(id).connection->GetPeer()}));
              },
          .on_frame =
              [this, id](FrameType type, SharedBytes frame) {
                if (!relays_.at(id).peer) OpenRelay(id, Deserialize<HolderRelayEvent>(frame));
                QueueFrame(id, type, std::move(frame));
              },
          .on_closed =
              [this, id](const Error& error) {
                QueueFrame(id, FrameType::kHolderRelay, EncodeClosure(error.what()));
                relays_.at(id).connection.reset();
              }};
}

// Consecutive attempts take different gateways, since one may be cut off from the target.
void HolderRelayServer::OpenRelay(const RelayId& id, const HolderRelayEvent& request) {
  const SiteIndex site = context_.job.GetHolderSite(request.target.holder_index);
  const size_t count = context_.job.sites.at(site).gateways.size();
  for (size_t offset = 0; offset < count && site != context_.site; ++offset) {
    const GatewayId peer{site, static_cast<uint16_t>((context_.rank + id.second + offset) % count)};
    if (!router_.IsReachable(peer)) continue;
    relays_.at(id).peer = peer;
    return;
  }
  CloseRelay(id, fmt::format("site {} is unreachable", context_.job.sites[site].name));
}

void HolderRelayServer::DialTarget(GatewayId peer, const RelayId& id, const HolderRelayEvent& request) {
  const Credentials credentials{context_.job.job_id, context_.secret, request.identity,
                                request.target.GetExpectedPeer()};
  const JobDescription& job = context_.job;
  if (request.target.holder_index == 0 || job.IsRetiredHolder(request.target.holder_index) ||
      job.GetHolderSite(request.target.holder_index) != context_.site) {
    throw Error(ErrorCode::kProtocol,
                fmt::format("site {} has asked for holder {}, which is not at this site", peer.site,
                            request.target.holder_index));
  }
  relays_.at(id).connection =
      Dial(loop_, GetHolderAddress(job, request.target), credentials, MakeHandlers(id));
}

void HolderRelayServer::QueueFrame(const RelayId& id, FrameType type, SharedBytes frame) {
  Relay& relay = relays_.at(id);
  if (!relay.peer || relay.is_closed) return;
  if (relay.chunker.queued_size() == 0) backlogged_relays_.push_back(id);
  relay.chunker.AddFrame(type, std::move(frame));
  if (!send_timer_.is_pending()) send_timer_.Start(0s, [this] { SendChunks(); });
}

// The relays take turns, one chunk each.
void HolderRelayServer::SendChunks() {
  for (bool has_sent = true; std::exchange(has_sent, false);) {
    std::vector<RelayId> served_relays;
    for (const RelayId& id : std::exchange(backlogged_relays_, {})) {
      const auto entry = relays_.find(id);
      if (entry == relays_.end() || entry->second.is_closed || entry->second.chunker.queued_size() == 0)
        continue;
      FrameChunker& chunker = entry->second.chunker;
      const GatewayId peer = entry->second.peer.value();
      const bool is_prompt = chunker.queued_size() <= kMaxPromptBacklogSize &&
                             router_.GetQueuedSize(peer, TrafficClass::kMessage) < kRelayPromptQueueSize;
      if (is_prompt || router_.GetQueuedSize(peer, TrafficClass::kBulk) < kRelayBulkQueueSize) {
        router_.SendMessage(peer, Service::kHolderRelay,
                            is_prompt ? TrafficClass::kMessage : TrafficClass::kBulk, {},
                            Serialize(RelayMessage{id.first, id.second, chunker.TakeChunk()}));
        has_sent = true;
        if (chunker.queued_size() > 0) served_relays.push_back(id);
      } else {
        backlogged_relays_.push_back(id);
      }
    }
    backlogged_relays_.insert(backlogged_relays_.end(), served_relays.begin(), served_relays.end());
  }
}

void HolderRelayServer::HandleMessage(GatewayId peer, const RelayMessage& message) {
  const RelayId id{message.dialing_gateway, message.relay_number};
  if (id.first == peer && message.chunk && message.chunk->number == 0)
    relays_.insert_or_assign(id, Relay{.chunker = FrameChunker(context_.job.compression), .peer = peer});
  const auto entry = relays_.find(id);
  if (entry == relays_.end() || entry->second.peer != peer || entry->second.is_closed) return;
  Relay& relay = entry->second;
  if (!message.chunk) return CloseRelay(id, "the link was cut");
  const auto frames = relay.assembler.AddChunk(*message.chunk);
  if (frames.empty() && relay.connection && relay.connection->IsOpen())
    relay.connection->Send(FrameType::kHeartbeat, {});
  for (const auto& [type, frame] : frames) {
    if (type == FrameType::kHolderRelay) {
      const auto event = Deserialize<HolderRelayEvent>(frame);
      if (event.kind == HolderRelayEvent::Kind::kClosed) return CloseRelay(id, event.reason);
      if (event.kind == HolderRelayEvent::Kind::kOpen) {
        DialTarget(peer, id, event);
        continue;
      }
    }
    if (relay.connection) relay.connection->Send(type, {}, frame);
  }
}

void HolderRelayServer::CloseRelay(const RelayId& id, const std::string& reason) {
  Relay& relay = relays_.at(id);
  if (!std::exchange(relay.is_closed, true) && relay.connection && IsDialerSide(id))
    relay.connection->Send(FrameType::kHolderRelay, EncodeClosure(reason));
}

void HolderRelayServer::CheckRelays() {
  check_timer_.Start(HolderRelayEvent::kKeepaliveInterval, [this] { CheckRelays(); });
  for (auto& [id, relay] : relays_) {
    if (relay.is_closed) continue;
    if (relay.connection && IsDialerSide(id))
      relay.connection->Send(FrameType::kHolderRelay, Serialize(HolderRelayEvent()));
    if (!relay.peer) continue;
    relay.unreachable_count = router_.IsReachable(*relay.peer) ? 0 : relay.unreachable_count + 1;
    if (relay.unreachable_count <= kMaxUnreachableCheckCount) continue;
    // The other gateway may not have noticed the cut. It gets this in place of the queued frames.
    const std::string reason =
        fmt::format("site {} is unreachable", context_.job.sites[relay.peer->site].name);
    router_.SendMessage(*relay.peer, Service::kHolderRelay, TrafficClass::kMessage, {},
                        Serialize(RelayMessage{id.first, id.second}));
    CloseRelay(id, reason);
  }
  std::erase_if(relays_, [](const auto& entry) {
    const Relay& relay = entry.second;
    if (!relay.connection) return relay.is_closed || relay.chunker.queued_size() == 0;
    return relay.is_closed && relay.connection->GetQueuedSize() == 0;
  });
  SendChunks();
}

}  // namespace metacomm
