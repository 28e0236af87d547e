#pragma once

#include <set>

#include "store/store_messages.h"

namespace metacomm {

// The store's protocol in a worker or the master, without I/O. It uses the connected gateway with the lowest
// index, and repeats its requests when that changes. A callback may start another request.
class StoreClient {
 public:
  using SendFunction = std::function<void(uint16_t gateway_index, const StoreMessage& message)>;
  // A chunk with the status kFound is valid.
  using ChunkHandler = std::function<void(ChunkReply::Status status, const BlobChunk& chunk)>;

  explicit StoreClient(SendFunction send) : send_(std::move(send)) {}

  void HandleConnected(uint16_t gateway_index);
  void HandleDisconnected(uint16_t gateway_index);
  void HandleMessage(uint16_t gateway_index, const StoreMessage& message);
  std::optional<uint16_t> gateway() const { return gateway_; }

  void ReadChunk(const BlobReference& reference, uint64_t index, ChunkHandler handle_chunk);
  // Reads the chunks of a blob with a window, and checks its digest.
  void FetchBlob(const BlobReference& reference,
                 std::function<void(std::optional<SharedBytes>)> handle_contents);

  // One write at a time. The callback gets kStored, kFull or kFailed; or kWriteDirectly, upon which the
  // caller writes the original itself, and calls EndDirectWrite. It gets nullopt if the gateway is lost
  // first. `token` is that of gateway(), which must be set.
  void StartWrite(const BlobId& id, const std::string& field_name, SharedBytes contents, uint64_t token,
                  std::function<void(const std::optional<WriteReply>&)> handle_reply);
  void EndDirectWrite(const BlobId& id, bool is_stored);

 private:
  struct Read {
    ChunkRequest request;
    std::vector<ChunkHandler> handlers;
  };
  struct Write {
    uint64_t write_id = 0;
    BlobId id;
    SharedBytes contents;
    std::function<void(const std::optional<WriteReply>&)> handle_reply;
    uint16_t gateway_index = 0;
    uint64_t sent_count = 0;
  };
  struct Fetch;

  void SelectGateway();
  void ContinueFetch(const std::shared_ptr<Fetch>& fetch);
  void HandleWriteReply(const WriteReply& reply);
  void EndWrite(const std::optional<WriteReply>& reply);

  SendFunction send_;
  std::set<uint16_t> connected_gateways_;
  std::optional<uint16_t> gateway_;
  std::map<std::pair<BlobId, uint64_t>, Read> reads_;
  std::optional<Write> write_;
  uint64_t write_count_ = 0;
  std::optional<uint16_t> direct_write_gateway_;  // It has reserved the space.
};

// The chunks of one blob that a reader requests at a time. They fill 100 Mb/s at a round trip of 160 ms.
constexpr uint64_t kReadWindowChunkCount = 8;

}  // namespace metacomm
