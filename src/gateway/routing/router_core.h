#pragma once

#include <array>

#include "gateway/link/link_layer.h"
#include "gateway/rate/detour_control.h"
#include "gateway/routing/neighbor_monitor.h"
#include "gateway/routing/packet_queue.h"
#include "gateway/routing/peer_channels.h"
#include "gateway/routing/routing_table.h"
#include "liveness/running_clock.h"

namespace metacomm {

// The logic of a Router, without I/O: liveness, routes, queues and the order of transmission. The owner calls
// Transmit after any other call that is not const, and at the time that Transmit returned. Input and routing
// are in router_core.cc; the link scheduler is in router_transmit.cc.
class RouterCore {
 public:
  // The limit for all queued packets. Past it, the source with the most bytes loses packets.
  static constexpr size_t kMaxQueuedSize = 64 << 20;

  // As in Router::Handlers. They are called from inside the methods below, and may call SendPacket,
  // SendMessage and the const methods.
  struct Handlers {
    std::function<void(GatewayId)> on_session = [](GatewayId) {};
    std::function<void(GatewayId, Service, TrafficClass, SharedBytes)> on_message = [](auto&&...) {};
    std::function<void(Packet)> on_rank_packet = [](const Packet&) {};
    std::function<void(GatewayId)> on_reachability_changed = [](GatewayId) {};
    std::function<void(GatewayId)> on_writable = [](GatewayId) {};
  };

  // `job` and `links` must outlive this object.
  RouterCore(const JobDescription& job, GatewayId own_id, Incarnation incarnation, LinkLayer& links,
             TimePoint now);

  void SetHandlers(Handlers handlers) { handlers_ = std::move(handlers); }
  // The contracts are those of Router.
  void SendPacket(Packet packet);
  void SendMessage(GatewayId peer, Service service, TrafficClass traffic_class, ByteView header,
                   SharedBytes payload);
  size_t GetQueuedSize(GatewayId peer, TrafficClass traffic_class) const;
  bool IsReachable(GatewayId peer) const { return GetGateway(peer).route.next_hop.has_value(); }
  LinkStatistics GetLinkStatistics(SiteIndex site, TimePoint now) const;

  // A new session replaces any earlier one with `neighbor`, which must be another gateway of the job.
  void HandleSessionOpened(GatewayId neighbor, Incarnation incarnation, Duration round_trip_time,
                           TimePoint now);
  void HandleSessionClosed(GatewayId neighbor, TimePoint now);
  // Needs an open session. Throws kProtocol if the frame is malformed.
  void HandleFrame(GatewayId neighbor, LinkFrameType type, const SharedBytes& frame, TimePoint now);
  // Sends what is due and calls on_writable. Returns the time of the next call.
  TimePoint Transmit(TimePoint now);

  // Whether the statistics of the link to `site` may have changed since `time`.
  bool HasBeenServed(SiteIndex site, TimePoint time) const { return schedule_[site].served_at >= time; }
  GatewayId own_id() const { return own_id_; }
  size_t GetTotalQueuedSize() const;

 private:
  // The traffic classes, then spare traffic: bulk packets on a detour while their direct link works.
  static constexpr size_t kSpareLevel = kTrafficClassCount;
  static constexpr size_t kLevelCount = kSpareLevel + 1;

  // Another gateway, as a neighbor (a session leads to it) and as a peer (channels end at it).
  struct Gateway {
    GatewayId id;
    std::optional<NeighborMonitor> monitor;  // Set while there is a session.
    Incarnation session_incarnation = 0;
    bool is_up = false;                           // The session answers.
    std::array<PacketQueue, kLevelCount> queues;  // Ranks' and relayed packets whose next hop it is.
    TimePoint spare_served_at;

    RoutingTable::Route route;
    std::optional<PeerChannels> channels;
    bool has_busy_channel = false;  // False only while `channels` is idle.
    bool has_transmitted = false;   // on_writable is due.
  };

  // Packets that wait for `neighbor`: those of the channel to `peer` or, if that is null, its packet queue.
  struct Source {
    Gateway* neighbor;
    Gateway* peer;
    uint64_t served_size = 0;  // Raised while the source is idle, so that it saves up nothing.
  };

  struct Site {
    std::vector<Gateway> gateways;  // That of this gateway itself stays unused.
    LinkBudget budget;              // Unused for the own site.
    bool is_backbone = false;
    Duration idle_probe_interval{};
    TimePoint probing_expiry;  // Until then, no session with the site counts as idle.
    TokenBucket duplicate_bucket;
    DetourOfferer offerer;
    std::map<GatewayId, DetourLease> leases;  // By relay.
    Gateway* probed_gateway = nullptr;        // The neighbor whose echoes feed the rate controller.
    Incarnation probed_incarnation = 0;
    std::array<std::vector<Source>, kLevelCount> sources;  // In ascending order of served_size.
    TimePoint spare_use_expiry;
    bool has_spare_sources = false;  // ListSources includes the detours to this site.
    uint64_t sent_size = 0;
    uint64_t received_size = 0;
    bool has_been_saturated = false;
  };

  // Transmit serves only the sites that are due, so that its cost does not grow with the idle ones.
  struct SiteSchedule {
    TimePoint due_time, served_at;
    bool is_busy = true;  // It is due in every call.
  };

  // These throw kProtocol if the job has no such gateway or site.
  Gateway& GetGateway(GatewayId id);
  const Gateway& GetGateway(GatewayId id) const;
  Site& GetRemoteSite(SiteIndex site);  // Also makes it due.
  template <typename Function>
  void ForEachGateway(Function&& function) {
    for (Site& site : sites_) {
      for (Gateway& gateway : site.gateways) function(gateway);
    }
  }
  template <typename Function>
  void ForEachDueGateway(Function&& function) {
    for (const SiteIndex site : due_sites_) {
      for (Gateway& gateway : sites_[site].gateways) function(gateway);
    }
  }
  void MarkChannelsBusy(Gateway& peer);
  void ListDueSites(TimePoint now);
  void RecordDepartures(Site& site, TimePoint now);
  void UpdateBudgets(Duration lateness, TimePoint now);
  void ScheduleDueSites(TimePoint now);

  void HandleEcho(Gateway& neighbor, const ProbeEcho& echo, TimePoint now);
  void HandleDetourRequest(Gateway& neighbor, const DetourRequest& request, TimePoint now);
  void HandlePacket(Packet packet, bool is_spare, TimePoint now);
  void HandleChannelPacket(const Packet& packet, TimePoint now);
  void RoutePacket(Packet packet, bool is_spare);
  void CheckLiveness(TimePoint now);
  void RequestProbing(SiteIndex site, TimePoint now);
  void SetLinkState(Gateway& neighbor, bool is_up, TimePoint now);
  void ApplyRoutes(TimePoint now);
  void ListSources();
  void SelectProbedGateway(Site& site);

  void SendFrame(Gateway& neighbor, Lane lane, LinkFrameType type, ByteView header, ByteView payload,
                 bool is_spare, TimePoint now);
  template <typename T>
  void SendValue(Gateway& neighbor, LinkFrameType type, const T& value, TimePoint now) {
    SendFrame(neighbor, Lane::kPriority, type, Serialize(value), {}, false, now);
  }
  void SendPacketFrame(Gateway& neighbor, Lane lane, LinkFrameType type, ByteView header, ByteView payload,
                       size_t level, TimePoint now);
  void SendDuplicates(Gateway& neighbor, ByteView header, ByteView payload, TimePoint now);
  void SendProbes(Gateway& neighbor, bool carries_packet, TimePoint now);
  void AnnounceRoutes(TimePoint now);
  void SendAcknowledgements(Gateway& peer, TimePoint now);
  void SendUsage(SiteIndex site, TimePoint now);
  void TransmitLevel(Site& site, size_t level, TimePoint now);

  // These return whether they sent a packet.
  bool TransmitQueuedPacket(Gateway& neighbor, size_t level, TimePoint now);
  bool TransmitChannelPacket(Gateway& neighbor, Gateway& peer, size_t level, TimePoint now);
  std::optional<Lane> AcquireLane(Gateway& neighbor, size_t level, size_t size, TimePoint now);
  void SendChannelPacket(Gateway& neighbor, Lane lane, const Gateway& peer, TrafficClass channel_class,
                         size_t level, ByteView packet, TimePoint now);
  void LowerDeadline(TimePoint time) { deadline_ = std::min(deadline_, time); }

  const JobDescription& job_;
  const GatewayId own_id_;
  const Incarnation incarnation_;
  LinkLayer& links_;
  RoutingTable routing_table_;
  std::vector<Site> sites_;
  std::vector<SiteSchedule> schedule_;
  TimePoint spare_use_expiry_;  // The latest of any site.
  Handlers handlers_;
  size_t size_since_limit_check_ = 0;
  RunningClock clock_;
  bool have_routes_changed_ = false;  // Since the last announcement.
  TimePoint next_announcement_time_;
  bool are_sources_stale_ = false;
  size_t round_count_ = 0;
  // Set by Transmit.
  std::vector<SiteIndex> due_sites_;
  TimePoint deadline_;
  size_t round_size_ = 0;
};

}  // namespace metacomm
