#include "launcher/config/port_reservation.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>

#include "base/error.h"

namespace metacomm {
namespace {

// Returns an invalid descriptor if the port is in use.
FileDescriptor BindLoopbackPort(uint16_t port, bool reuses_address = true) {
  FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int enabled = reuses_address ? 1 : 0;
  setsockopt(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  if (bind(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) return {};
  return descriptor;
}

}  // namespace

uint16_t PortReservation::ReserveFreePort() {
  FileDescriptor descriptor = BindLoopbackPort(0);
  sockaddr_in address{};
  socklen_t size = sizeof address;
  if (!descriptor || getsockname(descriptor.get(), reinterpret_cast<sockaddr*>(&address), &size) != 0) {
    ThrowSystemError("cannot reserve a port on the loopback interface");
  }
  sockets_.push_back(std::move(descriptor));
  return ports_.emplace_back(ntohs(address.sin_port));
}

uint16_t PortReservation::ReserveFreePortPair(uint16_t offset) {
  while (true) {
    const uint16_t port = ReserveFreePort();
    // Without SO_REUSEADDR, the probe also fails for a port that another reservation holds.
    if (port > UINT16_MAX - offset || !BindLoopbackPort(port + offset, /*reuses_address=*/false)) continue;
    ReservePort(port + offset);
    return port;
  }
}

bool PortReservation::TryReservePort(uint16_t port) {
  if (std::ranges::count(ports_, port) != 0) return true;
  // Sockets with SO_REUSEADDR do not exclude each other, so an abstract socket name is the lock.
  FileDescriptor lock(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{AF_UNIX, {}};
  std::ranges::copy("metacomm-port-" + std::to_string(port), &address.sun_path[1]);
  if (bind(lock.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      !BindLoopbackPort(port))
    return false;
  sockets_.push_back(std::move(lock));
  ReservePort(port);
  return true;
}

void PortReservation::ReservePort(uint16_t port) {
  sockets_.push_back(BindLoopbackPort(port));
  ports_.push_back(port);
}

}  // namespace metacomm
