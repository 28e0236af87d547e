#pragma once

#include <condition_variable>

#include "base/system/event_loop.h"
#include "ensemble/protocol/messages.h"
#include "store/store_client.h"

namespace metacomm {

// A write waits this long for room. The deletion of released blobs takes about a second to reach a store.
constexpr Duration kFullStoreTimeout = 5s;

// A rank's access to the stores. The Handle methods and client() are for the loop. ReadRange and WriteBlob
// block another thread, which must not hold the loop's mutex.
class StoreConnection : public BlobReader {
 public:
  using SendFunction = std::function<void(uint16_t gateway_index, const Message& message)>;

  // The rank reads and writes `directory` itself, if that is its site's store.
  StoreConnection(EventLoop& loop, const ProcessContext& context, std::optional<std::string> directory,
                  const SendFunction& send);

  StoreClient& client() { return client_; }
  // Returns false for a message that is not about the store.
  bool HandleMessage(uint16_t gateway_index, const Message& message);

  void ReadRange(const BlobReference& reference, uint64_t offset, uint64_t size,
                 const std::function<void(ByteView)>& consume) override;
  // Keeps up to 64 MiB in memory, until the next call or execution. Further small blobs of other
  // sites are copied to the gateway's store. Not for concurrent use with ReadRange.
  void PrefetchBlobs(std::span<const BlobReference> references) override;
  // Returns when the blob is durable. Throws kDiskFull if the store has no room for a few seconds, or
  // kSystem.
  BlobReference WriteBlob(const BlobId& id, const std::string& field_name, const SharedBytes& contents);
  // The same as a BlobWriter, for the execution that was set last.
  BlobReference WriteFieldBlob(BlobId id, const std::string& field_name, const SharedBytes& contents) {
    std::tie(id.unit_id, id.generation) = execution_;
    return WriteBlob(id, field_name, contents);
  }
  void SetExecution(uint64_t unit_id, uint64_t generation) {
    execution_ = {unit_id, generation};
    prefetched_blobs_.clear();
  }
  // Reads throw from now on, and nothing is sent. Call it without the loop's mutex.
  void CancelReads();

 private:
  struct PendingChunk {
    std::optional<ChunkReply::Status> status;
    BlobChunk chunk;
  };

  std::shared_ptr<PendingChunk> RequestChunk(const BlobReference& reference, uint64_t index);
  SharedBytes WaitForChunk(const BlobReference& reference, const PendingChunk& pending);
  // Returns nullopt if no gateway has answered.
  std::optional<WriteReply> RequestWrite(const BlobId& id, const std::string& field_name,
                                         const SharedBytes& contents, bool may_write_directly);

  EventLoop& loop_;
  const ProcessContext& context_;
  std::optional<BlobDirectory> directory_;
  StoreClient client_;
  std::condition_variable answered_;
  bool is_cancelled_ = false;
  std::pair<uint64_t, uint64_t> execution_;
  std::map<BlobId, std::vector<SharedBytes>> prefetched_blobs_;  // Their chunks.
};

}  // namespace metacomm
