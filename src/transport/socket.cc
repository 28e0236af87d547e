#include "transport/socket.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <nss.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/un.h>

#include <algorithm>
#include <cstring>

#include "base/system/background_thread.h"

namespace metacomm {
namespace {

const sockaddr* AsSockaddr(const ResolvedAddress& address) {
  return reinterpret_cast<const sockaddr*>(&address.storage);
}

#ifdef METACOMM_STATIC
// A static program must not load the host's name service modules. Those for /etc/hosts and DNS are built in,
// and getent asks the others, such as NIS.
int LookUpHost(const std::string& host, const std::string& port, const addrinfo& hints, addrinfo** list) {
  [[maybe_unused]] static const int configuration_status = __nss_configure_lookup("hosts", "files dns");
  const int status = getaddrinfo(host.c_str(), port.c_str(), &hints, list);
  const auto is_name_character = [](unsigned char byte) {
    return std::isalnum(byte) != 0 || std::strchr("-._", byte);
  };
  if (status == 0 || (hints.ai_flags & AI_NUMERICHOST) != 0 || !std::ranges::all_of(host, is_name_character))
    return status;
  FILE* output = popen(("getent ahosts -- " + host + " 2>/dev/null").c_str(), "re");
  if (output == nullptr) return status;
  char address[64];
  const bool has_address = std::fscanf(output, "%63s", address) == 1;
  pclose(output);
  return has_address ? getaddrinfo(address, port.c_str(), &hints, list) : status;
}
#else
int LookUpHost(const std::string& host, const std::string& port, const addrinfo& hints, addrinfo** list) {
  return getaddrinfo(host.c_str(), port.c_str(), &hints, list);
}
#endif

ResolvedAddress ResolveLocalAddress(std::string_view name) {
  ResolvedAddress address;
  auto& local_address = reinterpret_cast<sockaddr_un&>(address.storage);
  local_address.sun_family = AF_UNIX;
  const size_t name_size = name.copy(local_address.sun_path + 1, sizeof local_address.sun_path - 1);
  address.size = offsetof(sockaddr_un, sun_path) + 1 + name_size;
  return address;
}

std::vector<ResolvedAddress> ResolveAddress(const SocketAddress& address, int flags, std::string& error) {
  if (address.host.starts_with(kLocalSocketPrefix)) return {ResolveLocalAddress(address.host.substr(1))};
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const int status = LookUpHost(address.host, std::to_string(address.port), hints, &list);
  if (status != 0) {
    error = "cannot resolve host '" + address.host + "': " + gai_strerror(status);
    return {};
  }
  std::vector<ResolvedAddress> addresses;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back({.size = entry->ai_addrlen});
    std::memcpy(&addresses.back().storage, entry->ai_addr, entry->ai_addrlen);
  }
  freeaddrinfo(list);
  // A listener binds one address of its name, so both ends prefer the same family.
  std::ranges::stable_partition(addresses,
                                [](const auto& entry) { return entry.storage.ss_family == AF_INET; });
  return addresses;
}

SocketAddress QueryAddress(int socket, int (*query)(int, sockaddr*, socklen_t*)) {
  ResolvedAddress address;
  char host[NI_MAXHOST];
  char port[NI_MAXSERV];
  if (query(socket, reinterpret_cast<sockaddr*>(&address.storage), &address.size) != 0 ||
      address.storage.ss_family == AF_UNIX ||
      getnameinfo(AsSockaddr(address), address.size, host, sizeof host, port, sizeof port,
                  NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return {};
  }
  return {host, static_cast<uint16_t>(std::stoi(port))};
}

void EnableOption(int socket, int level, int option) {
  const int value = 1;
  setsockopt(socket, level, option, &value, sizeof value);
}

FileDescriptor CreateSocket(const ResolvedAddress& address) {
  FileDescriptor result(socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!result) ThrowSystemError("cannot create a socket");
  EnableOption(result.get(), IPPROTO_TCP, TCP_NODELAY);
  // On a dialing socket, this keeps its ephemeral port from blocking a listener that restarts on that port.
  EnableOption(result.get(), SOL_SOCKET, SO_REUSEADDR);
  return result;
}

}  // namespace

std::string FormatAddress(const SocketAddress& address) {
  const bool is_ipv6 = address.host.find(':') != std::string::npos;
  return (is_ipv6 ? "[" + address.host + "]" : address.host) + ":" + std::to_string(address.port);
}

SocketAddress GetLocalAddress(int socket) { return QueryAddress(socket, getsockname); }
SocketAddress GetRemoteAddress(int socket) { return QueryAddress(socket, getpeername); }

ResolvedAddress ResolveFirstAddress(const SocketAddress& address) {
  std::string error;
  const std::vector<ResolvedAddress> addresses = ResolveAddress(address, 0, error);
  if (addresses.empty()) throw Error(ErrorCode::kSystem, error);
  return addresses.front();
}

// Shared with the lookup thread, which may outlive the resolver and its loop.
struct Resolver::Lookup {
  FileDescriptor done_event{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::mutex mutex;
  std::vector<ResolvedAddress> addresses;
  std::string error;
};

Resolver::Resolver(EventLoop& loop, const SocketAddress& address, Handler handler)
    : loop_(loop), lookup_(std::make_shared<Lookup>()) {
  if (!lookup_->done_event) ThrowSystemError("cannot create an event descriptor");
  lookup_->addresses = ResolveAddress(address, AI_NUMERICHOST, lookup_->error);
  if (lookup_->addresses.empty()) {
    StartBackgroundThread([lookup = lookup_, address] {
      const std::lock_guard lock(lookup->mutex);
      lookup->addresses = ResolveAddress(address, 0, lookup->error);
      eventfd_write(lookup->done_event.get(), 1);
    }).detach();
  } else {
    eventfd_write(lookup_->done_event.get(), 1);
  }
  loop.Watch(lookup_->done_event.get(), EPOLLIN,
             [&loop, lookup = lookup_, handler = std::move(handler)](uint32_t) {
               loop.Unwatch(lookup->done_event.get());
               const std::lock_guard lock(lookup->mutex);
               handler(std::move(lookup->addresses), lookup->error);
             });
}

Resolver::~Resolver() { loop_.Unwatch(lookup_->done_event.get()); }

FileDescriptor ListenOn(const SocketAddress& address) {
  std::string error;
  for (const ResolvedAddress& candidate : ResolveAddress(address, 0, error)) {
    FileDescriptor result = CreateSocket(candidate);
    if (bind(result.get(), AsSockaddr(candidate), candidate.size) == 0 &&
        listen(result.get(), INT32_MAX) == 0) {
      return result;
    }
    const int error_number = errno;
    error = std::strerror(error_number);
    if (error_number == EADDRINUSE && address.port != 0)
      error += "; if another job uses this host, give the site another first_port";
    if (error_number != EADDRNOTAVAIL) break;
  }
  throw Error(ErrorCode::kSystem, "cannot listen on " + FormatAddress(address) + ": " + error);
}

FileDescriptor AcceptSocket(int listening_socket) {
  // TCP_NODELAY is inherited from the listening socket.
  return FileDescriptor(accept4(listening_socket, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

FileDescriptor StartConnect(const ResolvedAddress& address) {
  FileDescriptor result = CreateSocket(address);
  if (connect(result.get(), AsSockaddr(address), address.size) != 0 && errno != EINPROGRESS) {
    ThrowSystemError("cannot connect");
  }
  return result;
}

int GetConnectError(int socket) {
  int error = 0;
  socklen_t size = sizeof error;
  if (getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size) != 0) return errno;
  if (error != 0) return error;
  // Dialing a local port on which nobody listens can connect a socket to itself.
  const SocketAddress local_address = GetLocalAddress(socket);
  const bool is_self_connected =
      local_address.port != 0 && local_address.GetFields() == GetRemoteAddress(socket).GetFields();
  return is_self_connected ? ECONNREFUSED : 0;
}

}  // namespace metacomm
