#pragma once

#include <thread>

#include "gateway/link/link_manager.h"
#include "gateway/routing/router.h"

namespace metacomm {

// A Router whose links are sockets, served by a thread of their own. Encryption then runs beside the
// gateway's other work, and pacing and heartbeats do not wait for it (journal/router-thread.md).
class RouterThread {
 public:
  // Listens on the gateway's link_address and starts to dial. `context` must outlive this object. Throws if
  // the credentials cannot be loaded or the address cannot be bound. A later failure is thrown from
  // `owner_loop`.
  RouterThread(EventLoop& owner_loop, const ProcessContext& context);
  ~RouterThread();

  Router& router() { return router_; }
  LaunchFilter& launch_filter() { return links_.launch_filter(); }

 private:
  EventLoop loop_;
  LinkManager links_;
  Router router_;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace metacomm
