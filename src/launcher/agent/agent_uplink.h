#pragma once

#include <thread>

#include "launcher/agent/host_store.h"
#include "transport/host_proxy.h"
#include "transport/listener.h"

namespace metacomm {

// An agent's HostProxy and HostStore, on a thread of its own, so that starting processes and writing logs
// delay neither the workers' traffic nor the host's heartbeats. The methods are those of SiteClient, and send
// at once.
class AgentUplink {
 public:
  // `callbacks` are called from `owner_loop`. Throws kSystem if the socket cannot be created.
  AgentUplink(EventLoop& owner_loop, const ProcessContext& context, const SiteClient::Callbacks& callbacks);
  ~AgentUplink();

  // The value of kAgentSocketVariable for the agent's workers.
  const std::string& socket_name() const { return socket_name_; }
  size_t GetGatewayCount() { return proxy_.client().GetGatewayCount(); }
  bool IsConnected(size_t gateway_index);
  void Send(size_t gateway_index, FrameType type, ByteView content);
  void ReportExit(const ExitNotice& notice);
  bool HasUnacknowledgedExits();

 private:
  // Returns a function that runs `callback` from the owner's loop, unless this object is destroyed first.
  template <typename... Arguments>
  std::function<void(Arguments...)> BindToOwner(const std::function<void(Arguments...)>& callback);

  SiteClient::Callbacks MakeCallbacks(const SiteClient::Callbacks& owner_callbacks);
  void AddWorker(std::unique_ptr<Connection> connection);

  EventLoop& owner_loop_;
  const std::shared_ptr<bool> is_active_ = std::make_shared<bool>(true);
  const std::string socket_name_;
  EventLoop loop_;
  HostStore store_;
  HostProxy proxy_;
  Listener listener_;
  std::thread thread_;
};

}  // namespace metacomm
