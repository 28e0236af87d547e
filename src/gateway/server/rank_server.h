#pragma once

#include "transport/connection.h"
#include "wire/run_state.h"

namespace metacomm {

class Router;

// Unique per connection, and nonzero.
using ClientId = uint64_t;

// A gateway's side of its site: serves the ranks and agents, judges the ranks' liveness together with the
// site's other gateways, and relays MPI packets and membership through the Router.
class RankServer {
 public:
  // Any callback may be empty. They are called from the loop only, for masters and workers.
  struct Callbacks {
    // An earlier connection of the same process is reported as disconnected first.
    std::function<void(ClientId, const ClientIdentity&)> on_connected;
    // A FrameType::kEnsemble frame. A kProtocol exception closes the connection.
    std::function<void(ClientId, SharedBytes)> on_frame;
    // Once per on_connected. It says nothing about the process's liveness.
    std::function<void(ClientId)> on_disconnected;
    // On every gateway of the site, once per incarnation of any rank, after on_disconnected. Without a
    // notice, the process was silent towards all of the site's gateways; if it was only paused, it may
    // connect, and be reported dead, again. A newer incarnation may already be connected.
    std::function<void(Rank, Incarnation, const std::optional<ExitNotice>&)> on_rank_died;
    // For agents, whose FrameType::kEnsemble frames go to on_frame too.
    std::function<void(ClientId)> on_agent_connected, on_agent_disconnected;
    // For the SiteSurvey of an agent.
    std::function<std::optional<SiteWork>()> get_site_work;
  };

  // Installs the router's handlers for rank packets and Service::kMembership. `takeover_count` is that of the
  // latest master.
  RankServer(EventScheduler& scheduler, const ProcessContext& context, Router& router,
             uint64_t takeover_count = 0);
  ~RankServer();

  void SetCallbacks(Callbacks callbacks);
  // Takes a connection that the Listener on the gateway's site_address has accepted from a rank or agent.
  void AddConnection(std::unique_ptr<Connection> connection);

  // Passes the state of an ensemble on to the agents.
  void SetRunState(const RunState& state);
  // Whether this is an MPI job, and it is aborted or every rank has finalized or died.
  bool HasMpiJobEnded() const;

  // As Connection::Send. Has no effect on a client that is gone.
  void Send(ClientId client, FrameType type, ByteView header, SharedBytes payload = {});

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace metacomm
