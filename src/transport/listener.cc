#include "transport/listener.h"

#include <sys/epoll.h>
#include <sys/resource.h>

#include <algorithm>
#include <cstring>
#include <ranges>

#include "transport/handshake_eviction.h"

namespace metacomm {
namespace {

constexpr int kMaxAcceptsPerEvent = 64;
// Only the oldest handshakes are compared, which bounds the time for each connection of a flood.
constexpr int kMaxEvictionCandidateCount = 512;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr Duration kMinLogInterval = 1s;

// Unauthenticated peers may hold a quarter of the process's descriptors, and about 12 MiB.
size_t GetMaxPendingCount() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::clamp<rlim_t>(limit.rlim_cur / 4, 1, 4096);
}

}  // namespace

Listener::Listener(EventLoop& loop, const SocketAddress& address, Credentials credentials,
                   AcceptHandler on_accepted)
    : loop_(loop),
      credentials_(std::move(credentials)),
      on_accepted_(std::move(on_accepted)),
      socket_(ListenOn(address)),
      max_pending_count_(GetMaxPendingCount()) {
  loop_.Watch(socket_.get(), EPOLLIN, [this](uint32_t) { AcceptConnections(); });
}

void Listener::AcceptConnections() {
  for (int count = 0; count < kMaxAcceptsPerEvent; ++count) {
    FileDescriptor socket = AcceptSocket(socket_.get());
    if (!socket) {
      if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) SuspendAccepting();
      return;
    }
    if (pending_.size() >= max_pending_count_) EvictConnection();
    const uint64_t id = next_id_++;
    Connection::Handlers handlers;
    handlers.on_connected = [this, id] {
      std::unique_ptr<Connection> connection = std::move(pending_.extract(id).mapped().connection);
      connection->SetHandlers({});
      on_accepted_(std::move(connection));
    };
    handlers.on_closed = [this, id](const Error& error) {
      if (error.code() == ErrorCode::kProtocol) LogRateLimited(std::string("refused ") + error.what());
      pending_.erase(id);
    };
    std::string remote_host = GetRemoteAddress(socket.get()).host;
    pending_[id] = {std::move(remote_host),
                    Authenticate(loop_, std::move(socket), credentials_, std::move(handlers))};
  }
}

void Listener::EvictConnection() {
  HandshakeEviction eviction;
  for (const auto& [id, pending] : pending_ | std::views::take(kMaxEvictionCandidateCount))
    eviction.AddHandshake(id, pending.remote_host, pending.connection->HasPeerNamedJob());
  pending_.erase(eviction.GetEvictedId());
}

void Listener::SuspendAccepting() {
  LogRateLimited(std::string("cannot accept a connection: ") + std::strerror(errno) +
                 (errno == EMFILE ? "; raise the limit on file descriptors (ulimit -Hn)" : ""));
  loop_.SetEvents(socket_.get(), 0);
  retry_timer_.Start(kAcceptRetryDelay, [this] { loop_.SetEvents(socket_.get(), EPOLLIN); });
}

void Listener::LogRateLimited(const std::string& message) {
  const TimePoint now = GetMonotonicTime();
  if (now < next_log_time_) return;
  next_log_time_ = now + kMinLogInterval;
  LogMessage(message);
}

}  // namespace metacomm
