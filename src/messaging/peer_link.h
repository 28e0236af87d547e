#pragma once

#include "channel/channel.h"
#include "messaging/gateway_uplink.h"
#include "messaging/message_parser.h"
#include "transport/stream_connector.h"

namespace metacomm {

// The messages between this rank and one other. They start on the routed path, a Channel through the
// gateways. Two ranks of one site also open a direct stream, which the lower rank dials, and use the routed
// path only while they have none.
class PeerLink final : private StreamHandler, private ByteWritable {
 public:
  // Shared by all links of a rank.
  struct Environment {
    EventLoop& loop;
    GatewayUplink& uplink;
    StreamConnector& connector;
    MessageReceiver& receiver;
    ProcessId local;
    Endpoint local_endpoint;
    size_t direct_link_allowance;  // How many more links may use a socket.
  };

  // If `incarnation` is 0, the first packet determines it.
  PeerLink(Environment& environment, Endpoint endpoint, Incarnation incarnation, bool is_in_same_site);
  ~PeerLink() override;

  Rank peer() const { return peer_; }
  bool has_moved() const { return endpoint_.rank() != peer_; }
  Incarnation GetIncarnation() const { return channel_.GetPeerIncarnation(); }

  // These return the stream offset that HasReleased must reach before `payload` is unused.
  uint64_t SendCopy(ByteView header, ByteView payload);
  uint64_t SendShared(ByteView header, SharedBytes payload);
  bool HasReleased(uint64_t offset) const { return stream_.queue().begin_offset() >= offset; }
  uint64_t GetQueuedSize() const { return stream_.queue().size(); }
  // Whether the peer has, or will get, everything. If not, it is asked to confirm.
  bool CheckDelivery();

  // Follow these two with Flush. HandlePacket throws kProtocol.
  void HandlePacket(const SharedBytes& packet);
  void HandlePathChange() { channel_.HandlePathChange(GetMonotonicTime()); }
  void Flush();
  // The outcome from the StreamConnector.
  void HandleDirectStream(std::unique_ptr<Stream> stream);
  // Delivers what the peer has written before its end.
  void DrainInput() {
    if (direct_) direct_->DrainInput();
  }
  bool IsDirect() const { return direct_ != nullptr; }

 private:
  // The first byte of each message on the channel.
  enum class RoutedKind : uint8_t { kStart = 1, kData = 2, kAddress = 3 };

  // The direct stream's handler.
  std::span<uint8_t> GetDirectBuffer() override { return stream_.GetDirectBuffer(direct_input_); }
  void HandleInput(ByteView bytes) override;
  void HandleWritable() override { WriteOutput(); }
  void HandleClose() override;

  // Writes to the routed path.
  size_t Write(std::span<const ByteView> pieces) override;

  ByteWritable& GetOutputPath() { return direct_ ? static_cast<ByteWritable&>(*direct_) : *this; }
  void WriteOutput() { direct_ ? stream_.Write(*direct_) : Flush(); }
  void StartRoutedPath();
  bool TakeDirectLinkAllowance();
  void HandleRoutedMessage(const SharedBytes& message);
  void ScheduleDial();
  void ScheduleProbe(TimePoint now);

  Environment& environment_;
  const Endpoint endpoint_;
  const Rank peer_;
  const bool is_in_same_site_;
  MessageParser parser_;
  ResumableStream stream_;

  Channel channel_;
  ResumableStream::Input routed_input_;
  RoutedKind next_routed_kind_ = RoutedKind::kStart;
  Timer probe_timer_;
  TimePoint probe_time_;

  std::unique_ptr<Stream> direct_;
  ResumableStream::Input direct_input_;
  bool has_direct_input_ = false;
  std::optional<SocketAddress> peer_address_;  // Set if this rank dials.
  Timer dial_timer_;
  Duration dial_delay_{};
  bool has_direct_link_allowance_ = false;
};

}  // namespace metacomm
