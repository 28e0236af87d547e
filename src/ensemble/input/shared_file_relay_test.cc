#include "ensemble/input/shared_file_relay.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "testing/input_support.h"

namespace metacomm {
namespace {

constexpr uint64_t kChunkCount = 41, kFileSize = (kChunkCount - 1) * kSharedChunkSize + 5;
constexpr Peer kIngress = GatewayId{0, 0};

Bytes MakeChunk(uint64_t index) {
  return Bytes(std::min(kSharedChunkSize, kFileSize - index * kSharedChunkSize), static_cast<uint8_t>(index));
}

class SharedFileRelayTest : public testing::Test {
 protected:
  SharedFileRelayTest() { Restart(); }

  void Restart() {
    environment_.messages.clear();
    relay_.emplace("/simulated/shared", environment_);
    relay_->SetFiles({{"ab", kFileSize}});
    relay_->SetUpstream(kIngress);
    environment_.FinishTasks();
  }

  // Answers up to `answer_limit` requests as the ingress gateway, and checks what workers get.
  void ExchangeMessages(size_t answer_limit = SIZE_MAX) {
    for (const size_t initial_count = fetched_count_; fetched_count_ - initial_count < answer_limit;) {
      environment_.FinishTasks();
      relay_->PrefetchChunks(now_);
      if (environment_.messages.empty()) break;
      const Message message = std::move(environment_.messages.front().second);
      environment_.messages.pop_front();
      if (const auto* request = std::get_if<SharedChunkRequest>(&message)) {
        ++fetched_count_;
        relay_->HandleMessage(kIngress, SharedChunk{request->id, MakeChunk(request->id.index)});
      } else {
        const auto& chunk = std::get<SharedChunk>(message);
        EXPECT_TRUE(std::ranges::equal(chunk.tail.view(), MakeChunk(chunk.id.index)));
        ++delivered_count_;
      }
    }
    environment_.FinishTasks();
  }

  void RequestFile(uint64_t connection) {
    for (uint64_t index = 0; index < kChunkCount; ++index)
      relay_->HandleMessage(connection, SharedChunkRequest{{"ab", index}});
  }

  ManualInputEnvironment environment_;
  std::optional<SharedFileRelay> relay_;
  TimePoint now_ = TimePoint() + 1h;
  size_t fetched_count_ = 0, delivered_count_ = 0;
};

TEST_F(SharedFileRelayTest, EachChunkCrossesTheLinkOnce) {
  RequestFile(1);
  RequestFile(2);
  ExchangeMessages(10);
  RequestFile(3);
  ExchangeMessages();
  EXPECT_EQ(fetched_count_, kChunkCount);
  EXPECT_EQ(delivered_count_, 3 * kChunkCount);
  EXPECT_EQ(relay_->GetMissingSize(), 0U);
}

TEST_F(SharedFileRelayTest, RestartResumesAndRepairsDamage) {
  ExchangeMessages(10);
  environment_.disk.DamageFile("/simulated/shared/ab", 100, Bytes{0xff});
  Restart();
  EXPECT_EQ(relay_->GetMissingSize(), kFileSize - 10 * kSharedChunkSize);
  RequestFile(1);
  ExchangeMessages();
  EXPECT_EQ(fetched_count_, kChunkCount + 1);
  EXPECT_EQ(delivered_count_, kChunkCount);
  Restart();
  EXPECT_EQ(relay_->GetMissingSize(), 0U);
}

TEST_F(SharedFileRelayTest, RequestsAreRepeatedForARestartedIngress) {
  RequestFile(1);
  environment_.messages.clear();
  relay_->HandlePeerReset(kIngress);
  ExchangeMessages();
  EXPECT_EQ(delivered_count_, kChunkCount);
}

TEST_F(SharedFileRelayTest, FullDiskPassesChunksOn) {
  environment_.disk.SetCapacity(0);
  RequestFile(1);
  ExchangeMessages();
  EXPECT_EQ(delivered_count_, kChunkCount);
  EXPECT_EQ(relay_->GetMissingSize(), 0U);
  environment_.disk.ClearFailures();
  now_ += 1min;
  ExchangeMessages();
  EXPECT_GT(environment_.disk.GetUsedSize(), kFileSize);
}

}  // namespace
}  // namespace metacomm
