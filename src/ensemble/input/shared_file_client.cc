#include "ensemble/input/shared_file_client.h"

namespace metacomm {
namespace {

// One worker of each host fetches at a time, so a gateway queues this many chunks per host at most.
constexpr uint64_t kWindowChunkCount = 4;

}  // namespace

void SharedFileClient::HandleConnected(uint16_t gateway_index) {
  HandleDisconnected(gateway_index);
  connected_gateways_.insert(gateway_index);
  if (!gateway_ || chunks_.empty()) SelectGateway();
}

void SharedFileClient::HandleDisconnected(uint16_t gateway_index) {
  connected_gateways_.erase(gateway_index);
  if (gateway_ == gateway_index) SelectGateway();
}

void SharedFileClient::SelectGateway() {
  gateway_.reset();
  if (connected_gateways_.empty()) return;
  gateway_ = *std::next(connected_gateways_.begin(), rank_ % connected_gateways_.size());
  for (const auto& [id, contents] : chunks_) {
    if (!contents) send_(*gateway_, SharedChunkRequest{id});
  }
}

bool SharedFileClient::HandleMessage(const Message& message) {
  const auto* chunk = std::get_if<SharedChunk>(&message);
  if (chunk == nullptr) return false;
  if (const auto requested = chunks_.find(chunk->id); requested != chunks_.end()) {
    requested->second = chunk->tail;
    chunk_received_.notify_one();
  }
  return true;
}

void SharedFileClient::ReadFile(const std::string& digest, uint64_t size, uint64_t offset,
                                const std::function<void(ByteView)>& consume) {
  const uint64_t first_index = offset / kSharedChunkSize, end_index = CountSharedChunks(size);
  for (uint64_t index = first_index, next_index = first_index; index < end_index; ++index) {
    std::unique_lock lock(loop_.mutex());
    if (index == first_index) chunks_.clear();
    loop_.RunInline([&] {
      for (; next_index < std::min(end_index, index + kWindowChunkCount); ++next_index) {
        chunks_[{digest, next_index}];
        if (gateway_) send_(*gateway_, SharedChunkRequest{{digest, next_index}});
      }
    });
    const auto chunk = chunks_.find({digest, index});
    chunk_received_.wait(lock, [&] { return chunk->second.has_value(); });
    const SharedBytes contents = *chunks_.extract(chunk).mapped();
    lock.unlock();
    if (contents.size() != std::min(kSharedChunkSize, size - index * kSharedChunkSize))
      throw Error(ErrorCode::kSystem, "the master cannot read its copy of the shared input " + digest);
    consume(contents.view().subspan(index == first_index ? offset % kSharedChunkSize : 0));
  }
}

}  // namespace metacomm
