#pragma once

#include <mutex>

#include "base/event_scheduler.h"
#include "gateway/routing/router_core.h"

namespace metacomm {

// Joins a RouterCore to a link layer and to the timers of that layer's thread.
class RouterDriver {
 public:
  // Installs the handlers of `links`. The arguments must outlive this object.
  RouterDriver(EventScheduler& scheduler, const ProcessContext& context, LinkLayer& links);

  void SetHandlers(RouterCore::Handlers handlers);
  const RouterCore& core() const { return core_; }
  // Returns the core, and has it transmit at the end of the scheduler's round.
  RouterCore& ModifyCore();
  // Thread-safe. At most about 250 ms old, and never older than the latest call of on_reachability_changed.
  LinkStatistics GetLinkStatistics(SiteIndex site) const;

 private:
  void Transmit();
  void UpdateStatistics(SiteIndex site);

  EventScheduler& scheduler_;
  RouterCore core_;
  EventScheduler::TimerId timer_;
  bool is_modified_ = false;  // A call of Transmit is scheduled.
  bool is_transmitting_ = false;
  mutable std::mutex statistics_mutex_;
  std::vector<LinkStatistics> statistics_;
  TimePoint statistics_time_;
};

}  // namespace metacomm
