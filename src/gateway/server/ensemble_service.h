#pragma once

#include "gateway/routing/router.h"
#include "gateway/server/rank_server.h"

namespace metacomm {

// Connects a GatewayNode to the gateway's ranks, router and disk. It installs the callbacks of `rank_server`
// and the router's handlers for Service::kEnsemble. The destructor spools every unacknowledged result; the
// loop must not run after it.
class EnsembleService {
 public:
  EnsembleService(EventLoop& loop, const ProcessContext& context, Router& router, RankServer& rank_server);
  ~EnsembleService();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace metacomm
