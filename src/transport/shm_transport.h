#pragma once

#include "transport/transport.h"

namespace metacomm {

// Shared-memory rings between the ranks of one host. Other pairs keep their TCP socket.
std::unique_ptr<Transport> CreateShmTransport(EventLoop& loop);

}  // namespace metacomm
