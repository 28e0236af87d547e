#pragma once

#include "channel/channel.h"
#include "gateway/routing/router.h"

namespace metacomm {

// The reliable messages to and from one incarnation of another gateway: one Channel per traffic class. No
// I/O. A packet's payload is the channel's traffic class (one byte), then the Channel packet.
class PeerChannels {
 public:
  struct Message {
    Service service;
    SharedBytes body;
  };

  PeerChannels(Incarnation local, Incarnation peer);

  void Send(Service service, TrafficClass traffic_class, ByteView header, SharedBytes payload);
  // Returns the class of the channel that took the packet. Throws kProtocol.
  TrafficClass HandlePacket(const SharedBytes& payload, TimePoint now);
  // Throws kProtocol.
  std::optional<Message> Receive(TrafficClass traffic_class);

  // Whether the channel has a packet other than an acknowledgement.
  bool HasData(TrafficClass traffic_class, TimePoint now) const;
  Bytes PullData(TrafficClass traffic_class, size_t max_size, TimePoint now);
  // Returns an empty packet if no acknowledgement is due. Those of control and bulk data are combined.
  Bytes PullAcknowledgement(TrafficClass traffic_class, TimePoint now);
  // The next time after `now` at which a packet becomes due, or TimePoint::max().
  TimePoint GetDeadline(TimePoint now) const;
  void HandlePathChange(TimePoint now);
  // Whether nothing will be due before the next Send, HandlePacket or HandlePathChange.
  bool IsIdle(TimePoint now) const;

  const Channel& GetChannel(TrafficClass traffic_class) const {
    return channels_[static_cast<size_t>(traffic_class)];
  }

 private:
  Channel& GetMutableChannel(TrafficClass traffic_class) {
    return channels_[static_cast<size_t>(traffic_class)];
  }

  std::vector<Channel> channels_;
  size_t unacknowledged_bulk_size_ = 0;
  std::array<TimePoint, kTrafficClassCount> acknowledgement_times_{};  // The earliest for each class.
};

}  // namespace metacomm
