#include "gateway/routing/peer_channels.h"

#include <algorithm>

namespace metacomm {
namespace {

// Covers 1 Gb/s with a round trip of 250 ms.
constexpr uint32_t kWindowSize = 32 << 20;
constexpr Duration kBulkAcknowledgementInterval = 50ms;
// A reply usually carries the acknowledgement within this time. It is below a Channel's probe interval.
constexpr Duration kControlAcknowledgementDelay = 15ms;
constexpr size_t kBulkAcknowledgementSize = 256 << 10;

}  // namespace

PeerChannels::PeerChannels(Incarnation local, Incarnation peer) {
  for (size_t index = 0; index < kTrafficClassCount; ++index) {
    // The link scheduler controls the rate. Bulk packets take several streams and detours at once.
    const bool is_bulk = static_cast<TrafficClass>(index) == TrafficClass::kBulk;
    channels_.emplace_back(local, peer,
                           ChannelOptions{.window_size = kWindowSize,
                                          .min_reordering = is_bulk ? 1s : 200ms,
                                          .has_congestion_control = false});
  }
}

void PeerChannels::Send(Service service, TrafficClass traffic_class, ByteView header, SharedBytes payload) {
  Bytes prefixed_header(1 + header.size(), static_cast<uint8_t>(service));
  std::ranges::copy(header, prefixed_header.begin() + 1);
  GetMutableChannel(traffic_class).Send(prefixed_header, std::move(payload));
}

TrafficClass PeerChannels::HandlePacket(const SharedBytes& payload, TimePoint now) {
  ByteReader reader(payload);
  const auto traffic_class = static_cast<TrafficClass>(reader.ReadVarint(kTrafficClassCount - 1));
  if (traffic_class == TrafficClass::kControl && !GetChannel(traffic_class).HasAcknowledgement())
    acknowledgement_times_[static_cast<size_t>(traffic_class)] = now + kControlAcknowledgementDelay;
  GetMutableChannel(traffic_class).HandlePacket(payload.Slice(reader.remaining()), now);
  if (traffic_class == TrafficClass::kBulk) unacknowledged_bulk_size_ += payload.size();
  return traffic_class;
}

std::optional<PeerChannels::Message> PeerChannels::Receive(TrafficClass traffic_class) {
  const std::optional<SharedBytes> message = GetMutableChannel(traffic_class).Receive();
  if (!message) return std::nullopt;
  ByteReader reader(*message);
  const auto service = static_cast<Service>(reader.ReadFixed<uint8_t>());
  return Message{service, message->Slice(reader.remaining())};
}

bool PeerChannels::HasData(TrafficClass traffic_class, TimePoint now) const {
  const Channel& channel = GetChannel(traffic_class);
  return channel.HasPacket(now) && (channel.GetQueuedSize() > 0 || !channel.HasAcknowledgement());
}

Bytes PeerChannels::PullData(TrafficClass traffic_class, size_t max_size, TimePoint now) {
  return GetMutableChannel(traffic_class).PullPacket(now, max_size);
}

Bytes PeerChannels::PullAcknowledgement(TrafficClass traffic_class, TimePoint now) {
  Channel& channel = GetMutableChannel(traffic_class);
  TimePoint& due_time = acknowledgement_times_[static_cast<size_t>(traffic_class)];
  const bool is_bulk = traffic_class == TrafficClass::kBulk;
  const bool is_due = now >= due_time || (is_bulk && unacknowledged_bulk_size_ >= kBulkAcknowledgementSize);
  if (!channel.HasAcknowledgement() || !is_due) return {};
  if (is_bulk) {
    due_time = now + kBulkAcknowledgementInterval;
    unacknowledged_bulk_size_ = 0;
  }
  return channel.PullAcknowledgement();
}

TimePoint PeerChannels::GetDeadline(TimePoint now) const {
  TimePoint deadline = TimePoint::max();
  for (size_t index = 0; index < kTrafficClassCount; ++index) {
    const Channel& channel = channels_[index];
    if (channel.HasAcknowledgement() && acknowledgement_times_[index] > now)
      deadline = std::min(deadline, acknowledgement_times_[index]);
    if (channel.GetDeadline() > now) deadline = std::min(deadline, channel.GetDeadline());
  }
  return deadline;
}

bool PeerChannels::IsIdle(TimePoint now) const {
  return std::ranges::all_of(channels_, [&](const Channel& channel) {
    return channel.GetUnacknowledgedSize() == 0 && !channel.HasPacket(now) &&
           channel.GetDeadline() == TimePoint::max();
  });
}

void PeerChannels::HandlePathChange(TimePoint now) {
  for (Channel& channel : channels_) channel.HandlePathChange(now);
}

}  // namespace metacomm
