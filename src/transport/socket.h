// Non-blocking stream sockets and name resolution.
#pragma once

#include <sys/socket.h>

#include "base/system/event_loop.h"
#include "wire/job_description.h"

namespace metacomm {

// A SocketAddress whose host starts with this names a Unix socket in the abstract namespace, and has no port.
constexpr char kLocalSocketPrefix = '@';

struct ResolvedAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;
};

std::string FormatAddress(const SocketAddress& address);  // "host:port"
// Numeric addresses; the host is empty if the socket has no IP address.
SocketAddress GetLocalAddress(int socket);
SocketAddress GetRemoteAddress(int socket);

// Blocks, and returns the address that ListenOn would try first. Throws kSystem.
ResolvedAddress ResolveFirstAddress(const SocketAddress& address);

// Resolves a name on a thread of its own, so that a slow name server does not stall the loop.
class Resolver {
 public:
  // Called once, from the loop, unless the resolver is destroyed first; it may destroy the resolver. If
  // `addresses` is empty, `error` says why.
  using Handler = std::function<void(std::vector<ResolvedAddress> addresses, const std::string& error)>;

  Resolver(EventLoop& loop, const SocketAddress& address, Handler handler);
  Resolver(const Resolver&) = delete;
  ~Resolver();

 private:
  struct Lookup;
  EventLoop& loop_;
  std::shared_ptr<Lookup> lookup_;
};

// The sockets below are non-blocking, close on exec and have TCP_NODELAY.
// Blocks to resolve `address`. Sets SO_REUSEADDR, and throws kSystem.
FileDescriptor ListenOn(const SocketAddress& address);
// Returns an empty descriptor, with errno set, if there is no connection to accept.
FileDescriptor AcceptSocket(int listening_socket);
// Throws kSystem. The socket becomes writable when GetConnectError has the outcome.
FileDescriptor StartConnect(const ResolvedAddress& address);
// Returns an errno value, or 0 if the socket is connected.
int GetConnectError(int socket);

}  // namespace metacomm
