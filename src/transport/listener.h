#pragma once

#include "transport/connection.h"
#include "transport/socket.h"
#include "transport/timer.h"

namespace metacomm {

// Accepts and authenticates connections. Refusals are logged, at a limited rate.
class Listener {
 public:
  // Receives an authenticated connection, and calls SetHandlers on it or destroys it before returning.
  using AcceptHandler = std::function<void(std::unique_ptr<Connection>)>;

  // Port 0 selects a free port. Throws kSystem, naming the address, if it cannot be bound.
  Listener(EventLoop& loop, const SocketAddress& address, Credentials credentials, AcceptHandler on_accepted);
  ~Listener() { loop_.Unwatch(socket_.get()); }

  uint16_t GetPort() const { return GetLocalAddress(socket_.get()).port; }

 private:
  struct PendingConnection {
    std::string remote_host;
    std::unique_ptr<Connection> connection;
  };

  void AcceptConnections();
  void EvictConnection();
  void SuspendAccepting();
  void LogRateLimited(const std::string& message);

  EventLoop& loop_;
  const Credentials credentials_;
  const AcceptHandler on_accepted_;
  const FileDescriptor socket_;
  const size_t max_pending_count_;
  std::map<uint64_t, PendingConnection> pending_;
  uint64_t next_id_ = 0;
  Timer retry_timer_{loop_};
  TimePoint next_log_time_ = TimePoint::min();
};

}  // namespace metacomm
