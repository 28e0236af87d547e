#pragma once

#include "gateway/holders/frame_stream.h"
#include "gateway/routing/router.h"
#include "transport/connection.h"
#include "transport/timer.h"
#include "wire/holder_relay.h"

namespace metacomm {

// Relays the connections between holders of the log at different sites. A holder dials this gateway with
// HolderDialer, and a gateway of the other site dials the target under that holder's identity.
class HolderRelayServer {
 public:
  // The arguments must outlive it.
  HolderRelayServer(EventLoop& loop, const ProcessContext& context, Router& router);

  // Takes a connection whose peer has the role kHolderRelayClient.
  void AddConnection(std::unique_ptr<Connection> connection);

 private:
  // The dialer's gateway, and a number that it has chosen.
  using RelayId = std::pair<GatewayId, uint64_t>;

  struct Relay {
    FrameChunker chunker;
    std::unique_ptr<Connection> connection;  // Null once the holder has closed it.
    std::optional<GatewayId> peer;           // The gateway at the other end, once it is chosen.
    FrameAssembler assembler;
    int unreachable_count = 0;  // Of the consecutive checks of `peer`.
    bool is_closed = false;     // By the other end. The connection stays until its frames are written.
  };
  struct RelayMessage;

  Connection::Handlers MakeHandlers(const RelayId& id);
  void OpenRelay(const RelayId& id, const HolderRelayEvent& request);
  void DialTarget(GatewayId peer, const RelayId& id, const HolderRelayEvent& request);
  void QueueFrame(const RelayId& id, FrameType type, SharedBytes frame);
  void SendChunks();
  void HandleMessage(GatewayId peer, const RelayMessage& message);
  void CloseRelay(const RelayId& id, const std::string& reason);
  void CheckRelays();
  bool IsDialerSide(const RelayId& id) const { return id.first == router_.GetOwnId(); }

  EventLoop& loop_;
  const ProcessContext& context_;
  Router& router_;
  std::map<RelayId, Relay> relays_;
  std::vector<RelayId> backlogged_relays_;  // In the order of their turns.
  uint64_t relay_count_ = 0;
  Timer send_timer_{loop_}, check_timer_{loop_};
};

}  // namespace metacomm
