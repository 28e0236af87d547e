#include "site_connection.h"

namespace metacomm::simulation {

class SiteConnection::Handle final : public Connection {
 public:
  Handle(std::shared_ptr<SiteConnection> connection, Side side)
      : connection_(std::move(connection)), side_(side) {}
  ~Handle() override { connection_->CloseSide(side_); }

  void SetHandlers(Handlers handlers) override { GetEnd().handlers = std::move(handlers); }

  void Send(FrameType type, ByteView header, SharedBytes payload) override {
    if (GetEnd().is_closed) return;
    Bytes frame(header.size() + payload.size());
    std::ranges::copy(payload.view(), std::ranges::copy(header, frame.begin()).out);
    connection_->Deliver(
        side_ == kClient ? kGateway : kClient,
        [connection = connection_.get(), type, frame = SharedBytes(std::move(frame))](End& end) {
          if (connection->is_broken_) return;
          end.received_size += 1 + frame.size();
          if (const auto handler = end.handlers.on_frame) handler(type, frame);
        });
  }

  void Flush() override {}
  size_t GetQueuedSize() const override { return 0; }
  uint64_t GetReceivedSize() const override { return GetEnd().received_size; }
  bool IsOpen() const override { return !GetEnd().is_closed; }
  const ClientIdentity& GetPeer() const override {
    return side_ == kGateway ? connection_->client_identity_ : connection_->gateway_identity_;
  }

 private:
  End& GetEnd() const { return connection_->ends_[side_]; }

  const std::shared_ptr<SiteConnection> connection_;
  const Side side_;
};

std::unique_ptr<Connection> SiteConnection::CreateEnd(Side side, Connection::Handlers handlers) {
  ends_[side].handlers = std::move(handlers);
  return std::make_unique<Handle>(shared_from_this(), side);
}

void SiteConnection::Deliver(Side receiver, std::function<void(End&)> action) {
  End& end = ends_[receiver];
  end.arrival_time = std::max(end.arrival_time, events_.now() + 30us + events_.DrawDuration(100us));
  // While the World is destroyed, the process of a closed end may be gone.
  if (end.is_closed) return;
  end.process->PostAt(end.arrival_time, [self = shared_from_this(), &end, action = std::move(action)] {
    if (!end.is_closed) action(end);
  });
}

void SiteConnection::ReportConnected() {
  Deliver(kClient, [this](const End& end) {
    is_established_ = true;
    end.handlers.on_connected();
  });
}

void SiteConnection::ReportClosure(Side receiver) {
  Deliver(receiver, [](End& end) {
    end.is_closed = true;
    if (const auto handler = end.handlers.on_closed) handler(Error(ErrorCode::kSystem, "closed by the peer"));
  });
}

void SiteConnection::CloseSide(Side side) {
  if (!std::exchange(ends_[side].is_closed, true) && !is_broken_)
    ReportClosure(side == kClient ? kGateway : kClient);
}

void SiteConnection::Reset(bool loses_frames) {
  is_broken_ |= loses_frames;
  ReportClosure(kClient);
  ReportClosure(kGateway);
}

}  // namespace metacomm::simulation
