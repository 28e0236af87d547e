#include "channel/channel.h"

#include <utility>

#include "channel/stream_receiver.h"
#include "channel/stream_sender.h"

namespace metacomm {
namespace {

// In the stream, each message follows its size as a varint.
constexpr int kMaxSizeBits = 56;
constexpr size_t kMaxSegmentHeaderSize = 20;
// Memory beyond this is allocated only as the message arrives.
constexpr uint64_t kMaxReservedSize = 64 << 20;

}  // namespace

struct Channel::State {
  // Returns whether message_size is complete.
  bool ReadMessageSize() {
    while (!has_message_size) {
      const SharedBytes byte = receiver.Read(1);
      if (byte.empty()) return false;
      if (size_shift >= kMaxSizeBits)
        throw Error(ErrorCode::kProtocol, "malformed stream: invalid message size");
      message_size |= uint64_t{*byte.data() & 0x7fU} << size_shift;
      size_shift += 7;
      has_message_size = *byte.data() < 0x80;
    }
    return true;
  }

  SharedBytes FinishMessage(SharedBytes result) {
    message_size = 0;
    size_shift = 0;
    has_message_size = false;
    return result;
  }

  Incarnation local;
  Incarnation peer;
  StreamSender sender;
  StreamReceiver receiver;
  // The message being assembled.
  uint64_t message_size = 0;
  int size_shift = 0;
  bool has_message_size = false;
  Bytes message;
};

Channel::Channel(Incarnation local, Incarnation peer, ChannelOptions options)
    : state_(new State{local, peer, StreamSender(options), StreamReceiver(options)}) {}
Channel::Channel(Channel&&) noexcept = default;
Channel& Channel::operator=(Channel&&) noexcept = default;
Channel::~Channel() = default;

void Channel::Send(ByteView header, SharedBytes payload) {
  ByteQueue& queue = state_->sender.queue();
  queue.AppendCopy(Serialize(uint64_t{header.size()} + payload.size()));
  queue.AppendCopy(header);
  queue.AppendShared(std::move(payload));
}

std::optional<SharedBytes> Channel::Receive() {
  State& state = *state_;
  if (!state.ReadMessageSize()) return std::nullopt;
  while (state.message.size() < state.message_size) {
    SharedBytes piece = state.receiver.Read(state.message_size - state.message.size());
    if (piece.empty()) return std::nullopt;
    if (piece.size() == state.message_size) return state.FinishMessage(std::move(piece));
    state.message.reserve(std::min(state.message_size, kMaxReservedSize));
    state.message.insert(state.message.end(), piece.data(), piece.data() + piece.size());
  }
  return state.FinishMessage(std::exchange(state.message, {}));
}

bool Channel::HandlePacket(const SharedBytes& packet, TimePoint now) {
  State& state = *state_;
  ByteReader reader(packet);
  ChannelHeader header;
  ReadValue(reader, packet, header);
  if (header.source == 0) throw Error(ErrorCode::kProtocol, "malformed packet: source incarnation 0");
  if (header.destination != 0 && header.destination != state.local) return false;
  if (state.peer == 0) state.peer = header.source;
  if (header.source != state.peer) return false;
  if (header.acknowledgement) state.sender.HandleAcknowledgement(*header.acknowledgement, now);
  if (header.segment) state.receiver.HandleSegment(*header.segment, packet.Slice(reader.remaining()), now);
  return true;
}

Incarnation Channel::GetSourceIncarnation(ByteView packet) { return ByteReader(packet).ReadVarint(); }

Incarnation Channel::GetDestinationIncarnation(ByteView packet) {
  ByteReader reader(packet);
  reader.ReadVarint();
  return reader.ReadVarint();
}

bool Channel::HasPacket(TimePoint now) const {
  return HasAcknowledgement() || state_->sender.HasSegment(now);
}

Bytes Channel::PullPacket(TimePoint now, size_t max_size) {
  METACOMM_CHECK(max_size >= kMinPacketSize);
  State& state = *state_;
  if (!state.sender.HasSegment(now)) return PullAcknowledgement();
  ChannelHeader header{state.local, state.peer};
  if (HasAcknowledgement()) header.acknowledgement = state.receiver.TakeAcknowledgement();
  ByteWriter writer;
  writer.bytes().reserve(std::min<uint64_t>(max_size, kMinPacketSize / 4 + state.sender.queue().size()));
  WriteValue(writer, header);
  size_t size = 0;
  header.segment =
      state.sender.TakeSegment(now, max_size - writer.bytes().size() - kMaxSegmentHeaderSize, size);
  // The segment is the last field: it replaces the one byte that marked it as absent.
  writer.bytes().pop_back();
  WriteValue(writer, header.segment);
  state.sender.queue().ForEachPiece(header.segment->offset, [&](ByteView piece) {
    piece = piece.first(std::min(piece.size(), size));
    writer.WriteRaw(piece);
    size -= piece.size();
    return size > 0;
  });
  return writer.TakeBytes();
}

bool Channel::HasAcknowledgement() const { return state_->receiver.HasAcknowledgement(); }

Bytes Channel::PullAcknowledgement() {
  return Serialize(ChannelHeader{state_->local, state_->peer, state_->receiver.TakeAcknowledgement()});
}

TimePoint Channel::GetDeadline() const { return state_->sender.GetProbeTime(); }
void Channel::HandlePathChange(TimePoint now) { state_->sender.HandlePathChange(now); }
uint64_t Channel::GetQueuedSize() const { return state_->sender.GetUnsentSize(); }
uint64_t Channel::GetUnacknowledgedSize() const { return state_->sender.queue().size(); }
uint64_t Channel::GetRetransmittedSize() const { return state_->sender.retransmitted_size(); }
Incarnation Channel::GetPeerIncarnation() const { return state_->peer; }

}  // namespace metacomm
