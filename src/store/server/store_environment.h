// What a gateway's side of the store needs from its process, or from a simulator.
#pragma once

#include "store/store_messages.h"

namespace metacomm {

// A connection from a rank of this site, or another gateway.
using StorePeer = std::variant<uint64_t, GatewayId>;

class StoreEnvironment {
 public:
  // Runs in the background, and returns what must then run on the protocol's thread. It must not throw.
  using DiskTask = std::function<std::function<void()>(FileSystem& file_system)>;

  virtual ~StoreEnvironment() = default;

  virtual TimePoint GetTime() const = 0;
  // Reliable until the connection closes, or either gateway restarts.
  virtual void SendStoreMessage(const StorePeer& peer, const StoreMessage& message) = 0;
  virtual bool IsReachable(GatewayId gateway) = 0;
  // Tasks run in the order of the calls, and so do their results.
  virtual void RunDiskTask(DiskTask task) = 0;
  // For a task that waits for syncs. It starts at once, beside any other task.
  virtual void RunSyncTask(DiskTask task) = 0;
  // These are called from a DiskTask. ClaimDirectory is as ClaimPrivateDirectory, for a `store_directory`.
  virtual void ClaimDirectory(const std::string& /*path*/) {}
  virtual uint64_t MeasureFreeSpace(const std::string& path) = 0;
};

}  // namespace metacomm
