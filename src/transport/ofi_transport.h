#pragma once

#include "transport/transport.h"

namespace metacomm {

// Streams over libfabric. A pair whose providers differ keeps its TCP socket. Throws as OpenOfiEndpoint.
std::unique_ptr<Transport> CreateOfiTransport(EventLoop& loop, const std::string& host);

}  // namespace metacomm
