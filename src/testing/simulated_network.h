// The sessions between simulated gateways, in place of LinkManager and TCP.
#pragma once

#include "gateway/link/link_layer.h"
#include "testing/simulated_process.h"

namespace metacomm::simulation {

// One direction between two sites, or the inside of one.
struct Link {
  Duration delay = 50us;
  double bytes_per_second = 1.25e9;
  uint64_t loss_period = 0;  // One frame in this many waits a round trip for TCP to repeat it; 0 for none.
  bool is_cut = false;       // Silently breaks the sessions that use it.
  Duration max_queue_delay = 500ms;  // Past it, the data lane has no room.
  Duration max_data_jitter{};        // Reorders the frames of the data lane.
  TimePoint stalled_until;  // Nothing arrives before it, as if a process on the path were not scheduled.
  TimePoint busy_until;
  uint64_t carried_size = 0;  // Of the frames' bodies.
  uint64_t frame_count = 0;
};

class SimulatedNetwork {
 public:
  // A new session takes `handshake_round_trip_count` round trips.
  SimulatedNetwork(EventQueue& events, int handshake_round_trip_count);
  ~SimulatedNetwork();

  Link& GetLink(SiteIndex source, SiteIndex destination) { return links_[{source, destination}]; }
  // Returns the link layer of a gateway, which replaces that of its predecessor. It lives as long as this
  // object.
  LinkLayer& AddGateway(Process& process);
  // Loses the frames in flight, and tells both ends after the link's delay.
  void ResetSession(GatewayId first, GatewayId second);
  void ResetSessionsOf(GatewayId gateway);

 private:
  struct Session;
  class Port;

  void RepairSessions();
  void OpenSession(Port& first, Port& second);

  EventQueue& events_;
  const int handshake_round_trip_count_;
  std::map<std::pair<SiteIndex, SiteIndex>, Link> links_;
  std::vector<std::unique_ptr<Port>> ports_;
  std::map<GatewayId, Port*> current_ports_;
  // The pairs of gateways that need a session, and when it will be ready; empty while no attempt can succeed.
  std::map<std::pair<GatewayId, GatewayId>, std::optional<TimePoint>> attempts_;
};

}  // namespace metacomm::simulation
