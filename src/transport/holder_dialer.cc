#include "transport/holder_dialer.h"

#include "transport/timer.h"
#include "transport/tunnel.h"

namespace metacomm {
namespace {

// A gateway that is silent for this many keepalive intervals is left.
constexpr int kMaxSilentKeepaliveCount = 6;

}  // namespace

// Until the connection is open, it tries each gateway of the site once.
class HolderDialer::RelayedConnection : public Connection {
 public:
  RelayedConnection(HolderDialer& dialer, const HolderEndpoint& target, Handlers handlers)
      : dialer_(dialer), target_(target), handlers_(std::move(handlers)) {
    DialGateway();
  }

  void SetHandlers(Handlers handlers) override { handlers_ = std::move(handlers); }
  void Send(FrameType type, ByteView header, SharedBytes payload) override {
    if (!carrier_) return;
    if (peer_) return carrier_->Send(type, header, std::move(payload));
    waiting_frames_.push_back({type, Bytes(header.begin(), header.end()), std::move(payload)});
  }
  void Flush() override {
    if (carrier_) carrier_->Flush();
  }
  size_t GetQueuedSize() const override { return carrier_ ? carrier_->GetQueuedSize() : 0; }
  uint64_t GetReceivedSize() const override { return received_size_; }
  bool IsOpen() const override { return carrier_ && peer_; }
  const ClientIdentity& GetPeer() const override { return peer_.value(); }

 private:
  const std::vector<GatewayDescription>& GetGateways() const {
    return dialer_.job_.sites.at(dialer_.credentials_.identity.site).gateways;
  }

  void DialGateway() {
    Credentials credentials = dialer_.credentials_.ExpectPeer(
        {ClientRole::kGateway, static_cast<Rank>(gateway_index_), dialer_.credentials_.identity.site});
    credentials.identity.role = ClientRole::kHolderRelayClient;
    carrier_ = Dial(dialer_.loop_, GetGateways().at(gateway_index_).site_address, credentials,
                    {.on_frame = std::bind_front(&RelayedConnection::HandleFrame, this),
                     .on_closed = [this](const Error& error) { HandleFailure(error.what()); }});
    carrier_->Send(FrameType::kHolderRelay, Serialize(HolderRelayEvent{HolderRelayEvent::Kind::kOpen, target_,
                                                                       dialer_.credentials_.identity}));
    silent_count_ = 0;
    CheckGateway();
  }

  void CheckGateway() {
    timer_.Start(HolderRelayEvent::kKeepaliveInterval, [this] { CheckGateway(); });
    const uint64_t size = carrier_->GetReceivedSize();
    if (std::exchange(carrier_size_, size) != size) silent_count_ = 0;
    if (++silent_count_ > kMaxSilentKeepaliveCount) HandleFailure("no gateway of this site answers");
  }

  void HandleFailure(const std::string& reason) {
    if (!peer_ && ++failure_count_ < GetGateways().size()) {
      gateway_index_ = (gateway_index_ + 1) % GetGateways().size();
      return DialGateway();
    }
    const Error error(ErrorCode::kSystem, relay_failure_.empty() ? reason : relay_failure_);
    carrier_.reset();
    timer_.Cancel();
    if (const auto on_closed = handlers_.on_closed) on_closed(error);
  }

  // A handler may destroy this object, so each is called last, and as a copy.
  void HandleFrame(FrameType type, const SharedBytes& frame) {
    if (type != FrameType::kHolderRelay) {
      received_size_ += 1 + frame.size();
      if (const auto on_frame = handlers_.on_frame; on_frame && peer_) on_frame(type, frame);
      return;
    }
    auto event = Deserialize<HolderRelayEvent>(frame);
    if (event.kind == HolderRelayEvent::Kind::kClosed) return HandleFailure(relay_failure_ = event.reason);
    if (event.kind != HolderRelayEvent::Kind::kOpened) return;
    peer_ = std::move(event.identity);
    relay_failure_.clear();
    dialer_.gateway_index_ = gateway_index_;
    for (OutgoingFrame& waiting : std::exchange(waiting_frames_, {}))
      carrier_->Send(waiting.type, waiting.header, std::move(waiting.payload));
    if (const auto on_connected = handlers_.on_connected) on_connected();
  }

  HolderDialer& dialer_;
  const HolderEndpoint target_;
  Handlers handlers_;
  size_t gateway_index_ = dialer_.gateway_index_;
  size_t failure_count_ = 0;
  std::string relay_failure_;  // As a gateway has reported it, which says more than an idle spare's refusal.
  std::unique_ptr<Connection> carrier_;
  std::optional<ClientIdentity> peer_;
  std::vector<OutgoingFrame> waiting_frames_;
  uint64_t received_size_ = 0, carrier_size_ = 0;
  int silent_count_ = 0;
  Timer timer_{dialer_.loop_};
};

std::unique_ptr<Connection> HolderDialer::DialHolder(const HolderEndpoint& target,
                                                     Connection::Handlers handlers) {
  if (IsAtOtherSite(target.holder_index))
    return std::make_unique<RelayedConnection>(*this, target, std::move(handlers));
  return Dial(loop_, GetHolderAddress(job_, target), credentials_.ExpectPeer(target.GetExpectedPeer()),
              std::move(handlers));
}

}  // namespace metacomm
