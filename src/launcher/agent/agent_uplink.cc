#include "launcher/agent/agent_uplink.h"

#include <fmt/format.h>

#include "base/system/background_thread.h"
#include "launcher/config/host.h"
#include "transport/socket.h"

namespace metacomm {
namespace {

// A worker does not know its agent's id, and expects 0.
Credentials MakeLocalAgentCredentials(const ProcessContext& context) {
  Credentials credentials = MakeCredentials(context, ClientRole::kAgent);
  credentials.identity.rank = 0;
  return credentials;
}

}  // namespace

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
      store_(loop_, context, [this]() -> SiteClient& { return proxy_.client(); }),
      proxy_(loop_, SiteClient::MakeSocketDialer(loop_, context), context, MakeCallbacks(callbacks)),
      listener_(loop_, {socket_name_}, MakeLocalAgentCredentials(context),
                std::bind_front(&AgentUplink::AddWorker, this)),
      thread_(StartBackgroundThread([this] { loop_.Run(); })) {}

AgentUplink::~AgentUplink() {
  *is_active_ = false;
  loop_.Stop();
  thread_.join();
}

SiteClient::Callbacks AgentUplink::MakeCallbacks(const SiteClient::Callbacks& owner_callbacks) {
  return {.on_connected =
              [this, notify_owner = BindToOwner(owner_callbacks.on_connected)](size_t index) {
                store_.HandleConnected(index);
                if (notify_owner) notify_owner(index);
              },
          .on_disconnected =
              [this, notify_owner = BindToOwner(owner_callbacks.on_disconnected)](size_t index) {
                store_.HandleDisconnected(index);
                if (notify_owner) notify_owner(index);
              },
          .on_frame =
              [this, notify_owner = BindToOwner(owner_callbacks.on_frame)](size_t index, FrameType type,
                                                                           const SharedBytes& frame) {
                if (type == FrameType::kEnsemble) return store_.HandleFrame(index, frame);
                if (notify_owner) notify_owner(index, type, frame);
              },
          .on_fatal_error = BindToOwner(owner_callbacks.on_fatal_error)};
}

void AgentUplink::AddWorker(std::unique_ptr<Connection> connection) {
  if (connection->GetPeer().role == ClientRole::kChunkClient) return store_.AddWorker(std::move(connection));
  proxy_.AddWorker(std::move(connection));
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
