#include "gateway/routing/router_thread.h"

#include "transport/background_thread.h"

namespace metacomm {

RouterThread::RouterThread(const ProcessContext& context)
    : links_(loop_, context, MakeLinkHandlers()),
      core_(context.job, {context.site, static_cast<uint16_t>(context.rank)}, context.incarnation, links_),
      statistics_(context.job.sites.size()) {}

void RouterThread::Start(RouterCore::Handlers handlers, std::function<void(std::exception_ptr)> on_failure) {
  handlers.on_reachability_changed = [this,
                                      handler = std::move(handlers.on_reachability_changed)](GatewayId peer) {
    UpdateStatistics();
    handler(peer);
  };
  core_.SetHandlers(std::move(handlers));
  loop_.StartPeriodicTimer(100ms, [this] { UpdateStatistics(); });
  thread_ = StartBackgroundThread([this, on_failure = std::move(on_failure)] {
    try {
      loop_.Run();
    } catch (...) {
      on_failure(std::current_exception());
    }
  });
}

void RouterThread::Stop() {
  if (!thread_.joinable()) return;
  loop_.Stop();
  thread_.join();
}

RouterCore& RouterThread::ModifyCore() {
  if (!std::exchange(is_modified_, true) && !is_transmitting_) loop_.Defer([this] { Transmit(); });
  return core_;
}

LinkManager::Handlers RouterThread::MakeLinkHandlers() {
  return {.on_session_opened =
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
void RouterThread::Transmit() {
  loop_.CancelTimer(timer_);
  is_modified_ = false;
  is_transmitting_ = true;
  const TimePoint deadline = core_.Transmit(GetMonotonicTime());
  is_transmitting_ = false;
  const Duration delay =
      std::exchange(is_modified_, false) ? 0s : std::max<Duration>(deadline - GetMonotonicTime(), 0s);
  timer_ = loop_.StartTimer(delay, [this] { ModifyCore(); });
}

void RouterThread::UpdateStatistics() {
  const std::lock_guard lock(statistics_mutex_);
  for (size_t site = 0; site < statistics_.size(); ++site) {
    LinkStatistics& statistics = statistics_[site] = core_.GetLinkStatistics(site, GetMonotonicTime());
    if (!statistics.is_up || statistics.is_detoured) statistics.error = links_.GetError(site);
  }
}

LinkStatistics RouterThread::GetLinkStatistics(SiteIndex site) const {
  const std::lock_guard lock(statistics_mutex_);
  return statistics_.at(site);
}

}  // namespace metacomm
