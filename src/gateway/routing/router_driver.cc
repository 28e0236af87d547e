#include "gateway/routing/router_driver.h"

namespace metacomm {
namespace {

constexpr Duration kStatisticsInterval = 100ms;

}  // namespace

RouterDriver::RouterDriver(EventScheduler& scheduler, const ProcessContext& context, LinkLayer& links)
    : scheduler_(scheduler),
      core_(context.job, {context.site, static_cast<uint16_t>(context.rank)}, context.incarnation, links,
            scheduler.GetTime()),
      timer_(scheduler.StartTimer(0s, [this] { ModifyCore(); })),
      statistics_(context.job.sites.size()) {
  links.SetHandlers(
      {.on_session_opened =
           [this](GatewayId neighbor, Incarnation incarnation, Duration round_trip_time) {
             ModifyCore().HandleSessionOpened(neighbor, incarnation, round_trip_time, scheduler_.GetTime());
           },
       .on_session_closed =
           [this](GatewayId neighbor) { ModifyCore().HandleSessionClosed(neighbor, scheduler_.GetTime()); },
       .on_frame =
           [this](GatewayId neighbor, LinkFrameType type, const SharedBytes& frame) {
             ModifyCore().HandleFrame(neighbor, type, frame, scheduler_.GetTime());
           },
       .on_writable = [this] { ModifyCore(); }});
}

void RouterDriver::SetHandlers(RouterCore::Handlers handlers) {
  handlers.on_reachability_changed = [this,
                                      handler = std::move(handlers.on_reachability_changed)](GatewayId peer) {
    UpdateStatistics(peer.site);
    handler(peer);
  };
  core_.SetHandlers(std::move(handlers));
}

RouterCore& RouterDriver::ModifyCore() {
  if (!std::exchange(is_modified_, true) && !is_transmitting_) scheduler_.Defer([this] { Transmit(); });
  return core_;
}

// What the handlers queue during this call waits for the next round, so that the thread also reads.
void RouterDriver::Transmit() {
  scheduler_.CancelTimer(timer_);
  is_modified_ = false;
  is_transmitting_ = true;
  const TimePoint deadline = core_.Transmit(scheduler_.GetTime());
  is_transmitting_ = false;
  const TimePoint now = scheduler_.GetTime();
  const Duration delay = std::exchange(is_modified_, false) ? 0s : std::max<Duration>(deadline - now, 0s);
  timer_ = scheduler_.StartTimer(delay, [this] { ModifyCore(); });
  if (now < statistics_time_ + kStatisticsInterval) return;
  for (size_t site = 0; site < statistics_.size(); ++site) {
    // The state of a detour changes without any frame from that site.
    if (statistics_[site].is_detoured || core_.HasBeenServed(site, statistics_time_)) UpdateStatistics(site);
  }
  statistics_time_ = now;
}

void RouterDriver::UpdateStatistics(SiteIndex site) {
  const std::lock_guard lock(statistics_mutex_);
  statistics_[site] = core_.GetLinkStatistics(site, scheduler_.GetTime());
}

LinkStatistics RouterDriver::GetLinkStatistics(SiteIndex site) const {
  const std::lock_guard lock(statistics_mutex_);
  return statistics_.at(site);
}

}  // namespace metacomm
