#include "messaging/peer_link.h"

namespace metacomm {
namespace {

// Twice what a link of 1 Gb/s and 80 ms holds. The channel uses only as much as its path needs.
constexpr uint32_t kWindowSize = 40 << 20;
constexpr size_t kMaxPacketSize = (16 << 10) - sizeof(PacketHeader);
// Bytes are copied into the channel only this far ahead of their transmission.
constexpr size_t kMaxRoutedQueueSize = 256 << 10;
constexpr Duration kMinDialDelay = 100ms;
constexpr Duration kMaxDialDelay = 10s;

}  // namespace

PeerLink::PeerLink(Environment& environment, Endpoint endpoint, Incarnation incarnation, bool is_in_same_site)
    : environment_(environment),
      endpoint_(endpoint),
      peer_(GetRankOfEndpoint(endpoint)),
      is_in_same_site_(is_in_same_site),
      parser_(peer_, environment.receiver),
      stream_(parser_, !is_in_same_site),
      channel_(environment.local.incarnation, incarnation, {.window_size = kWindowSize}),
      probe_timer_(environment.loop),
      dial_timer_(environment.loop) {
  StartRoutedPath();
  if (!is_in_same_site || peer_ > environment.local.rank || !TakeDirectLinkAllowance()) return;
  try {
    channel_.Send(Serialize(RoutedKind::kAddress), Serialize(environment.connector.GetAddress()));
  } catch (const Error& error) {
    environment.direct_link_allowance = 0;
    LogMessage(std::string(error.what()) + "; messages inside the site go through its gateways");
  }
}

PeerLink::~PeerLink() {
  if (has_direct_link_allowance_) ++environment_.direct_link_allowance;
}

bool PeerLink::TakeDirectLinkAllowance() {
  has_direct_link_allowance_ = environment_.direct_link_allowance > 0;
  if (has_direct_link_allowance_) --environment_.direct_link_allowance;
  return has_direct_link_allowance_;
}

uint64_t PeerLink::SendCopy(ByteView header, ByteView payload) {
  const MessagePrefix prefix(header.size(), payload.size());
  const ByteView pieces[] = {prefix, header, payload};
  stream_.AppendAndWrite(GetOutputPath(), pieces);
  if (!direct_) Flush();
  return 0;
}

uint64_t PeerLink::SendShared(ByteView header, SharedBytes payload) {
  stream_.queue().AppendCopy(MessagePrefix(header.size(), payload.size()));
  stream_.queue().AppendCopy(header);
  stream_.queue().AppendShared(std::move(payload));
  const uint64_t end_offset = stream_.queue().end_offset();
  stream_.RequestAcknowledgement();
  WriteOutput();
  return end_offset;
}

bool PeerLink::CheckDelivery() {
  if (stream_.queue().empty()) return is_in_same_site_ || channel_.GetUnacknowledgedSize() == 0;
  stream_.RequestAcknowledgement();
  WriteOutput();
  return false;
}

void PeerLink::StartRoutedPath() {
  stream_.StartPath();
  next_routed_kind_ = RoutedKind::kStart;
}

size_t PeerLink::Write(std::span<const ByteView> pieces) {
  if (channel_.GetQueuedSize() >= kMaxRoutedQueueSize) return 0;
  Bytes message = {static_cast<uint8_t>(std::exchange(next_routed_kind_, RoutedKind::kData))};
  for (const ByteView piece : pieces) {
    const size_t size = std::min(piece.size(), kMaxRoutedQueueSize - message.size());
    message.insert(message.end(), piece.begin(), piece.begin() + size);
  }
  const size_t accepted_size = message.size() - 1;
  channel_.Send({}, std::move(message));
  return accepted_size;
}

void PeerLink::Flush() {
  const TimePoint now = GetMonotonicTime();
  std::vector<Packet> packets;
  const auto add_packet = [&](TrafficClass traffic_class, Bytes payload) {
    packets.push_back({environment_.local_endpoint, endpoint_, traffic_class, 0, std::move(payload)});
  };
  if (channel_.HasAcknowledgement()) add_packet(TrafficClass::kControl, channel_.PullAcknowledgement());
  do {
    stream_.Write(GetOutputPath());
    while (channel_.HasPacket(now))
      add_packet(TrafficClass::kMessage, channel_.PullPacket(now, kMaxPacketSize));
  } while (!direct_ && stream_.HasOutput() && channel_.GetQueuedSize() < kMaxRoutedQueueSize);
  if (!packets.empty()) environment_.uplink.SendPackets(packets);
  ScheduleProbe(now);
}

// A timer that is too early is kept, since each packet moves the deadline.
void PeerLink::ScheduleProbe(TimePoint now) {
  const TimePoint deadline = channel_.GetDeadline();
  if (deadline == TimePoint::max() || (probe_timer_.is_pending() && probe_time_ <= deadline)) return;
  probe_time_ = deadline;
  probe_timer_.Start(deadline - now, [this] { Flush(); });
}

void PeerLink::HandlePacket(const SharedBytes& packet) {
  channel_.HandlePacket(packet, GetMonotonicTime());
  while (const std::optional<SharedBytes> message = channel_.Receive()) HandleRoutedMessage(*message);
}

void PeerLink::HandleRoutedMessage(const SharedBytes& message) {
  ByteReader reader(message);
  const auto kind = static_cast<RoutedKind>(reader.ReadFixed<uint8_t>());
  if (kind == RoutedKind::kAddress) {
    if (!TakeDirectLinkAllowance()) return;
    peer_address_ = Deserialize<SocketAddress>(message.Slice(reader.remaining()));
    return ScheduleDial();
  }
  if (kind != RoutedKind::kStart && kind != RoutedKind::kData) {
    throw Error(ErrorCode::kProtocol, "malformed message from rank " + std::to_string(peer_));
  }
  if (kind == RoutedKind::kStart) routed_input_ = {};
  const bool was_direct = stream_.IsCurrent(direct_input_);
  stream_.HandleInput(routed_input_, reader.remaining());
  // The peer has given up the direct stream, whose failure may not be visible from this end.
  if (was_direct && !stream_.IsCurrent(direct_input_)) HandleClose();
}

void PeerLink::ScheduleDial() {
  if (!peer_address_) return;
  dial_timer_.Start(dial_delay_, [this] { environment_.connector.Connect(peer_, *peer_address_); });
  dial_delay_ = std::clamp(2 * dial_delay_, kMinDialDelay, kMaxDialDelay);
}

void PeerLink::HandleDirectStream(std::unique_ptr<Stream> stream) {
  if (direct_ && stream_.is_path_permanent()) return;
  if (!stream) return ScheduleDial();
  direct_ = std::move(stream);
  direct_input_ = {};
  has_direct_input_ = false;
  direct_->Start(*this);
  stream_.StartPath();
  WriteOutput();
}

void PeerLink::HandleInput(ByteView bytes) {
  stream_.HandleInput(direct_input_, bytes);
  if (!std::exchange(has_direct_input_, true) && direct_->MakePermanent()) stream_.MakePathPermanent();
  if (stream_.HasOutput()) WriteOutput();
}

void PeerLink::HandleClose() {
  direct_.reset();
  direct_input_ = {};
  StartRoutedPath();
  ScheduleDial();
  Flush();
}

}  // namespace metacomm
