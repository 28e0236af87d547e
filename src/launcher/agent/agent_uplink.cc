#include "launcher/agent/agent_uplink.h"

#include <fmt/format.h>

#include "base/system/background_thread.h"
#include "launcher/config/host.h"
#include "transport/socket.h"

namespace metacomm {

template <typename... Arguments>
std::function<void(Arguments...)> AgentUplink::BindToOwner(
    const std::function<void(Arguments...)>& callback) {
  if (!callback) return {};
  return [this, callback](const Arguments&... arguments) {
    owner_loop_.Post([is_active = is_active_, callback, arguments...] {
      try {
        if (*is_active) callback(arguments...);
      } catch (const Error& error) {
        if (error.code() != ErrorCode::kProtocol) throw;
        LogMessage(error.what());
      }
    });
  };
}

AgentUplink::AgentUplink(EventLoop& owner_loop, const ProcessContext& context,
                         const SiteClient::Callbacks& callbacks)
    : owner_loop_(owner_loop),
      socket_name_(fmt::format("{}metacomm-agent-{:016x}", kLocalSocketPrefix, GenerateRandomNumber())),
      proxy_(loop_, SiteClient::MakeSocketDialer(loop_, context), context,
             {BindToOwner(callbacks.on_connected), BindToOwner(callbacks.on_disconnected),
              BindToOwner(callbacks.on_frame), BindToOwner(callbacks.on_fatal_error)}),
      listener_(loop_, {socket_name_}, MakeCredentials(context, ClientRole::kAgent),
                std::bind_front(&HostProxy::AddWorker, &proxy_)),
      thread_(StartBackgroundThread([this] { loop_.Run(); })) {}

AgentUplink::~AgentUplink() {
  *is_active_ = false;
  loop_.Stop();
  thread_.join();
}

bool AgentUplink::IsConnected(size_t gateway_index) {
  const std::lock_guard lock(loop_.mutex());
  return proxy_.client().IsConnected(gateway_index);
}

void AgentUplink::Send(size_t gateway_index, FrameType type, ByteView content) {
  const std::lock_guard lock(loop_.mutex());
  loop_.RunInline([&] { proxy_.client().Send(gateway_index, type, content); });
}

void AgentUplink::ReportExit(const ExitNotice& notice) {
  const std::lock_guard lock(loop_.mutex());
  loop_.RunInline([&] { proxy_.client().ReportExit(notice); });
}

bool AgentUplink::HasUnacknowledgedExits() {
  const std::lock_guard lock(loop_.mutex());
  return proxy_.client().HasUnacknowledgedExits();
}

}  // namespace metacomm
