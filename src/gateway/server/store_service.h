#pragma once

#include "base/event_scheduler.h"
#include "base/system/task_thread.h"
#include "ensemble/site/gateway_environment.h"
#include "store/server/store_server.h"

namespace metacomm {

// Runs a gateway's StoreServer, with a thread of its own for the disk, so that blobs do not delay the spool.
class StoreService : private StoreEnvironment {
 public:
  StoreService(EventScheduler& scheduler, const ProcessContext& context, GatewayEnvironment& gateway);
  // The tasks use the server.
  ~StoreService() override {
    sync_threads_.clear();
    disk_thread_.reset();
  }

  StoreServer& server() { return server_; }
  // Returns false for a message that is not about the store.
  bool HandleMessage(const Peer& peer, const Message& message);

  // Chunks and the gateway's other bulk messages to another site take turns at the link's room, so that
  // neither waits for the other's backlog. `flush_others` sends those, and each is passed to
  // RecordBulkMessage.
  void ShareLinks(const std::function<void()>& flush_others);
  void RecordBulkMessage(GatewayId gateway) { chunk_queues_[gateway].is_first = true; }

 private:
  struct ChunkQueue {
    std::deque<StorePacket> packets;  // ChunkRouter bounds their size.
    bool is_first = false;            // Another message has had the latest room.
  };

  void SendChunks(GatewayId gateway, ChunkQueue& queue);
  TimePoint GetTime() const override { return scheduler_.GetTime(); }
  void SendStoreMessage(const StorePeer& peer, const StoreMessage& message) override;
  bool IsReachable(GatewayId gateway) override { return gateway_.IsReachable(gateway); }
  void RunDiskTask(DiskTask task) override;
  void RunSyncTask(DiskTask task) override;
  void ClaimDirectory(const std::string& path) override;
  uint64_t MeasureFreeSpace(const std::string& path) override;

  EventScheduler& scheduler_;
  GatewayEnvironment& gateway_;
  const SiteIndex site_;
  std::map<GatewayId, ChunkQueue> chunk_queues_;
  std::unique_ptr<TaskThread> disk_thread_ = std::make_unique<TaskThread>();
  std::deque<TaskThread> sync_threads_;
  std::vector<TaskThread*> idle_sync_threads_;
  StoreServer server_;
};

}  // namespace metacomm
