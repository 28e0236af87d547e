#include "gateway/server/store_service.h"

#include "base/files/private_directory.h"
#include "ensemble/input/checked_record.h"

namespace metacomm {

StoreService::StoreService(EventScheduler& scheduler, const ProcessContext& context,
                           GatewayEnvironment& gateway)
    : scheduler_(scheduler),
      gateway_(gateway),
      site_(context.site),
      server_(context, GetStoreDirectory(context), *this) {}

bool StoreService::HandleMessage(const Peer& peer, const Message& message) {
  const auto* packet = std::get_if<StorePacket>(&message);
  if (packet != nullptr) server_.HandleMessage(peer, DecodeStoreMessage(*packet));
  return packet != nullptr;
}

void StoreService::SendStoreMessage(const StorePeer& peer, const StoreMessage& message) {
  StorePacket packet = EncodeStoreMessage(message);
  const auto* gateway = std::get_if<GatewayId>(&peer);
  if (packet.tail.empty() || gateway == nullptr || gateway->site == site_)
    return gateway_.Send(peer, packet.tail.empty() ? TrafficClass::kControl : TrafficClass::kBulk, packet);
  ChunkQueue& queue = chunk_queues_[*gateway];
  queue.packets.push_back(std::move(packet));
  if (queue.packets.size() == 1) SendChunks(*gateway, queue);
}

void StoreService::SendChunks(GatewayId gateway, ChunkQueue& queue) {
  while (!queue.packets.empty() && gateway_.CanSendBulk(gateway)) {
    gateway_.Send(gateway, TrafficClass::kBulk, std::move(queue.packets.front()));
    queue.packets.pop_front();
    queue.is_first = false;
  }
}

void StoreService::ShareLinks(const std::function<void()>& flush_others) {
  for (auto& [gateway, queue] : chunk_queues_) {
    if (queue.is_first) SendChunks(gateway, queue);
  }
  flush_others();
  for (auto& [gateway, queue] : chunk_queues_) SendChunks(gateway, queue);
}

void StoreService::RunDiskTask(DiskTask task) {
  disk_thread_->Submit([this, task = std::move(task)] { scheduler_.Post(task(GetPosixFileSystem())); });
}

void StoreService::RunSyncTask(DiskTask task) {
  if (idle_sync_threads_.empty()) idle_sync_threads_.push_back(&sync_threads_.emplace_back());
  TaskThread* const thread = idle_sync_threads_.back();
  idle_sync_threads_.pop_back();
  thread->Submit([this, thread, task = std::move(task)] {
    scheduler_.Post([this, thread, complete = task(GetPosixFileSystem())] {
      idle_sync_threads_.push_back(thread);
      complete();
    });
  });
}

void StoreService::ClaimDirectory(const std::string& path) { ClaimPrivateDirectory(path, "store_directory"); }

uint64_t StoreService::MeasureFreeSpace(const std::string& path) { return GetAvailableSize(path); }

}  // namespace metacomm
