// What a gateway's handling of inputs needs from its process.
#pragma once

#include <functional>

#include "base/files/file_system.h"
#include "ensemble/protocol/messages.h"
#include "wire/packet.h"

namespace metacomm {

// A connection from a rank of this site, or another gateway.
using Peer = std::variant<uint64_t, GatewayId>;

class InputEnvironment {
 public:
  // Runs in the background, and returns what must then run on the protocol's thread. It must not throw.
  using StorageTask = std::function<std::function<void()>(FileSystem& file_system)>;

  virtual ~InputEnvironment() = default;

  virtual void Send(const Peer& peer, TrafficClass traffic_class, const Message& message) = 0;
  // Tasks run in the order of the calls.
  virtual void RunStorageTask(StorageTask task) = 0;
};

}  // namespace metacomm
