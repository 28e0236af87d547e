#include "ensemble/stores/store_connection.h"

#include <gtest/gtest.h>

#include <future>

namespace metacomm {
namespace {

// The blobs are at another site.
class StoreConnectionTest : public testing::Test {
 protected:
  StoreConnectionTest() {
    context_.job.sites.resize(2);
    connection_.client().HandleConnected(0);
  }

  BlobReference AddBlob(size_t size) {
    const uint64_t unit_id = blobs_.size();
    Bytes contents(size);
    for (size_t index = 0; index < size; ++index)
      contents[index] = static_cast<uint8_t>(unit_id + index / 251);
    const SharedBytes& blob = blobs_.emplace_back(std::move(contents));
    return references_.emplace_back(BlobReference{{unit_id, 0, 0, ComputeBlobDigest(blob), size}, 1});
  }

  void AnswerRequests() {
    for (const ChunkRequest& request : std::exchange(requests_, {})) {
      const BlobId& id = request.reference.id;
      ChunkReply reply{id, request.index};
      if (const SharedBytes& blob = blobs_.at(id.unit_id); !blob.empty()) {
        const BlobChunk chunk = MakeBlobChunk(
            id, request.index, blob.Slice(request.index * kBlobChunkSize, id.GetChunkSize(request.index)));
        reply = {id, request.index, request.scope, ChunkReply::kFound, chunk.checksum, chunk.contents};
      }
      connection_.client().HandleMessage(0, reply);
    }
  }

  // Returns false if `read` blocks with fewer than `batch_size` open requests.
  bool RunReader(size_t batch_size, const std::function<void()>& read) {
    std::future<void> reader = std::async(std::launch::async, read);
    const TimePoint deadline = GetMonotonicTime() + 60s;
    while (reader.wait_for(100us) != std::future_status::ready) {
      const std::lock_guard lock(loop_.mutex());
      if (requests_.size() >= batch_size || GetMonotonicTime() >= deadline) AnswerRequests();
    }
    reader.get();
    return GetMonotonicTime() < deadline;
  }

  EventLoop loop_;
  ProcessContext context_;
  std::vector<SharedBytes> blobs_;  // By unit id. A lost one is empty.
  std::vector<BlobReference> references_;
  std::vector<ChunkRequest> requests_;
  size_t request_count_ = 0, max_open_count_ = 0;
  StoreConnection connection_{loop_, context_, std::nullopt, [this](uint16_t, const Message& message) {
                                const StoreMessage request =
                                    DecodeStoreMessage(std::get<StorePacket>(message));
                                requests_.push_back(std::get<ChunkRequest>(request));
                                ++request_count_;
                                max_open_count_ = std::max(max_open_count_, requests_.size());
                              }};
};

TEST_F(StoreConnectionTest, SmallBlobsTakeOneRoundTripTogether) {
  while (blobs_.size() < 200) AddBlob(1000);
  EXPECT_TRUE(RunReader(200, [&] {
    connection_.PrefetchBlobs(references_);
    for (const BlobReference& reference : references_)
      EXPECT_EQ(connection_.ReadBlob(reference).size(), reference.id.size);
  }));
  EXPECT_EQ(request_count_, 200);
}

TEST_F(StoreConnectionTest, PrefetchBoundsItsWindowAndItsMemory) {
  while (blobs_.size() < 66) AddBlob(4 * kBlobChunkSize);
  EXPECT_TRUE(RunReader(1, [&] {
    connection_.PrefetchBlobs(references_);
    for (const BlobReference& reference : references_) connection_.ReadBlob(reference);
  }));
  EXPECT_LE(max_open_count_, kReadWindowChunkCount);
  // The two blobs beyond 64 MiB are read again, from the gateway's copy.
  EXPECT_EQ(request_count_, 4 * (66 + 2));
}

TEST_F(StoreConnectionTest, PrefetchNamesALostBlob) {
  AddBlob(1000);
  const BlobReference lost = AddBlob(1000);
  blobs_.back() = {};
  try {
    RunReader(2, [&] { connection_.PrefetchBlobs(references_); });
    ADD_FAILURE() << "no exception";
  } catch (const BlobUnavailable& error) {
    EXPECT_EQ(error.reference, lost);
    EXPECT_EQ(error.code(), ErrorCode::kNotFound);
  }
}

}  // namespace
}  // namespace metacomm
