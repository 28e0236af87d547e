#pragma once

#include "transport/connection.h"

namespace metacomm {

// Accepts and authenticates connections. Refusals are logged, at a limited rate.
class Listener {
 public:
  // Receives an authenticated connection, and calls SetHandlers on it or destroys it before returning.
  using AcceptHandler = std::function<void(std::unique_ptr<Connection>)>;

  // Port 0 selects a free port. Throws kSystem, naming the address, if it cannot be bound.
  Listener(EventLoop& loop, const SocketAddress& address, Credentials credentials, AcceptHandler on_accepted);
  ~Listener();

  uint16_t GetPort() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace metacomm
