#pragma once

#include "transport/connection.h"

namespace metacomm {

// The host of the SocketAddress on which a worker's agent listens.
constexpr const char* kAgentSocketVariable = "METACOMM_AGENT_SOCKET";

// The connections of a rank or agent to every gateway of its site. It dials, redials and sends heartbeats
// for as long as the loop runs, so nothing may hold the loop's mutex for long. A gateway that is silent for
// min(1 s, reissue_timeout / 3) is disconnected; time during which this process was paused does not count.
// An idle agent waits longer, and for that time after its next Send.
//
// An ensemble worker's connections are tunnels that its agent opens (host_proxy.h). It dials the gateways
// itself if the agent is out of reach or silent, or if its traffic is heavy. In that last case no frame is
// lost, and no callback is called.
class SiteClient {
 public:
  // Any callback may be empty. They are called from the loop only, and must not destroy the client.
  struct Callbacks {
    // Each call starts a new connection, which the gateway also sees as a new one.
    std::function<void(size_t gateway_index)> on_connected;
    // Once per on_connected. Frames sent since then may have been lost.
    std::function<void(size_t gateway_index)> on_disconnected;
    // A kProtocol exception closes the connection.
    std::function<void(size_t gateway_index, FrameType, SharedBytes)> on_frame;
    // Every gateway has refused the handshake: wrong secret, other job or other protocol version.
    std::function<void(const Error&)> on_fatal_error;
  };

  // As Dial, for the gateway with the given index.
  using Dialer = std::function<std::unique_ptr<Connection>(size_t, const Credentials&, Connection::Handlers)>;
  // As Dial, for the agent.
  using AgentDialer = std::function<std::unique_ptr<Connection>(const Credentials&, Connection::Handlers)>;
  static Dialer MakeSocketDialer(EventLoop& loop, const ProcessContext& context);

  SiteClient(EventLoop& loop, const ProcessContext& context, ClientRole role, Callbacks callbacks);
  SiteClient(EventScheduler& scheduler, Dialer dialer, const ProcessContext& context, ClientRole role,
             Callbacks callbacks, const AgentDialer& agent_dialer = {});
  ~SiteClient();

  size_t GetGatewayCount() const;
  bool IsConnected(size_t gateway_index) const;
  // Returns null unless the gateway is connected.
  Connection* FindConnection(size_t gateway_index) const;
  // Whether every gateway has refused the latest handshake.
  bool IsRefused() const;
  // As Connection::Send. The frame is dropped if the gateway is not connected.
  void Send(size_t gateway_index, FrameType type, ByteView header, SharedBytes payload = {});
  void Flush();
  // The numeric address from which this process reaches a connected gateway.
  std::string GetLocalHost(size_t gateway_index) const;

  // For agents. The notice goes to every gateway that is connected, or that connects before or within ten
  // seconds after the first acknowledgement.
  void ReportExit(const ExitNotice& notice);
  // Whether some notice has not been acknowledged by any gateway.
  bool HasUnacknowledgedExits() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace metacomm
