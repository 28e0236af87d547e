#pragma once

#include <list>

#include "liveness/liveness_timing.h"
#include "liveness/running_clock.h"
#include "transport/site_client.h"
#include "transport/timer.h"
#include "transport/tunnel.h"

namespace metacomm {

// An agent's connections to the gateways of its site, with a tunnel in each for every ensemble worker that is
// connected to the agent. It judges those workers' liveness, so a gateway exchanges heartbeats only with
// hosts.
class HostProxy {
 public:
  // `callbacks` are those of the agent's own SiteClient. They see no frame of a tunnel.
  HostProxy(EventScheduler& scheduler, SiteClient::Dialer dialer, const ProcessContext& context,
            SiteClient::Callbacks callbacks);

  // Takes an authenticated connection of a worker.
  void AddWorker(std::unique_ptr<Connection> connection);
  SiteClient& client() { return client_; }

 private:
  struct Worker {
    std::unique_ptr<Connection> connection;
    ClientIdentity identity;                          // With the run of its first gateway, if it had none.
    std::vector<std::optional<TunnelId>> tunnel_ids;  // By gateway index.
    uint64_t received_size = 0;
    TimePoint heard_time;     // On clock_.
    bool is_silent = false;   // It has been reported dead, and has no tunnels until it is heard again.
    bool is_leaving = false;  // It is moving to direct connections, and gets no new tunnels.
  };
  struct Route {
    Worker* worker;
    size_t gateway_index;
  };

  SiteClient::Callbacks MakeClientCallbacks();
  void HandleWorkerFrame(Worker& worker, FrameType type, SharedBytes frame);
  void HandleGatewayFrame(SharedBytes frame);
  // Returns false if the gateways refuse the agent, or would refuse the worker.
  bool OpenTunnels(Worker& worker);
  // `type` is what the gateway is told: kTunnelClose or kWorkerSilence.
  void CloseTunnel(Worker& worker, size_t gateway_index, FrameType type);
  void CloseTunnels(Worker& worker, FrameType type);
  // A worker whose connection ends dials the gateways itself, if it lives.
  void RemoveWorker(std::list<Worker>::iterator worker);
  void CheckWorkers();

  EventScheduler& scheduler_;
  const SiteClient::Callbacks callbacks_;
  const LivenessTiming timing_;
  RunningClock clock_;
  Timer check_timer_;
  std::list<Worker> workers_;
  std::unordered_map<TunnelId, Route> routes_;
  TunnelId next_tunnel_id_ = 0;
  SiteClient client_;
};

}  // namespace metacomm
