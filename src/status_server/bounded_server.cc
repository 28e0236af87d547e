#include "status_server/bounded_server.h"

#include <sys/epoll.h>

#include "base/error.h"
#include "launcher/process/child_process.h"

namespace metacomm {
namespace {

constexpr size_t kThreadCount = 16;
// Browsers also send the cookies of every other server on localhost.
constexpr size_t kMaxHeaderSize = 64 << 10;
// Together, these stay below the usual limit of 1,024 descriptors.
constexpr size_t kMaxIncompleteCount = 256, kMaxQueuedCount = 256;
constexpr timeval kSendTimeout{.tv_sec = 5};

// Reads from `header`, and writes to `socket`.
class RequestStream final : public httplib::Stream {
 public:
  RequestStream(int socket, std::string_view header) : socket_(socket), header_(header) {}

  bool is_readable() const override { return !header_.empty(); }
  bool is_writable() const override { return true; }
  ssize_t read(char* data, size_t size) override {
    const size_t copied_size = header_.copy(data, size);
    header_.remove_prefix(copied_size);
    return static_cast<ssize_t>(copied_size);
  }
  ssize_t write(const char* data, size_t size) override { return send(socket_, data, size, MSG_NOSIGNAL); }
  void get_remote_ip_and_port(std::string&, int&) const override {}
  void get_local_ip_and_port(std::string&, int&) const override {}
  socket_t socket() const override { return socket_; }

 private:
  int socket_;
  std::string_view header_;
};

}  // namespace

void BoundedServer::ServeRequests() {
  // The library's backlog is 5 connections.
  if (::listen(svr_sock_, SOMAXCONN) != 0) ThrowSystemError("cannot accept connections");
  SetNonBlocking(svr_sock_, true);
  httplib::ThreadPool threads(kThreadCount);
  loop_.Watch(svr_sock_, EPOLLIN, [&](uint32_t) { AcceptConnection(threads); });
  loop_.Run();
}

void BoundedServer::AcceptConnection(httplib::TaskQueue& threads) {
  FileDescriptor socket(accept4(svr_sock_, nullptr, nullptr, SOCK_CLOEXEC));
  if (!socket) return;
  if (incomplete_connections_.size() == kMaxIncompleteCount)
    TakeConnection(incomplete_connections_.begin()->first);
  setsockopt(socket.get(), SOL_SOCKET, SO_SNDTIMEO, &kSendTimeout, sizeof kSendTimeout);
  const uint64_t connection_id = next_connection_id_++;
  loop_.Watch(socket.get(), EPOLLIN,
              [this, connection_id, &threads](uint32_t) { ReadHeader(connection_id, threads); });
  incomplete_connections_[connection_id].socket = std::move(socket);
}

void BoundedServer::ReadHeader(uint64_t connection_id, httplib::TaskQueue& threads) {
  auto& [socket, header] = incomplete_connections_.at(connection_id);
  char buffer[kMaxHeaderSize];
  const ssize_t size = recv(socket.get(), buffer, sizeof buffer - header.size(), MSG_DONTWAIT);
  if (size < 0 && errno == EAGAIN) return;
  if (size > 0) header.append(buffer, size);
  const bool is_complete = header.find("\r\n\r\n") != std::string::npos;
  if (!is_complete && size > 0 && header.size() < kMaxHeaderSize) return;
  const auto connection = std::make_shared<Connection>(TakeConnection(connection_id));
  if (!is_complete || queued_request_count_ == kMaxQueuedCount) return;
  ++queued_request_count_;
  threads.enqueue([this, connection] {
    AnswerRequest(*connection);
    --queued_request_count_;
  });
}

BoundedServer::Connection BoundedServer::TakeConnection(uint64_t connection_id) {
  Connection connection = std::move(incomplete_connections_.extract(connection_id).mapped());
  loop_.Unwatch(connection.socket.get());
  return connection;
}

void BoundedServer::AnswerRequest(const Connection& connection) {
  RequestStream stream(connection.socket.get(), connection.header);
  bool is_closed = false;
  process_request(stream, /*close_connection=*/true, is_closed, nullptr);
}

}  // namespace metacomm
