#include "transport/transport.h"

#include "base/error.h"
#include "transport/ofi_transport.h"
#include "transport/shm_transport.h"

namespace metacomm {

std::unique_ptr<Transport> CreateTransport(const std::string& name, EventLoop& loop,
                                           const std::string& host) {
  if (name == "tcp") return std::make_unique<Transport>();
  if (name == "shm") return CreateShmTransport(loop);
  if (name == "ofi") return CreateOfiTransport(loop, host);
  throw Error(ErrorCode::kInvalidArgument, "unknown transport '" + name + "'; expected tcp, shm or ofi");
}

}  // namespace metacomm
