#include "transport/transport.h"

#include "base/error.h"

namespace metacomm {

std::unique_ptr<Transport> CreateTransport(const std::string& name, EventLoop&, const std::string&) {
  if (name == "tcp") return std::make_unique<Transport>();
  throw Error(ErrorCode::kInvalidArgument, "unknown transport '" + name + "'; expected tcp");
}

}  // namespace metacomm
