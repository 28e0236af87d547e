// One gateway's store under many simultaneous requests.
#include "store/server/store_server.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <utility>

#include "store/store_client.h"
#include "testing/simulated_file_system.h"

namespace metacomm {
namespace {

class SyncCountingDisk : public SimulatedFileSystem {
 public:
  void SyncDirectory(const std::string& path) override {
    ++directory_sync_count;
    SimulatedFileSystem::SyncDirectory(path);
  }

  size_t directory_sync_count = 0;
};

class StoreServerTest : public testing::Test, protected StoreEnvironment {
 protected:
  static constexpr const char* kPath = "/store";

  StoreServerTest() {
    context_.incarnation = 1;
    context_.job.sites.resize(3);
    for (SiteDescription& site : context_.job.sites) site.gateways.resize(1);
    server_ = std::make_unique<StoreServer>(context_, kPath, static_cast<StoreEnvironment&>(*this));
  }

  TimePoint GetTime() const override { return {}; }
  void SendStoreMessage(const StorePeer& peer, const StoreMessage& message) override {
    sent_messages_[peer].push_back(message);
  }
  bool IsReachable(GatewayId /*gateway*/) override { return true; }
  void RunDiskTask(DiskTask task) override { tasks_.push_back(std::move(task)); }
  void RunSyncTask(DiskTask task) override { tasks_.push_back(std::move(task)); }
  uint64_t MeasureFreeSpace(const std::string& /*path*/) override { return uint64_t{1} << 40; }

  void RunTasks() {
    for (server_->Tick(); !tasks_.empty(); server_->Tick()) {
      for (const DiskTask& task : std::exchange(tasks_, {})) task(disk_)();
    }
  }

  // The connection with the number of a blob's unit sends it.
  std::vector<BlobId> StartSmallWrites(uint64_t begin, uint64_t end) {
    std::vector<BlobId> ids;
    for (uint64_t unit_id = begin; unit_id < end; ++unit_id) {
      const SharedBytes contents = Bytes(4000, static_cast<uint8_t>(unit_id));
      ids.push_back({unit_id, 0, 0, ComputeBlobDigest(contents), contents.size()});
      StoreClient client(
          [&](uint16_t, const StoreMessage& message) { server_->HandleMessage(unit_id, message); });
      client.HandleConnected(0);
      client.StartWrite(ids.back(), "depth", contents, 0, {});
    }
    return ids;
  }

  WriteReply::Status GetOnlyReply(const BlobId& id) {
    const std::vector<StoreMessage>& messages = sent_messages_[id.unit_id];
    EXPECT_EQ(messages.size(), 1U);
    return std::get<WriteReply>(messages.at(0)).status;
  }

  void RequestChunks(const StorePeer& peer, const BlobId& id, ChunkScope scope) {
    for (uint64_t index = 0; index < id.CountChunks(); ++index)
      server_->HandleMessage(peer, ChunkRequest{{id}, index, scope});
    RunTasks();
  }

  int64_t CountSentChunks(const StorePeer& peer) {
    return std::ranges::count_if(sent_messages_[peer], [](const StoreMessage& message) {
      const auto* reply = std::get_if<ChunkReply>(&message);
      return reply != nullptr && reply->status == ChunkReply::kFound;
    });
  }

  BlobId WriteBlob(uint64_t unit_id, size_t chunk_count) {
    const SharedBytes contents = Bytes(chunk_count * kBlobChunkSize);
    const BlobId id{unit_id, 0, 0, ComputeBlobDigest(contents), contents.size()};
    BlobDirectory(disk_, kPath).WriteOriginal(id, contents, 0);
    return id;
  }

  SyncCountingDisk disk_;
  ProcessContext context_;
  std::deque<DiskTask> tasks_;
  std::map<StorePeer, std::vector<StoreMessage>> sent_messages_;
  std::unique_ptr<StoreServer> server_;
};

TEST_F(StoreServerTest, SmallUploadsTakeOneRoundTripShareSyncsAndSurvivePowerLoss) {
  const std::vector<BlobId> ids = StartSmallWrites(0, 1000);
  RunTasks();
  EXPECT_LT(disk_.directory_sync_count, ids.size() / 8);
  disk_.LosePower(true);
  for (const BlobId& id : ids) {
    EXPECT_EQ(GetOnlyReply(id), WriteReply::kStored);
    EXPECT_TRUE(BlobDirectory(disk_, kPath).ReadChunk(id, 0));
  }
}

TEST_F(StoreServerTest, FailureInGroupConfirmsOnlyDurableBlobs) {
  constexpr uint64_t kWriteCount = 16;
  StartSmallWrites(0, 1);
  RunTasks();
  size_t failure_count = 0;
  for (uint64_t operation_count = 0; operation_count < 6 * kWriteCount; ++operation_count) {
    const uint64_t begin = (operation_count + 1) * kWriteCount;
    const std::vector<BlobId> ids = StartSmallWrites(begin, begin + kWriteCount);
    disk_.ScheduleFailures(operation_count, 1);
    RunTasks();
    disk_.ClearFailures();
    disk_.LosePower(true);
    for (const BlobId& id : ids) {
      const bool is_stored = GetOnlyReply(id) == WriteReply::kStored;
      failure_count += is_stored ? 0 : 1;
      EXPECT_TRUE(!is_stored || BlobDirectory(disk_, kPath).ReadChunk(id, 0)) << operation_count;
    }
  }
  EXPECT_GT(failure_count, 2 * kWriteCount);
}

TEST_F(StoreServerTest, ReadsWaitUntilEarlierChunksHaveLeft) {
  const StorePeer gateway = GatewayId{1, 0}, worker = uint64_t{1};
  RequestChunks(gateway, WriteBlob(0, 40), ChunkScope::kSite);
  EXPECT_EQ(CountSentChunks(gateway), 32);
  // A slow link delays no other reader.
  RequestChunks(worker, WriteBlob(1, 400), ChunkScope::kAllSites);
  EXPECT_EQ(CountSentChunks(worker), 384);
  sent_messages_.clear();
  RunTasks();
  EXPECT_EQ(CountSentChunks(gateway), 8);
  EXPECT_EQ(CountSentChunks(worker), 16);
}

TEST_F(StoreServerTest, CutOffSiteDelaysNoOtherReaderOfItsChunks) {
  const StorePeer cut_gateway = GatewayId{2, 0}, gateway = GatewayId{1, 0};
  const BlobId id = WriteBlob(0, 128);
  RequestChunks(cut_gateway, id, ChunkScope::kSite);
  RequestChunks(gateway, id, ChunkScope::kSite);
  for (int round = 0; round < 4; ++round) {
    EXPECT_EQ(CountSentChunks(gateway), 32);
    sent_messages_.erase(gateway);
    RunTasks();
  }
  EXPECT_EQ(CountSentChunks(cut_gateway), 32);
}

}  // namespace
}  // namespace metacomm
