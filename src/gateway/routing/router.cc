#include "gateway/routing/router.h"

#include <atomic>

#include "gateway/routing/call_queue.h"
#include "gateway/routing/router_driver.h"

namespace metacomm {
namespace {

constexpr size_t kEventSize = 128;

using ClassSizes = std::array<uint64_t, kTrafficClassCount>;

// One thread's view of a peer. A message that crosses on_session between the threads has an old
// session_count.
struct PeerView {
  uint64_t session_count = 0;
  ClassSizes submitted_sizes{};
};

template <typename Handler, typename... Arguments>
void CallHandler(const Handler& handler, Arguments&&... arguments) {
  if (!handler) return;
  try {
    handler(std::forward<Arguments>(arguments)...);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kProtocol) throw;
    LogMessage(std::string("dropped input from another gateway: ") + error.what());
  }
}

}  // namespace

// Passes calls to the RouterDriver on the links' thread, and mirrors its state from the events that come
// back.
class Router::Implementation {
 public:
  Implementation(EventScheduler& scheduler, EventScheduler& link_scheduler, const ProcessContext& context,
                 LinkLayer& links)
      : driver_(link_scheduler, context, links),
        requests_(scheduler, link_scheduler),
        events_(link_scheduler, scheduler) {
    driver_.SetHandlers(
        {.on_session = [this](GatewayId peer) { ForwardSession(peer); },
         .on_message =
             [this](GatewayId peer, Service service, TrafficClass traffic_class, SharedBytes message) {
               ForwardMessage(peer, service, traffic_class, std::move(message));
             },
         .on_rank_packet = [this](Packet packet) { ForwardRankPacket(std::move(packet)); },
         .on_reachability_changed = [this](GatewayId peer) { ForwardReachability(peer); },
         .on_writable = [this](GatewayId peer) { ForwardQueuedSizes(peer); }});
  }

  void SendPacket(Packet packet) {
    requests_.Push(
        [this, packet = std::move(packet)]() mutable { driver_.ModifyCore().SendPacket(std::move(packet)); });
  }

  void SendMessage(GatewayId id, Service service, TrafficClass traffic_class, ByteView header,
                   SharedBytes payload) {
    Peer& peer = peers_[id];
    if (peer.session_count == 0) return;
    const auto level = static_cast<size_t>(traffic_class);
    // An empty message counts too.
    peer.submitted_sizes[level] += 1 + header.size() + payload.size();
    requests_.Push([this, id, service, traffic_class, header = Bytes(header.begin(), header.end()),
                    payload = std::move(payload), view = PeerView(peer)]() mutable {
      PeerView& thread_view = thread_views_[id];
      if (view.session_count != thread_view.session_count) return;
      thread_view = view;
      driver_.ModifyCore().SendMessage(id, service, traffic_class, header, std::move(payload));
    });
  }

  size_t GetQueuedSize(GatewayId id, TrafficClass traffic_class) {
    const Peer& peer = peers_[id];
    const auto level = static_cast<size_t>(traffic_class);
    return peer.submitted_sizes[level] - peer.transmitted_sizes[level];
  }

  size_t GetBacklogSize(GatewayId id, TrafficClass traffic_class) {
    return peers_[id].backlog_sizes[static_cast<size_t>(traffic_class)];
  }
  bool IsReachable(GatewayId id) { return peers_[id].is_reachable; }
  void SetHandlers(Service service, Handlers handlers) { handlers_[service] = std::move(handlers); }
  void SetRankPacketHandler(std::function<void(Packet)> handler) { on_rank_packet_ = std::move(handler); }
  const RouterDriver& driver() const { return driver_; }
  size_t GetUndeliveredSize() const { return undelivered_size_; }

 private:
  struct Peer : PeerView {
    ClassSizes transmitted_sizes{};
    ClassSizes backlog_sizes{};
    bool is_reachable = false;
  };

  void NotifyServices(std::function<void(GatewayId)> Handlers::* handler, GatewayId peer) {
    for (const auto& [service, handlers] : handlers_) CallHandler(handlers.*handler, peer);
  }

  // The following methods run on the router's thread, and the calls that they push on the owner's.

  void ForwardSession(GatewayId id) {
    PeerView& view = thread_views_[id];
    view = {view.session_count + 1};
    events_.Push([this, id, view, is_reachable = driver_.core().IsReachable(id)] {
      peers_[id] = {view, {}, {}, is_reachable};
      NotifyServices(&Handlers::on_session, id);
    });
  }

  void ForwardReachability(GatewayId id) {
    events_.Push([this, id, is_reachable = driver_.core().IsReachable(id)] {
      peers_[id].is_reachable = is_reachable;
      NotifyServices(&Handlers::on_reachability_changed, id);
    });
  }

  void ForwardQueuedSizes(GatewayId id) {
    ClassSizes sizes = thread_views_[id].submitted_sizes;
    ClassSizes backlog_sizes{};
    for (size_t level = 0; level < kTrafficClassCount; ++level) {
      backlog_sizes[level] = std::min<uint64_t>(
          sizes[level], driver_.core().GetQueuedSize(id, static_cast<TrafficClass>(level)));
      sizes[level] -= backlog_sizes[level];
    }
    events_.Push([this, id, sizes, backlog_sizes] {
      peers_[id].backlog_sizes = backlog_sizes;
      peers_[id].transmitted_sizes = sizes;
      NotifyServices(&Handlers::on_writable, id);
    });
  }

  void ForwardMessage(GatewayId id, Service service, TrafficClass traffic_class, SharedBytes message) {
    const size_t size = message.size() + kEventSize;
    events_.Push([this, id, service, traffic_class, size, message = std::move(message)]() mutable {
      undelivered_size_ -= size;
      const auto handlers = handlers_.find(service);
      if (handlers != handlers_.end())
        CallHandler(handlers->second.on_message, id, traffic_class, std::move(message));
    });
    undelivered_size_ += size;
  }

  void ForwardRankPacket(Packet packet) {
    const size_t size = packet.payload.size() + kEventSize;
    events_.Push([this, size, packet = std::move(packet)]() mutable {
      undelivered_size_ -= size;
      CallHandler(on_rank_packet_, std::move(packet));
    });
    undelivered_size_ += size;
  }

  RouterDriver driver_;
  CallQueue requests_;
  CallQueue events_;
  std::atomic<size_t> undelivered_size_ = 0;
  std::map<GatewayId, PeerView> thread_views_;  // For the router's thread only.
  // For the owner's thread only.
  std::map<GatewayId, Peer> peers_;
  std::map<Service, Handlers> handlers_;
  std::function<void(Packet)> on_rank_packet_;
};

Router::Router(EventScheduler& scheduler, EventScheduler& link_scheduler, const ProcessContext& context,
               LinkLayer& links)
    : implementation_(std::make_unique<Implementation>(scheduler, link_scheduler, context, links)) {}

Router::~Router() = default;

GatewayId Router::GetOwnId() const { return implementation_->driver().core().own_id(); }

void Router::SetHandlers(Service service, Handlers handlers) {
  implementation_->SetHandlers(service, std::move(handlers));
}

void Router::SetRankPacketHandler(std::function<void(Packet)> on_rank_packet) {
  implementation_->SetRankPacketHandler(std::move(on_rank_packet));
}

void Router::SendPacket(Packet packet) { implementation_->SendPacket(std::move(packet)); }

void Router::SendMessage(GatewayId peer, Service service, TrafficClass traffic_class, ByteView header,
                         SharedBytes payload) {
  implementation_->SendMessage(peer, service, traffic_class, header, std::move(payload));
}

size_t Router::GetQueuedSize(GatewayId peer, TrafficClass traffic_class) const {
  return implementation_->GetQueuedSize(peer, traffic_class);
}

size_t Router::GetBacklogSize(GatewayId peer, TrafficClass traffic_class) const {
  return implementation_->GetBacklogSize(peer, traffic_class);
}

bool Router::IsReachable(GatewayId peer) const { return implementation_->IsReachable(peer); }

size_t Router::GetUndeliveredSize() const { return implementation_->GetUndeliveredSize(); }

LinkStatistics Router::GetLinkStatistics(SiteIndex peer_site) const {
  return implementation_->driver().GetLinkStatistics(peer_site);
}

}  // namespace metacomm
