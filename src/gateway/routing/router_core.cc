#include "gateway/routing/router_core.h"

#include "gateway/link/link_topology.h"

namespace metacomm {
namespace {

// Transmit is called at least every 100 ms.
constexpr Duration kMaxClockStep = 200ms;
constexpr Duration kIdleProbeInterval = 2s;
constexpr Duration kProbingDuration = 1s;
// A frame of this size shows that the other site is using the link.
constexpr size_t kMinBulkFrameSize = 2000;
constexpr size_t kLimitCheckInterval = 256 << 10;

}  // namespace

RouterCore::RouterCore(const JobDescription& job, GatewayId own_id, Incarnation incarnation, LinkLayer& links,
                       TimePoint now)
    : job_(job),
      own_id_(own_id),
      incarnation_(incarnation),
      links_(links),
      routing_table_(own_id),
      sites_(job.sites.size()),
      schedule_(job.sites.size()),
      clock_(kMaxClockStep, now) {
  const std::vector<bool> is_backbone = FindBackboneSites(job, own_id.site);
  for (size_t site = 0; site < sites_.size(); ++site) {
    sites_[site].is_backbone = is_backbone[site];
    // A gateway's links that no ensemble needs share a constant number of probes per second.
    sites_[site].idle_probe_interval =
        site == job.master_site || own_id.site == job.master_site
            ? std::min(kIdleProbeInterval, job.reissue_timeout / 4)
            : kIdleProbeInterval * std::max<int>(static_cast<int>(sites_.size() / 4), 1);
    for (size_t index = 0; index < job.sites[site].gateways.size(); ++index) {
      sites_[site].gateways.emplace_back().id = {static_cast<SiteIndex>(site), static_cast<uint16_t>(index)};
    }
  }
}

const RouterCore::Gateway& RouterCore::GetGateway(GatewayId id) const {
  if (id.site >= sites_.size() || id.index >= sites_[id.site].gateways.size()) {
    throw Error(ErrorCode::kProtocol,
                "the job has no gateway " + std::to_string(id.index) + " at site " + std::to_string(id.site));
  }
  return sites_[id.site].gateways[id.index];
}

RouterCore::Gateway& RouterCore::GetGateway(GatewayId id) {
  return const_cast<Gateway&>(std::as_const(*this).GetGateway(id));
}

RouterCore::Site& RouterCore::GetRemoteSite(SiteIndex site) {
  if (site >= sites_.size() || site == own_id_.site) {
    throw Error(ErrorCode::kProtocol, "site " + std::to_string(site) + " is not a remote site of the job");
  }
  schedule_[site].is_busy = true;
  return sites_[site];
}

void RouterCore::MarkChannelsBusy(Gateway& peer) {
  peer.has_busy_channel = schedule_[peer.id.site].is_busy = true;
  if (peer.route.next_hop) schedule_[peer.route.next_hop->site].is_busy = true;
}

void RouterCore::SendMessage(GatewayId peer, Service service, TrafficClass traffic_class, ByteView header,
                             SharedBytes payload) {
  Gateway& gateway = GetGateway(peer);
  if (!gateway.channels) return;
  gateway.channels->Send(service, traffic_class, header, std::move(payload));
  MarkChannelsBusy(gateway);
}

size_t RouterCore::GetQueuedSize(GatewayId peer, TrafficClass traffic_class) const {
  const std::optional<PeerChannels>& channels = GetGateway(peer).channels;
  return channels ? channels->GetChannel(traffic_class).GetQueuedSize() : 0;
}

size_t RouterCore::GetTotalQueuedSize() const {
  size_t size = 0;
  for (const Site& site : sites_) {
    for (const Gateway& gateway : site.gateways) {
      for (const PacketQueue& queue : gateway.queues) size += queue.size();
    }
  }
  return size;
}

LinkStatistics RouterCore::GetLinkStatistics(SiteIndex site_index, TimePoint now) const {
  const Site& site = sites_.at(site_index);
  LinkStatistics statistics{.sent_bytes = site.sent_size, .received_bytes = site.received_size};
  const std::optional<GatewayId> next_hop = routing_table_.FindNextHop(site_index, true);
  if (!next_hop) return statistics;
  statistics.is_up = true;
  statistics.is_detoured = next_hop->site != site_index && next_hop->site != own_id_.site;
  // The second half of a detour is not measured here, and is taken to equal the first.
  statistics.round_trip_time =
      GetGateway(*next_hop).monitor->round_trip_time() * (statistics.is_detoured ? 2 : 1);
  if (next_hop->site == site_index && site.has_been_saturated)
    statistics.estimated_capacity = site.budget.GetCapacityShare(now);
  for (const auto& [relay, lease] : site.leases) {
    if (GetGateway(relay).is_up) statistics.estimated_capacity += lease.GetRate(now);
  }
  return statistics;
}

void RouterCore::HandleSessionOpened(GatewayId id, Incarnation incarnation, Duration round_trip_time,
                                     TimePoint now) {
  Gateway& neighbor = GetGateway(id);
  if (neighbor.session_incarnation != incarnation) routing_table_.SetNeighborLinks(id, {});
  neighbor.monitor.emplace(id.site == own_id_.site, round_trip_time);
  neighbor.session_incarnation = incarnation;
  SetLinkState(neighbor, true, now);
  ForEachGateway([&](Gateway& peer) {
    if (peer.route.next_hop != id) return;
    peer.channels->HandlePathChange(now);
    MarkChannelsBusy(peer);
  });
}

void RouterCore::HandleSessionClosed(GatewayId id, TimePoint now) {
  Gateway& neighbor = GetGateway(id);
  neighbor.monitor.reset();
  routing_table_.SetNeighborLinks(id, {});
  SetLinkState(neighbor, false, now);
}

// A cut ends all sessions between two sites. If each were probed only once a route uses it, their timeouts
// would follow one another.
void RouterCore::RequestProbing(SiteIndex site, TimePoint now) {
  if (site == own_id_.site || sites_[site].probing_expiry > now + kProbingDuration / 2) return;
  GetRemoteSite(site).probing_expiry = now + kProbingDuration;
  for (Gateway& sibling : sites_[own_id_.site].gateways) {
    if (sibling.is_up) SendValue(sibling, LinkFrameType::kProbeRequest, site, now);
  }
}

void RouterCore::CheckLiveness(TimePoint now) {
  clock_.Update(now);
  ForEachDueGateway([&](Gateway& neighbor) {
    if (!neighbor.is_up) return;
    if (neighbor.monitor->IsEchoLate(clock_.GetTime())) RequestProbing(neighbor.id.site, now);
    if (!neighbor.monitor->IsSilent(clock_.GetTime())) return;
    links_.RequestNewSession(neighbor.id);
    SetLinkState(neighbor, false, now);
  });
}

void RouterCore::SetLinkState(Gateway& neighbor, bool is_up, TimePoint now) {
  neighbor.is_up = is_up;
  routing_table_.SetLink(neighbor.id, is_up ? neighbor.session_incarnation : 0);
  SelectProbedGateway(sites_[neighbor.id.site]);
  have_routes_changed_ = true;
  if (!is_up) {
    for (PacketQueue& queue : neighbor.queues) {
      // The links of `neighbor` no longer count, so no packet returns to this queue.
      while (!queue.empty()) RoutePacket(queue.Pop(), false);
    }
  }
  ApplyRoutes(now);
}

void RouterCore::SelectProbedGateway(Site& site) {
  if (site.probed_gateway == nullptr || !site.probed_gateway->is_up) {
    const auto gateway = std::ranges::find_if(site.gateways, &Gateway::is_up);
    if (gateway == site.gateways.end()) return;
    site.probed_gateway = &*gateway;
  }
  if (site.probed_incarnation == site.probed_gateway->session_incarnation) return;
  site.probed_incarnation = site.probed_gateway->session_incarnation;
  site.budget.controller().ResetBaseDelay();
}

void RouterCore::ApplyRoutes(TimePoint now) {
  std::vector<GatewayId> new_sessions;
  std::vector<GatewayId> reachability_changes;
  ForEachGateway([&](Gateway& peer) {
    const RoutingTable::Route route = routing_table_.GetRoute(peer.id);
    if (route.incarnation != peer.route.incarnation) {
      peer.channels.emplace(incarnation_, route.incarnation);
      new_sessions.push_back(peer.id);
    } else if (route.next_hop && route.next_hop != peer.route.next_hop) {
      peer.channels->HandlePathChange(now);
      MarkChannelsBusy(peer);
    }
    if (route.next_hop.has_value() != peer.route.next_hop.has_value())
      reachability_changes.push_back(peer.id);
    peer.route = route;
  });
  are_sources_stale_ = true;
  for (SiteSchedule& schedule : schedule_) schedule.is_busy = true;
  for (const GatewayId peer : new_sessions) handlers_.on_session(peer);
  for (const GatewayId peer : reachability_changes) handlers_.on_reachability_changed(peer);
}

void RouterCore::HandleFrame(GatewayId id, LinkFrameType type, const SharedBytes& frame, TimePoint now) {
  Gateway& neighbor = GetGateway(id);
  schedule_[id.site].is_busy = true;
  sites_[id.site].received_size += frame.size();
  neighbor.monitor->RecordReceived(frame.size());
  switch (type) {
    case LinkFrameType::kProbe:
      neighbor.monitor->HandleProbe(Deserialize<LinkProbe>(frame), now);
      return;
    case LinkFrameType::kEcho:
      HandleEcho(neighbor, Deserialize<ProbeEcho>(frame), now);
      return;
    case LinkFrameType::kRoutes: {
      auto links = Deserialize<RouteList>(frame);
      for (const auto& [gateway, incarnation] : links) GetGateway(gateway);
      routing_table_.SetNeighborLinks(id, std::move(links));
      ApplyRoutes(now);
      return;
    }
    case LinkFrameType::kLinkUsage: {
      const auto usage = Deserialize<LinkUsage>(frame);
      if (id.site == own_id_.site) GetRemoteSite(usage.site).budget.HandleUsage(id.index, usage, now);
      return;
    }
    case LinkFrameType::kProbeRequest:
      GetRemoteSite(Deserialize<SiteIndex>(frame)).probing_expiry = now + kProbingDuration;
      return;
    case LinkFrameType::kDetourRequest:
      HandleDetourRequest(neighbor, Deserialize<DetourRequest>(frame), now);
      return;
    case LinkFrameType::kDetourOffer: {
      const auto offer = Deserialize<DetourOffer>(frame);
      GetRemoteSite(offer.site).leases[id].HandleOffer(offer.rate, neighbor.monitor->round_trip_time(), now);
      return;
    }
    case LinkFrameType::kPacket:
    case LinkFrameType::kSparePacket:
      if (frame.size() >= kMinBulkFrameSize) RequestProbing(id.site, now);
      HandlePacket(ParsePacket(frame), type == LinkFrameType::kSparePacket, now);
      return;
    default:
      throw Error(ErrorCode::kProtocol, "unexpected frame of type " + std::to_string(static_cast<int>(type)));
  }
}

void RouterCore::HandleEcho(Gateway& neighbor, const ProbeEcho& echo, TimePoint now) {
  // A monotonic clock counts from the start of its host; the limit keeps differences from overflowing.
  constexpr Duration kMaxClock = Duration::max() / 8;
  if (echo.send_time < 0s || echo.send_time > now.time_since_epoch() || echo.receive_time < 0s ||
      echo.receive_time > kMaxClock) {
    throw Error(ErrorCode::kProtocol, "malformed echo: time out of range");
  }
  neighbor.monitor->HandleEcho(echo, now, clock_.GetTime(now));
  Site& site = sites_[neighbor.id.site];
  site.budget.controller().HandleAnyEcho(TimePoint(echo.send_time), now);
  if (echo.has_overtaken_data) site.budget.controller().RecordUndeliveredData(now);
  if (site.probed_gateway == &neighbor) site.budget.controller().HandleEcho(echo, now);
  if (!neighbor.is_up) SetLinkState(neighbor, true, now);
}

void RouterCore::HandleDetourRequest(Gateway& neighbor, const DetourRequest& request, TimePoint now) {
  Site& site = GetRemoteSite(request.site);
  const Endpoint source = Endpoint::OfGateway(neighbor.id);
  size_t queued_size = 0;
  for (const Gateway& gateway : site.gateways) {
    for (const PacketQueue& queue : gateway.queues) queued_size += queue.GetSourceSize(source);
  }
  const uint64_t rate = site.offerer.ComputeOffer(neighbor.id, request.is_required, queued_size,
                                                  neighbor.monitor->round_trip_time(), site.budget, now);
  SendValue(neighbor, LinkFrameType::kDetourOffer, DetourOffer{request.site, rate}, now);
}

void RouterCore::HandlePacket(Packet packet, bool is_spare, TimePoint now) {
  if (packet.destination == Endpoint::OfGateway(own_id_)) {
    HandleChannelPacket(packet, now);
  } else if (!packet.destination.is_gateway() &&
             GetSiteOfEndpoint(job_, packet.destination) == own_id_.site) {
    handlers_.on_rank_packet(std::move(packet));
  } else if (packet.hop_count == 0) {
    packet.hop_count = 1;
    RoutePacket(std::move(packet), is_spare);
  }
}

void RouterCore::HandleChannelPacket(const Packet& packet, TimePoint now) {
  if (!packet.source.is_gateway())
    throw Error(ErrorCode::kProtocol, "a rank's packet is addressed to a gateway");
  Gateway& peer = GetGateway(packet.source.gateway());
  if (!peer.channels) return;
  MarkChannelsBusy(peer);
  const TrafficClass traffic_class = peer.channels->HandlePacket(packet.payload, now);
  while (std::optional<PeerChannels::Message> message = peer.channels->Receive(traffic_class)) {
    handlers_.on_message(peer.id, message->service, traffic_class, std::move(message->body));
  }
}

void RouterCore::SendPacket(Packet packet) {
  if (packet.destination.is_gateway() || packet.payload.size() > kMaxLinkFrameSize - sizeof(PacketHeader))
    return;
  packet.hop_count = 0;
  RoutePacket(std::move(packet), false);
}

void RouterCore::RoutePacket(Packet packet, bool is_spare) {
  std::optional<GatewayId> next_hop;
  if (!packet.destination.is_gateway()) {
    next_hop = routing_table_.FindNextHop(GetSiteOfEndpoint(job_, packet.destination), packet.hop_count == 0);
  } else if (routing_table_.links().contains(packet.destination.gateway())) {
    next_hop = packet.destination.gateway();
  }
  if (!next_hop) return;
  schedule_[next_hop->site].is_busy = true;
  size_since_limit_check_ += PacketQueue::GetAccountedSize(packet);
  const size_t level = is_spare ? kSpareLevel : static_cast<size_t>(packet.traffic_class);
  GetGateway(*next_hop).queues[level].Push(std::move(packet));

  if (size_since_limit_check_ < kLimitCheckInterval) return;
  size_since_limit_check_ = 0;
  while (GetTotalQueuedSize() > kMaxQueuedSize - kLimitCheckInterval) {
    PacketQueue* largest = nullptr;
    ForEachGateway([&](Gateway& gateway) {
      for (PacketQueue& queue : gateway.queues) {
        if (largest == nullptr || queue.size() > largest->size()) largest = &queue;
      }
    });
    largest->TrimLargestSource();
  }
}

}  // namespace metacomm
