#pragma once

#include "base/system/task_thread.h"
#include "ensemble/checkpoint/server/checkpoint_server.h"
#include "ensemble/protocol/messages.h"
#include "store/hosts/chunk_relay.h"
#include "transport/listener.h"
#include "transport/site_client.h"

namespace metacomm {

// What an agent stores for the other hosts of its site: chunks of shared files, and checkpoints. It opens a
// port and starts threads only once it is used. Calls come from `loop`.
class HostStore {
 public:
  // context.data_directory is the agent's directory, or empty if the agent has no workers. The constructor
  // blocks, and does not call `get_gateways`. The loop must not run after the destructor.
  HostStore(EventLoop& loop, ProcessContext context, std::function<SiteClient&()> get_gateways);

  // Takes a connection of one of the agent's workers, with the role kChunkClient.
  void AddWorker(std::unique_ptr<Connection> connection) { relay_.AddClient(std::move(connection), false); }
  void HandleConnected(uint16_t gateway_index);
  void HandleDisconnected(uint16_t gateway_index);
  void HandleFrame(uint16_t gateway_index, const SharedBytes& frame);

 private:
  void Send(uint16_t gateway_index, const Message& message);
  void RunTask(std::function<std::function<void()>(FileSystem&)> task);
  std::optional<NeighborAddress> GetAddress(uint16_t gateway_index);
  void AddPeer(std::unique_ptr<Connection> connection);
  // Has no effect on a host whose disk a gateway uses, which it could not relieve.
  void OpenCheckpoints(uint16_t gateway_index);
  void ScheduleInventory();

  EventLoop& loop_;
  const ProcessContext context_;
  const std::string directory_;
  const std::function<SiteClient&()> get_gateways_;
  ChunkRelay relay_;
  std::optional<Listener> listener_;
  NeighborAddress address_;

  bool has_stored_checkpoints_ = false;  // At the agent's start.
  bool has_tried_checkpoints_ = false;
  std::shared_ptr<File> checkpoint_lock_;
  std::shared_ptr<CheckpointServer> checkpoints_;
  std::map<uint16_t, uint64_t> removal_counts_;  // For each connected gateway.
  Timer inventory_timer_{loop_};
  std::optional<TaskThread> disk_thread_;
};

}  // namespace metacomm
