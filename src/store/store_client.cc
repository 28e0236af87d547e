#include "store/store_client.h"

#include <algorithm>
#include <utility>

namespace metacomm {
namespace {

// A gateway may have to keep this much for each worker.
constexpr uint64_t kMaxInlineBlobSize = 16 << 10;

}  // namespace

struct StoreClient::Fetch {
  BlobReference reference;
  std::function<void(std::optional<SharedBytes>)> handle_contents;  // Empty once it has been called.
  Bytes contents;
  uint64_t requested_count = 0, received_count = 0;
};

void StoreClient::HandleConnected(uint16_t gateway_index) {
  HandleDisconnected(gateway_index);
  connected_gateways_.insert(gateway_index);
  SelectGateway();
}

void StoreClient::HandleDisconnected(uint16_t gateway_index) {
  connected_gateways_.erase(gateway_index);
  if (direct_write_gateway_ == gateway_index) direct_write_gateway_.reset();
  SelectGateway();
  if (write_ && write_->gateway_index == gateway_index) EndWrite(std::nullopt);
}

void StoreClient::SelectGateway() {
  const auto gateway =
      connected_gateways_.empty() ? std::nullopt : std::optional(*connected_gateways_.begin());
  if (std::exchange(gateway_, gateway) == gateway || !gateway) return;
  for (const auto& [key, read] : reads_) send_(*gateway, read.request);
}

void StoreClient::HandleMessage(uint16_t gateway_index, const StoreMessage& message) {
  if (const auto* reply = std::get_if<WriteReply>(&message)) {
    if (write_ && write_->write_id == reply->write_id && write_->gateway_index == gateway_index)
      HandleWriteReply(*reply);
  } else if (const auto* answer = std::get_if<ChunkReply>(&message)) {
    const BlobChunk chunk{answer->checksum, answer->tail};
    if (answer->status == ChunkReply::kFound && !IsValidChunk(answer->id, answer->index, chunk))
      throw Error(ErrorCode::kProtocol, "a chunk has a wrong checksum after its transfer from the gateway");
    if (const auto read = reads_.extract({answer->id, answer->index})) {
      for (const ChunkHandler& handle_chunk : read.mapped().handlers) handle_chunk(answer->status, chunk);
    }
  }
}

void StoreClient::ReadChunk(const BlobReference& reference, uint64_t index, ChunkHandler handle_chunk) {
  const auto [read, is_new] = reads_.try_emplace({reference.id, index}, Read{{reference, index}});
  read->second.handlers.push_back(std::move(handle_chunk));
  if (is_new && gateway_) send_(*gateway_, read->second.request);
}

void StoreClient::FetchBlob(const BlobReference& reference,
                            std::function<void(std::optional<SharedBytes>)> handle_contents) {
  ContinueFetch(
      std::make_shared<Fetch>(Fetch{reference, std::move(handle_contents), Bytes(reference.id.size)}));
}

void StoreClient::ContinueFetch(const std::shared_ptr<Fetch>& fetch) {
  const BlobId& id = fetch->reference.id;
  if (fetch->received_count == id.CountChunks()) {
    const bool is_intact = ComputeBlobDigest(fetch->contents) == id.digest;
    return std::exchange(fetch->handle_contents, {})(
        is_intact ? std::optional<SharedBytes>(std::move(fetch->contents)) : std::nullopt);
  }
  while (fetch->requested_count < std::min(id.CountChunks(), fetch->received_count + kReadWindowChunkCount)) {
    const uint64_t index = fetch->requested_count++;
    ReadChunk(fetch->reference, index,
              [this, fetch, index](ChunkReply::Status status, const BlobChunk& chunk) {
                if (!fetch->handle_contents) return;
                if (status != ChunkReply::kFound)
                  return std::exchange(fetch->handle_contents, {})(std::nullopt);
                std::ranges::copy(chunk.contents.view(), fetch->contents.data() + index * kBlobChunkSize);
                ++fetch->received_count;
                ContinueFetch(fetch);
              });
  }
}

void StoreClient::StartWrite(const BlobId& id, const std::string& field_name, SharedBytes contents,
                             uint64_t token,
                             std::function<void(const std::optional<WriteReply>&)> handle_reply) {
  METACOMM_CHECK(!write_ && gateway_ && contents.size() == id.size);
  write_ = {++write_count_, id, std::move(contents), std::move(handle_reply), gateway_.value()};
  const BlobChunk chunk =
      token == 0 && id.size <= kMaxInlineBlobSize ? MakeBlobChunk(id, 0, write_->contents) : BlobChunk();
  send_(gateway_.value(), WriteRequest{write_count_, id, field_name, token, chunk.checksum, chunk.contents});
}

void StoreClient::HandleWriteReply(const WriteReply& reply) {
  Write& write = write_.value();
  if (reply.status == WriteReply::kWriteDirectly) direct_write_gateway_ = write.gateway_index;
  if (reply.status != WriteReply::kUpload) return EndWrite(reply);
  for (; write.sent_count < std::min(reply.chunk_limit, write.id.CountChunks()); ++write.sent_count) {
    const uint64_t index = write.sent_count;
    const BlobChunk chunk = MakeBlobChunk(
        write.id, index, write.contents.Slice(index * kBlobChunkSize, write.id.GetChunkSize(index)));
    send_(write.gateway_index, UploadChunk{chunk.checksum, chunk.contents});
  }
}

void StoreClient::EndWrite(const std::optional<WriteReply>& reply) {
  std::exchange(write_, std::nullopt).value().handle_reply(reply);
}

void StoreClient::EndDirectWrite(const BlobId& id, bool is_stored) {
  const std::optional<uint16_t> gateway = direct_write_gateway_ ? direct_write_gateway_ : gateway_;
  direct_write_gateway_.reset();
  if (gateway) send_(*gateway, DirectWriteEnd{id, is_stored});
}

}  // namespace metacomm
