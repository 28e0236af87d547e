#pragma once

#include "base/files/file_system.h"
#include "gateway/routing/router.h"
#include "gateway/server/rank_server.h"

namespace metacomm {

class CheckpointServer;
class MasterSiteTracker;

// Connects a GatewayNode to the gateway's ranks, router and disk. It installs the callbacks of `rank_server`
// and the router's handlers for Service::kEnsemble. The destructor spools every unacknowledged result; the
// loop must not run after it.
class EnsembleService {
 public:
  struct Disk {
    FileSystem& file_system;
    // Runs tasks in order, beside the scheduler's thread. Destroying the last copy waits for them.
    std::function<void(std::function<void()>)> submit_task;
    CheckpointServer* checkpoints = nullptr;  // Null in a simulator, whose units have none.
    bool has_store = false;                   // It uses the real disk.
  };

  EnsembleService(EventScheduler& scheduler, const ProcessContext& context, Router& router,
                  RankServer& rank_server, Disk disk, MasterSiteTracker* master_site = nullptr);
  ~EnsembleService();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace metacomm
