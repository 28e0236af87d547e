// Exactly-once, ordered messages between two processes, over a path that may lose, duplicate, delay and
// reorder packets (docs/internals/wire-format.md). No I/O: the owner moves the packets and supplies the time.
//
// After Send, HandlePacket and Receive, and at GetDeadline, the owner pulls packets while HasPacket is true
// and its path has room. A timeout sends only a small probe; data is sent again only when the peer has
// seen a later packet, so a backlog of any length causes no retransmission. An idle channel is silent.
#pragma once

#include <memory>
#include <optional>

#include "wire/job_description.h"

namespace metacomm {

struct ChannelOptions {
  // Bounds both the unacknowledged bytes and the received bytes that Receive has not yet consumed. Both
  // ends use the same options.
  uint32_t window_size = 16 << 20;
  // A packet is lost if it has not arrived this long after a later one. The channel raises this, up to a
  // second, to the reordering that it observes. HandlePathChange waives it for the packets then in flight.
  Duration min_reordering = 20ms;
  // Shrinks the window after a loss. Not needed if the owner pulls packets only when its path has room.
  bool has_congestion_control = true;
};

class Channel {
 public:
  // The smallest `max_size` for PullPacket.
  static constexpr size_t kMinPacketSize = 512;

  // A channel joins one pair of incarnations; when the peer restarts, the owner replaces it. If `peer` is
  // 0, the first packet received determines it.
  Channel(Incarnation local, Incarnation peer, ChannelOptions options = {});
  Channel(Channel&&) noexcept;
  Channel& operator=(Channel&&) noexcept;
  ~Channel();

  // Queues one message: `header` (copied) followed by `payload` (shared until it is acknowledged).
  void Send(ByteView header, SharedBytes payload = {});
  // Returns the next complete message. Call it until it returns nothing; not calling it withholds credit
  // from the peer. Throws kProtocol if the stream is malformed.
  std::optional<SharedBytes> Receive();

  // Returns false, and ignores the packet, if it belongs to other incarnations. Throws kProtocol if it is
  // malformed.
  bool HandlePacket(const SharedBytes& packet, TimePoint now);
  // The sender's incarnation. Throws kProtocol.
  static Incarnation GetSourceIncarnation(ByteView packet);
  // Returns 0 if the source has yet to receive a packet.
  static Incarnation GetDestinationIncarnation(ByteView packet);

  // Whether there is data within the window, a probe or an acknowledgement to send.
  bool HasPacket(TimePoint now) const;
  // Returns a packet of at most `max_size` bytes. Needs HasPacket(now). All such packets should take the
  // same queues; paths used at the same time should differ in delay by less than a second.
  Bytes PullPacket(TimePoint now, size_t max_size);
  // Optional: takes the pending acknowledgement alone, so that it can travel at a higher priority.
  bool HasAcknowledgement() const;
  Bytes PullAcknowledgement();
  // The time at which HasPacket becomes true without any other call, or TimePoint::max().
  TimePoint GetDeadline() const;
  // Optional hint that packets may have been lost or that a path has come up: probes at once.
  void HandlePathChange(TimePoint now);

  // Bytes not yet transmitted for the first time.
  uint64_t GetQueuedSize() const;
  // Bytes that the peer has not acknowledged, queued bytes included.
  uint64_t GetUnacknowledgedSize() const;
  uint64_t GetRetransmittedSize() const;
  Incarnation GetPeerIncarnation() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace metacomm
