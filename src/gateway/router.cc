#include "gateway/router.h"

#include "gateway/link_manager.h"
#include "gateway/router_core.h"

namespace metacomm {

// Joins the RouterCore to the sockets and the clock.
class Router::Implementation {
 public:
  Implementation(EventLoop& loop, const ProcessContext& context)
      : loop_(loop),
        links_(loop, context, MakeLinkHandlers()),
        core_(context.job, {context.site, static_cast<uint16_t>(context.rank)}, context.incarnation, links_) {
  }
  ~Implementation() { loop_.CancelTimer(timer_); }

  const LinkManager& links() const { return links_; }
  const RouterCore& core() const { return core_; }

  // Returns the core, and has it transmit at the end of the loop's round.
  RouterCore& ModifyCore() {
    if (std::exchange(is_modified_, true) || is_transmitting_) return core_;
    loop_.Defer([this] { Transmit(); });
    return core_;
  }

 private:
  LinkManager::Handlers MakeLinkHandlers() {
    return {
        .on_session_opened =
            [this](GatewayId neighbor, Incarnation incarnation, Duration round_trip_time) {
              ModifyCore().HandleSessionOpened(neighbor, incarnation, round_trip_time, GetMonotonicTime());
            },
        .on_session_closed =
            [this](GatewayId neighbor) { ModifyCore().HandleSessionClosed(neighbor, GetMonotonicTime()); },
        .on_frame =
            [this](GatewayId neighbor, LinkFrameType type, const SharedBytes& frame) {
              ModifyCore().HandleFrame(neighbor, type, frame, GetMonotonicTime());
            },
        .on_writable = [this] { ModifyCore(); }};
  }

  // What the handlers queue during this call waits for the next round, so that the loop also reads.
  void Transmit() {
    loop_.CancelTimer(timer_);
    is_modified_ = false;
    is_transmitting_ = true;
    const TimePoint deadline = core_.Transmit(GetMonotonicTime());
    is_transmitting_ = false;
    timer_ =
        loop_.StartTimer(is_modified_ ? 0s : std::max<Duration>(deadline - GetMonotonicTime(), 0s), [this] {
          is_modified_ = false;
          ModifyCore();
        });
  }

  EventLoop& loop_;
  LinkManager links_;
  RouterCore core_;
  EventLoop::TimerId timer_;
  bool is_modified_ = false;  // A call of Transmit is scheduled.
  bool is_transmitting_ = false;
};

Router::Router(EventLoop& loop, const ProcessContext& context)
    : implementation_(std::make_unique<Implementation>(loop, context)) {}

Router::~Router() = default;

GatewayId Router::GetOwnId() const { return implementation_->core().own_id(); }

void Router::SetHandlers(Service service, Handlers handlers) {
  implementation_->ModifyCore().SetHandlers(service, std::move(handlers));
}

void Router::SetRankPacketHandler(std::function<void(Packet)> on_rank_packet) {
  implementation_->ModifyCore().SetRankPacketHandler(std::move(on_rank_packet));
}

void Router::SendPacket(Packet packet) { implementation_->ModifyCore().SendPacket(std::move(packet)); }

void Router::SendMessage(GatewayId peer, Service service, TrafficClass traffic_class, ByteView header,
                         SharedBytes payload) {
  implementation_->ModifyCore().SendMessage(peer, service, traffic_class, header, std::move(payload));
}

size_t Router::GetQueuedSize(GatewayId peer, TrafficClass traffic_class) const {
  return implementation_->core().GetQueuedSize(peer, traffic_class);
}

bool Router::IsReachable(GatewayId peer) const { return implementation_->core().IsReachable(peer); }

LinkStatistics Router::GetLinkStatistics(SiteIndex peer_site) const {
  LinkStatistics statistics = implementation_->core().GetLinkStatistics(peer_site, GetMonotonicTime());
  if (!statistics.is_up || statistics.is_detoured)
    statistics.error = implementation_->links().GetError(peer_site);
  return statistics;
}

}  // namespace metacomm
