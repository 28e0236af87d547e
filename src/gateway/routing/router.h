// Connects a gateway to all other gateways of the job: TLS links between sites, connections inside its site,
// routing, detours, priorities and rate control (docs/internals/gateways.md).
#pragma once

#include <functional>
#include <memory>

#include "base/event_scheduler.h"
#include "wire/job_description.h"
#include "wire/packet.h"

namespace metacomm {

class LinkLayer;

// Selects the handlers that receive a gateway-to-gateway message.
enum class Service : uint8_t {
  kEnsemble,
  kMembership,
  kLinkTotals,
  kCompression,
  kPacketCompression,
  kLinkProbe,
  kHolderRelay,
  kMasterSite,
};

// The view of one gateway on the link to another site.
struct LinkStatistics {
  bool is_up = false;        // A gateway of that site is reachable, directly or by detour.
  bool is_detoured = false;  // It is reachable only through a third site.
  Duration round_trip_time{};
  uint64_t sent_bytes = 0;      // On this gateway's direct connections to that site.
  uint64_t received_bytes = 0;  // Likewise.
  // Bytes per second that this gateway could send when it last had a backlog; 0 until it has had one.
  double estimated_capacity = 0;
};

// Used on the thread of `scheduler`; the links may run on another (RouterThread). Handlers are called from
// `scheduler`, never from inside SendPacket or SendMessage, and may call any method.
class Router {
 public:
  // An empty handler is skipped. A kProtocol exception from a handler is logged and the input is dropped.
  struct Handlers {
    // First contact with this incarnation of the peer. What was queued for its predecessor is dropped.
    std::function<void(GatewayId)> on_session;
    std::function<void(GatewayId, TrafficClass, SharedBytes)> on_message;  // Header and payload, joined.
    std::function<void(GatewayId)> on_reachability_changed;
    // GetQueuedSize has decreased for this peer.
    std::function<void(GatewayId)> on_writable;
  };

  // `links` belongs to the thread of `link_scheduler`, which must not run yet. The arguments must outlive the
  // router.
  Router(EventScheduler& scheduler, EventScheduler& link_scheduler, const ProcessContext& context,
         LinkLayer& links);
  ~Router();

  GatewayId GetOwnId() const;
  void SetHandlers(Service service, Handlers handlers);
  // `on_rank_packet` receives the packets for the ranks of this site.
  void SetRankPacketHandler(std::function<void(Packet)> on_rank_packet);

  // Sends `packet` towards a rank of another site. Best effort: it is dropped if a queue is full or no route
  // exists.
  void SendPacket(Packet packet);

  // Reliable and ordered per (peer, traffic_class) until either gateway restarts; queued without limit, also
  // while `peer` is unreachable. A message sent before the first on_session(peer) is dropped. `peer` must not
  // be this gateway.
  void SendMessage(GatewayId peer, Service service, TrafficClass traffic_class, ByteView header,
                   SharedBytes payload = {});
  // Bytes not yet transmitted for the first time. The sender keeps this small and refills in on_writable.
  size_t GetQueuedSize(GatewayId peer, TrafficClass traffic_class) const;

  // The part of GetQueuedSize that waited for the link, not for the router's thread, at the latest
  // on_writable.
  size_t GetBacklogSize(GatewayId peer, TrafficClass traffic_class) const;

  // Directly or by detour; true only after on_session(peer). False within 0.3 s of the peer's death, and
  // within about 1 s of silence inside a site.
  bool IsReachable(GatewayId peer) const;
  LinkStatistics GetLinkStatistics(SiteIndex peer_site) const;
  // Thread-safe. The input that waits for the thread of `scheduler`, in bytes.
  size_t GetUndeliveredSize() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace metacomm
