// A tunnel carries the frames between one worker and one gateway over the connections of both to the worker's
// agent (docs/internals/wire-format.md). The agent opens it, and forwards its frames unchanged.
#pragma once

#include <unordered_map>

#include "transport/connection.h"

namespace metacomm {

using TunnelId = uint32_t;  // Unique for an agent.

// The content of a FrameType::kTunnel frame.
struct TunnelFrame {
  TunnelId tunnel_id = 0;
  FrameType type = FrameType::kTunnelClose;
  SharedBytes content;
};

// The arguments of a Connection::Send that waits while a tunnel moves to a direct connection.
struct OutgoingFrame {
  FrameType type;
  Bytes header;
  SharedBytes payload;
};

// Throws kProtocol. The content shares `frame`.
TunnelFrame ParseTunnelFrame(const SharedBytes& frame);
// As Connection::Send.
void SendTunnelFrame(Connection& carrier, TunnelId tunnel_id, FrameType type, ByteView header = {},
                     SharedBytes payload = {});

// The tunnels that end at one connection to an agent, each as a Connection. Destroying this object closes
// them and calls no handler. It must not outlive `carrier`.
class TunnelEndpoint {
 public:
  struct Callbacks {
    // Receives an open tunnel, and calls SetHandlers on it or destroys it before returning.
    std::function<void(std::unique_ptr<Connection>)> on_opened;
    // The agent has not heard this worker for LivenessTiming::rank_timeout. Its tunnel is closed afterwards.
    std::function<void(const ClientIdentity&)> on_peer_silent;
  };

  TunnelEndpoint(Connection& carrier, Callbacks callbacks);
  TunnelEndpoint(const TunnelEndpoint&) = delete;
  ~TunnelEndpoint();

  // Takes a FrameType::kTunnel frame of the carrier, and throws kProtocol if that is malformed. The tunnels'
  // handlers must not destroy this object.
  void HandleFrame(const SharedBytes& frame);
  // Calls on_closed of every tunnel.
  void CloseTunnels();
  void ForEachPeer(const std::function<void(const ClientIdentity&)>& function) const;
  bool empty() const { return tunnels_.empty(); }

 private:
  class Tunnel;

  // Calls on_closed, unless the tunnel has been destroyed.
  void CloseTunnel(TunnelId tunnel_id, const Error& error);

  Connection& carrier_;
  const Callbacks callbacks_;
  std::unordered_map<TunnelId, Tunnel*> tunnels_;
};

}  // namespace metacomm
