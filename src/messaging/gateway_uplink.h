#pragma once

#include <condition_variable>
#include <thread>

#include "transport/site_client.h"
#include "wire/membership.h"
#include "wire/packet.h"

namespace metacomm {

// An MPI rank's SiteClient, on a thread of its own so that nothing the rank does delays its heartbeats.
// Every method is thread-safe.
class GatewayUplink {
 public:
  // What has happened since the last TakeEvents.
  struct Events {
    std::vector<Packet> packets;
    Membership membership;  // Each fact is reported once, after a gateway has stated it.
    bool has_path_changed = false;
    std::optional<Error> fatal_error;
  };

  // Blocks until a gateway is connected, if the site has any, and throws kProtocol if all refuse. `on_events`
  // is called on the uplink's thread, with its lock held, when TakeEvents has something new.
  GatewayUplink(const ProcessContext& context, std::function<void()> on_events);
  ~GatewayUplink();

  Events TakeEvents();
  // Best effort, through one connected gateway.
  void SendPackets(std::span<const Packet> packets);
  // Tells every gateway, now and whenever it connects. Returns when one has confirmed, or after `timeout`.
  void Announce(const Membership& update, Duration timeout);
  // The numeric address from which this rank first reached a gateway.
  const std::string& GetLocalHost() const { return local_host_; }

 private:
  void HandleConnected(size_t gateway_index);
  void HandleFrame(FrameType type, const SharedBytes& frame);
  void SelectGateway();
  void NotifyEvents();

  const size_t preferred_index_;
  const std::function<void()> on_events_;
  EventLoop loop_;  // Its mutex guards the members below.
  std::unique_ptr<SiteClient> client_;
  std::condition_variable state_changed_;
  std::string local_host_;
  size_t gateway_index_ = 0;
  Membership known_;      // From any source, this rank included.
  Membership confirmed_;  // From gateways.
  Events events_;
  bool has_events_ = false;
  std::thread thread_;
};

}  // namespace metacomm
