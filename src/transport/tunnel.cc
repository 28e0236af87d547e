#include "transport/tunnel.h"

namespace metacomm {

TunnelFrame ParseTunnelFrame(const SharedBytes& frame) {
  ByteReader reader(frame);
  const auto tunnel_id = reader.ReadFixed<TunnelId>();
  const auto type = static_cast<FrameType>(reader.ReadFixed<uint8_t>());
  return {tunnel_id, type, frame.Slice(reader.remaining())};
}

void SendTunnelFrame(Connection& carrier, TunnelId tunnel_id, FrameType type, ByteView header,
                     SharedBytes payload) {
  ByteWriter writer;
  writer.bytes().reserve(sizeof tunnel_id + sizeof type + header.size());
  writer.WriteFixed(tunnel_id);
  writer.WriteFixed(static_cast<uint8_t>(type));
  writer.WriteRaw(header);
  carrier.Send(FrameType::kTunnel, writer.bytes(), std::move(payload));
}

class TunnelEndpoint::Tunnel final : public Connection {
 public:
  Tunnel(TunnelEndpoint& endpoint, TunnelId id, ClientIdentity peer)
      : endpoint_(&endpoint), id_(id), peer_(std::move(peer)) {}

  ~Tunnel() override {
    Send(FrameType::kTunnelClose, {}, {});
    if (endpoint_) endpoint_->tunnels_.erase(id_);
  }

  void SetHandlers(Handlers handlers) override {
    handlers_ = std::make_shared<Handlers>(std::move(handlers));
  }
  void Send(FrameType type, ByteView header, SharedBytes payload) override {
    if (endpoint_) SendTunnelFrame(endpoint_->carrier_, id_, type, header, std::move(payload));
  }
  void Flush() override {
    if (endpoint_) endpoint_->carrier_.Flush();
  }
  size_t GetQueuedSize() const override { return endpoint_ ? endpoint_->carrier_.GetQueuedSize() : 0; }
  uint64_t GetReceivedSize() const override { return endpoint_ ? endpoint_->carrier_.GetReceivedSize() : 0; }
  bool IsOpen() const override { return endpoint_ != nullptr; }
  const ClientIdentity& GetPeer() const override { return peer_; }

 private:
  friend TunnelEndpoint;

  TunnelEndpoint* endpoint_;  // Null once closed.
  const TunnelId id_;
  const ClientIdentity peer_;
  std::shared_ptr<Handlers> handlers_;  // Shared so that a running handler survives the tunnel.
};

TunnelEndpoint::TunnelEndpoint(Connection& carrier, Callbacks callbacks)
    : carrier_(carrier), callbacks_(std::move(callbacks)) {}

TunnelEndpoint::~TunnelEndpoint() {
  for (const auto& [tunnel_id, tunnel] : tunnels_) tunnel->endpoint_ = nullptr;
}

void TunnelEndpoint::HandleFrame(const SharedBytes& frame) {
  auto [tunnel_id, type, content] = ParseTunnelFrame(frame);
  const auto entry = tunnels_.find(tunnel_id);
  if (entry == tunnels_.end()) {
    if (type != FrameType::kTunnelOpen) return;  // The frame has crossed a close.
    auto tunnel = std::make_unique<Tunnel>(*this, tunnel_id, Deserialize<ClientIdentity>(content));
    tunnels_[tunnel_id] = tunnel.get();
    return callbacks_.on_opened(std::move(tunnel));
  }
  if (type == FrameType::kTunnelClose || type == FrameType::kWorkerSilence) {
    if (type == FrameType::kWorkerSilence && callbacks_.on_peer_silent)
      callbacks_.on_peer_silent(ClientIdentity(entry->second->peer_));
    return CloseTunnel(tunnel_id, Error(ErrorCode::kSystem, "the agent has closed the tunnel"));
  }
  try {
    const auto handlers = entry->second->handlers_;
    if (handlers->on_frame) handlers->on_frame(type, std::move(content));
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kProtocol) throw;
    LogMessage("closing a tunnel on host " + carrier_.GetPeer().host + ": " + error.what());
    SendTunnelFrame(carrier_, tunnel_id, FrameType::kTunnelClose);
    CloseTunnel(tunnel_id, error);
  }
}

void TunnelEndpoint::CloseTunnel(TunnelId tunnel_id, const Error& error) {
  const auto entry = tunnels_.extract(tunnel_id);
  if (!entry) return;
  entry.mapped()->endpoint_ = nullptr;
  const auto handlers = entry.mapped()->handlers_;
  if (handlers->on_closed) handlers->on_closed(error);
}

void TunnelEndpoint::CloseTunnels() {
  const Error error(ErrorCode::kSystem, "the connection to the agent has ended");
  while (!tunnels_.empty()) CloseTunnel(tunnels_.begin()->first, error);
}

void TunnelEndpoint::ForEachPeer(const std::function<void(const ClientIdentity&)>& function) const {
  for (const auto& [tunnel_id, tunnel] : tunnels_) function(tunnel->peer_);
}

}  // namespace metacomm
