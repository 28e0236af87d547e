// The link scheduler of RouterCore: strict priority between levels; within a level, equal bytes for the
// channels and the packet queues that use one link.
#include <algorithm>

#include "gateway/routing/router_core.h"

namespace metacomm {
namespace {

constexpr Duration kIdleTransmitInterval = 100ms;
// While a channel has unacknowledged data, for the timers of the rate control and the detours.
constexpr Duration kBusyTransmitInterval = 50ms;
// The time between two announcements of the routes, for each entry that one of them sends to a neighbor.
constexpr Duration kAnnouncementIntervalPerEntry = 50us;
// Control and message packets up to this size take the priority lane.
constexpr size_t kMaxSmallPacketSize = 1300;
constexpr size_t kChannelHeaderAllowance = 200;
// The frame header, the TLS record and about one TCP/IP header.
constexpr size_t kFrameOverhead = 4 + 22 + 40;
// On a lossy link, copies of small messages may take this part of the capacity, per gateway.
constexpr double kMaxDuplicateShare = 0.05;
// One call sends at most this much, so that the loop also reads.
constexpr size_t kMaxRoundSize = 512 << 10;
// Spare detours stay in use for this long after the direct link was last full.
constexpr Duration kSpareUseDuration = 1s;
// Above this rate the processor is the likelier limit, and a detour would only add work.
constexpr double kMaxRateForSpareUse = 60e6;
// A relay serves starved spare traffic at this interval, because the sender's channel waits for it.
constexpr Duration kMaxSpareStarvation = 40ms;

TrafficClass GetTrafficClass(size_t level) {
  return static_cast<TrafficClass>(std::min(level, kTrafficClassCount - 1));
}

}  // namespace

TimePoint RouterCore::Transmit(TimePoint now) {
  const Duration lateness = round_count_ > 0 ? now - deadline_ : 0s;
  deadline_ = now + kIdleTransmitInterval;
  round_size_ = 0;
  ListDueSites(now);
  CheckLiveness(now);
  AnnounceRoutes(now);
  ListDueSites(now);
  UpdateBudgets(lateness, now);
  if (std::exchange(are_sources_stale_, false)) ListSources();
  ForEachDueGateway([&](Gateway& neighbor) { SendProbes(neighbor, false, now); });
  for (size_t level = 0; level < kLevelCount; ++level) {
    if (level == static_cast<size_t>(TrafficClass::kBulk)) {
      ForEachDueGateway([&](Gateway& peer) { SendAcknowledgements(peer, now); });
      links_.Flush();
      ForEachDueGateway([&](Gateway& neighbor) {
        if (now - neighbor.spare_served_at > kMaxSpareStarvation)
          TransmitQueuedPacket(neighbor, kSpareLevel, now);
      });
    }
    // The order of the sites rotates, so that kMaxRoundSize starves none.
    for (size_t count = 0; count < due_sites_.size(); ++count)
      TransmitLevel(sites_[due_sites_[(round_count_ + count) % due_sites_.size()]], level, now);
  }
  ++round_count_;
  for (const SiteIndex site : due_sites_) SendUsage(site, now);
  links_.Flush();
  ScheduleDueSites(now);
  ForEachDueGateway([&](Gateway& peer) {
    if (std::exchange(peer.has_transmitted, false)) handlers_.on_writable(peer.id);
  });
  return round_size_ >= kMaxRoundSize ? now : deadline_;
}

void RouterCore::ListDueSites(TimePoint now) {
  due_sites_.clear();
  for (size_t site = 0; site < schedule_.size(); ++site) {
    const SiteSchedule& schedule = schedule_[site];
    // Any site may be the relay of spare traffic.
    if (schedule.is_busy || now >= schedule.due_time || now < spare_use_expiry_) due_sites_.push_back(site);
  }
}

void RouterCore::RecordDepartures(Site& site, TimePoint now) {
  if (!site.budget.HasUnsentBytes()) return;
  size_t unsent_size = 0;
  for (const Gateway& neighbor : site.gateways)
    unsent_size += neighbor.is_up ? links_.GetUnsentSize(neighbor.id) : 0;
  site.budget.SetUnsentSize(unsent_size, now);
}

void RouterCore::UpdateBudgets(Duration lateness, TimePoint now) {
  for (const SiteIndex index : due_sites_) {
    Site& site = sites_[index];
    if (site.budget.IsInUse(now)) site.budget.controller().RecordStall(lateness, now);
    RecordDepartures(site, now);
    site.budget.Refill(now);
    if (!site.budget.IsSaturated(now)) continue;
    site.has_been_saturated = true;
    if (site.budget.controller().capacity() >= kMaxRateForSpareUse) continue;
    site.spare_use_expiry = spare_use_expiry_ = now + kSpareUseDuration;
    are_sources_stale_ |= !std::exchange(site.has_spare_sources, true);
  }
}

void RouterCore::ScheduleDueSites(TimePoint now) {
  for (const SiteIndex index : due_sites_) {
    const Site& site = sites_[index];
    SiteSchedule& schedule =
        schedule_[index] = {.due_time = TimePoint::max(), .served_at = now, .is_busy = false};
    bool has_work =
        site.budget.IsInUse(now) || now < site.probing_expiry || site.offerer.GetUserCount(now) > 0;
    for (const Gateway& neighbor : site.gateways) {
      has_work = has_work || !std::ranges::all_of(neighbor.queues, &PacketQueue::empty);
      if (!neighbor.monitor) continue;
      const bool is_idle = neighbor.is_up && index != own_id_.site && !neighbor.monitor->IsEchoExpected();
      schedule.due_time = std::min(schedule.due_time,
                                   is_idle ? neighbor.monitor->probed_at() + site.idle_probe_interval : now);
    }
    schedule.due_time = std::min(schedule.due_time, site.budget.GetUsageDeadline());
    schedule.is_busy = has_work;
    if (has_work) LowerDeadline(now + kBusyTransmitInterval);
  }
  ForEachDueGateway([&](Gateway& peer) {
    peer.has_busy_channel = peer.has_busy_channel && !peer.channels->IsIdle(now);
    if (!peer.has_busy_channel) return;
    MarkChannelsBusy(peer);
    LowerDeadline(std::min(peer.channels->GetDeadline(now), now + kBusyTransmitInterval));
  });
}

void RouterCore::SendFrame(Gateway& neighbor, Lane lane, LinkFrameType type, ByteView header,
                           ByteView payload, bool is_spare, TimePoint now) {
  links_.Send(neighbor.id, lane, type, header, payload);
  Site& site = sites_[neighbor.id.site];
  const size_t size = header.size() + payload.size();
  neighbor.monitor->RecordSent(size);
  site.sent_size += size;
  round_size_ += size;
  if (neighbor.id.site != own_id_.site) site.budget.RecordSent(size + kFrameOverhead, is_spare, now);
}

void RouterCore::SendPacketFrame(Gateway& neighbor, Lane lane, LinkFrameType type, ByteView header,
                                 ByteView payload, size_t level, TimePoint now) {
  if (now >= neighbor.monitor->probed_at() + neighbor.monitor->GetHeartbeatInterval())
    SendProbes(neighbor, true, now);
  SendFrame(neighbor, lane, type, header, payload, level == kSpareLevel, now);
  if (lane == Lane::kPriority && GetTrafficClass(level) == TrafficClass::kMessage &&
      links_.HasRoom(neighbor.id, Lane::kDuplicate)) {
    SendDuplicates(neighbor, header, payload, now);
  }
}

// The channel at the destination takes whichever copy arrives first. With only one copy, both streams wait
// for a retransmission about 1% of the time at 1% loss, so another gateway of the site relays a second.
void RouterCore::SendDuplicates(Gateway& neighbor, ByteView header, ByteView payload, TimePoint now) {
  Site& site = sites_[neighbor.id.site];
  site.duplicate_bucket.Refill(kMaxDuplicateShare * site.budget.controller().capacity(), 200ms, now);
  const auto send_copy = [&](Gateway& gateway, Lane lane) {
    if (!site.duplicate_bucket.CanSend() || !gateway.is_up || !links_.HasRoom(gateway.id, lane)) return;
    site.duplicate_bucket.Consume(static_cast<double>(header.size() + payload.size() + kFrameOverhead));
    SendFrame(gateway, lane, LinkFrameType::kPacket, header, payload, false, now);
  };
  send_copy(neighbor, Lane::kDuplicate);
  for (size_t offset = 1; offset < site.gateways.size(); ++offset) {
    Gateway& relay = site.gateways[(neighbor.id.index + offset) % site.gateways.size()];
    if (relay.is_up) return send_copy(relay, Lane::kPriority);
  }
}

void RouterCore::AnnounceRoutes(TimePoint now) {
  if (!have_routes_changed_) return;
  if (now < next_announcement_time_) return LowerDeadline(next_announcement_time_);
  have_routes_changed_ = false;
  next_announcement_time_ = now;
  const Bytes routes = Serialize(routing_table_.links());
  ForEachGateway([&](Gateway& neighbor) {
    if (!neighbor.monitor || !sites_[neighbor.id.site].is_backbone) return;
    SendFrame(neighbor, Lane::kPriority, LinkFrameType::kRoutes, routes, {}, false, now);
    next_announcement_time_ +=
        kAnnouncementIntervalPerEntry * static_cast<int>(routing_table_.links().size());
  });
}

// An idle session is probed rarely. A packet takes a probe with it, so a cut is noticed as soon as it
// matters.
void RouterCore::SendProbes(Gateway& neighbor, bool carries_packet, TimePoint now) {
  if (!neighbor.monitor) return;
  NeighborMonitor& monitor = *neighbor.monitor;
  if (const std::optional<ProbeEcho> echo = monitor.TakeEcho())
    SendValue(neighbor, LinkFrameType::kEcho, *echo, now);

  Site& site = sites_[neighbor.id.site];
  RateController& controller = site.budget.controller();
  const bool is_measuring = site.probed_gateway == &neighbor && neighbor.id.site != own_id_.site;
  const bool is_in_use = site.budget.IsInUse(now);
  const bool is_idle = !is_in_use && !carries_packet && now >= site.probing_expiry && neighbor.is_up &&
                       neighbor.id.site != own_id_.site;
  const Duration interval = is_measuring && is_in_use && controller.NeedsSample(now)
                                ? controller.GetProbeInterval()
                            : is_idle ? site.idle_probe_interval
                                      : monitor.GetHeartbeatInterval();
  if (now < monitor.probed_at() + interval) {
    LowerDeadline(monitor.probed_at() + interval);
    return;
  }
  monitor.ExpectEcho(clock_.GetTime(now));
  // A probe that waited for TCP's congestion window would measure that wait as a queue.
  const bool is_accurate = is_measuring && links_.CanSendImmediately(neighbor.id);
  if (!is_accurate && (now < monitor.probed_at() + monitor.GetHeartbeatInterval() ||
                       !links_.HasRoom(neighbor.id, Lane::kPriority)))
    return;
  if (is_accurate) controller.RecordProbe(now);
  controller.RecordAnyProbe(now);
  SendValue(neighbor, LinkFrameType::kProbe, monitor.CreateProbe(now), now);
  LowerDeadline(now + interval);
}

void RouterCore::SendAcknowledgements(Gateway& peer, TimePoint now) {
  if (!peer.has_busy_channel || !peer.route.next_hop) return;
  Gateway& neighbor = GetGateway(*peer.route.next_hop);
  for (size_t level = 0; level < kTrafficClassCount; ++level) {
    if (!peer.channels->GetChannel(GetTrafficClass(level)).HasAcknowledgement() ||
        !links_.HasRoom(neighbor.id, Lane::kPriority))
      continue;
    const Bytes packet = peer.channels->PullAcknowledgement(GetTrafficClass(level), now);
    if (!packet.empty())
      SendChannelPacket(neighbor, Lane::kPriority, peer, GetTrafficClass(level), 0, packet, now);
  }
}

void RouterCore::SendUsage(SiteIndex site_index, TimePoint now) {
  if (site_index == own_id_.site) return;
  Site& site = sites_[site_index];
  RecordDepartures(site, now);
  std::optional<LinkUsage> usage = site.budget.TakeUsage(site.offerer.GetUserCount(now), now);
  LowerDeadline(site.budget.GetUsageDeadline());
  if (!usage) return;
  usage->site = site_index;
  for (Gateway& sibling : sites_[own_id_.site].gateways) {
    if (sibling.is_up) SendValue(sibling, LinkFrameType::kLinkUsage, *usage, now);
  }
}

void RouterCore::ListSources() {
  for (Site& site : sites_) site.sources = {};
  ForEachGateway([&](Gateway& gateway) {
    for (size_t level = 0; level < kLevelCount && gateway.is_up; ++level) {
      sites_[gateway.id.site].sources[level].push_back({&gateway, nullptr});
    }
    const std::optional<GatewayId> next_hop = gateway.route.next_hop;
    for (size_t level = 0; level < kSpareLevel && next_hop; ++level) {
      sites_[next_hop->site].sources[level].push_back({&GetGateway(*next_hop), &gateway});
    }
    if (next_hop != gateway.id || !sites_[gateway.id.site].has_spare_sources) return;
    for (const GatewayId relay : routing_table_.FindDetours(gateway.id)) {
      sites_[relay.site].sources[kSpareLevel].push_back({&GetGateway(relay), &gateway});
    }
  });
}

void RouterCore::TransmitLevel(Site& site, size_t level, TimePoint now) {
  std::vector<Source>& sources = site.sources[level];
  // The sources before `first` have nothing that can be sent in this call.
  for (auto first = sources.begin(); first != sources.end() && round_size_ < kMaxRoundSize;) {
    const size_t previous_round_size = round_size_;
    if (first->peer != nullptr ? !TransmitChannelPacket(*first->neighbor, *first->peer, level, now)
                               : !TransmitQueuedPacket(*first->neighbor, level, now)) {
      ++first;
      continue;
    }
    for (auto idle = sources.begin(); idle != first; ++idle) idle->served_size = first->served_size;
    first->served_size += round_size_ - previous_round_size;
    std::rotate(
        first, first + 1,
        std::ranges::upper_bound(first + 1, sources.end(), first->served_size, {}, &Source::served_size));
  }
}

// Returns the lane for a packet of `size` bytes, or nothing if it must wait for tokens or for room.
std::optional<Lane> RouterCore::AcquireLane(Gateway& neighbor, size_t level, size_t size, TimePoint now) {
  const TrafficClass traffic_class = GetTrafficClass(level);
  const bool is_paced = neighbor.id.site != own_id_.site;
  LinkBudget& budget = sites_[neighbor.id.site].budget;
  if (is_paced && !budget.CanSend(traffic_class)) {
    LowerDeadline(budget.GetReadyTime(traffic_class));
  } else {
    const bool is_small = traffic_class != TrafficClass::kBulk && size <= kMaxSmallPacketSize;
    if (is_small && links_.HasRoom(neighbor.id, Lane::kPriority)) return Lane::kPriority;
    if (links_.HasRoom(neighbor.id, Lane::kData)) return Lane::kData;
    if (traffic_class == TrafficClass::kControl && links_.HasRoom(neighbor.id, Lane::kPriority))
      return Lane::kPriority;
  }
  if (is_paced) budget.RecordBacklog(level == kSpareLevel, now);
  return std::nullopt;
}

bool RouterCore::TransmitQueuedPacket(Gateway& neighbor, size_t level, TimePoint now) {
  PacketQueue& queue = neighbor.queues[level];
  if (queue.empty()) {
    if (level == kSpareLevel) neighbor.spare_served_at = now;
    return false;
  }
  const std::optional<Lane> lane = AcquireLane(neighbor, level, queue.GetFront().payload.size(), now);
  if (!lane) return false;
  const Packet packet = queue.Pop();
  if (level == kSpareLevel) neighbor.spare_served_at = now;
  SendPacketFrame(neighbor, *lane, LinkFrameType::kPacket, EncodePacketHeader(packet), packet.payload, level,
                  now);
  return true;
}

bool RouterCore::TransmitChannelPacket(Gateway& neighbor, Gateway& peer, size_t level, TimePoint now) {
  const TrafficClass traffic_class = GetTrafficClass(level);
  if (level == kSpareLevel && now >= sites_[peer.id.site].spare_use_expiry) return false;
  if (!peer.has_busy_channel || !peer.channels->HasData(traffic_class, now)) return false;
  const uint64_t queued_size = peer.channels->GetChannel(traffic_class).GetQueuedSize();
  if (level == kSpareLevel && queued_size == 0) return false;

  // A relay that forwards over a link between sites sets the rate. Otherwise it would get the whole window.
  const bool is_rate_limited = traffic_class == TrafficClass::kBulk ||
                               (traffic_class == TrafficClass::kMessage && queued_size > kMaxSmallPacketSize);
  TokenBucket* detour_bucket = nullptr;
  if (is_rate_limited && neighbor.id.site != peer.id.site) {
    DetourLease& lease = sites_[peer.id.site].leases[neighbor.id];
    if (lease.TakeRequest(now))
      SendValue(neighbor, LinkFrameType::kDetourRequest, DetourRequest{peer.id.site, level != kSpareLevel},
                now);
    detour_bucket = &lease.RefillBucket(now);
    if (!detour_bucket->CanSend()) {
      LowerDeadline(detour_bucket->GetReadyTime());
      return false;
    }
  }
  const size_t expected_size =
      std::min<uint64_t>(queued_size, LinkBudget::kMaxPacketSize) + kChannelHeaderAllowance;
  const std::optional<Lane> lane = AcquireLane(neighbor, level, expected_size, now);
  if (!lane) return false;

  size_t max_size = LinkBudget::kMaxPacketSize;
  if (lane == Lane::kPriority) {
    max_size = kMaxSmallPacketSize;
  } else if (peer.id.site != own_id_.site) {
    max_size =
        sites_[neighbor.id.site == own_id_.site ? peer.id.site : neighbor.id.site].budget.GetPacketSize();
  }
  const Bytes packet = peer.channels->PullData(traffic_class, max_size, now);
  if (detour_bucket != nullptr) detour_bucket->Consume(packet.size() + kFrameOverhead);
  peer.has_transmitted |= queued_size > 0;
  SendChannelPacket(neighbor, *lane, peer, traffic_class, level, packet, now);
  return true;
}

void RouterCore::SendChannelPacket(Gateway& neighbor, Lane lane, const Gateway& peer,
                                   TrafficClass channel_class, size_t level, ByteView packet, TimePoint now) {
  std::array<uint8_t, sizeof(PacketHeader) + 1> header;
  std::ranges::copy(EncodePacketHeader(
                        {Endpoint::OfGateway(own_id_), Endpoint::OfGateway(peer.id), GetTrafficClass(level)}),
                    header.begin());
  header.back() = static_cast<uint8_t>(channel_class);
  SendPacketFrame(neighbor, lane, level == kSpareLevel ? LinkFrameType::kSparePacket : LinkFrameType::kPacket,
                  header, packet, level, now);
}

}  // namespace metacomm
