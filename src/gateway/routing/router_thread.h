#pragma once

#include <thread>

#include "gateway/link/link_manager.h"
#include "gateway/routing/router_core.h"

namespace metacomm {

// Joins a RouterCore to the sockets and the clock, on a thread of its own. Encryption then runs beside the
// gateway's other work, and pacing and heartbeats do not wait for it (journal/router-thread.md).
class RouterThread {
 public:
  // Throws as LinkManager does.
  explicit RouterThread(const ProcessContext& context);
  ~RouterThread() { Stop(); }

  // The thread calls `on_failure` and ends if its loop throws.
  void Start(RouterCore::Handlers handlers, std::function<void(std::exception_ptr)> on_failure);
  void Stop();
  // Thread-safe. At most 100 ms old, and never older than the latest call of on_reachability_changed.
  LinkStatistics GetLinkStatistics(SiteIndex site) const;

  // The rest is for calls that run on loop().
  EventLoop& loop() { return loop_; }
  const RouterCore& core() const { return core_; }
  // Returns the core, and has it transmit at the end of the loop's round.
  RouterCore& ModifyCore();

 private:
  LinkManager::Handlers MakeLinkHandlers();
  void Transmit();
  void UpdateStatistics();

  EventLoop loop_;
  LinkManager links_;
  RouterCore core_;
  EventLoop::TimerId timer_;
  bool is_modified_ = false;  // A call of Transmit is scheduled.
  bool is_transmitting_ = false;
  mutable std::mutex statistics_mutex_;
  std::vector<LinkStatistics> statistics_;
  std::thread thread_;
};

}  // namespace metacomm
