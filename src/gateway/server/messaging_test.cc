// Messengers on threads of one process, with real gateways. tests/test_messaging_faults.py uses processes.
#include <gtest/gtest.h>

#include <future>

#include "messaging/messenger.h"
#include "testing/local_job.h"

namespace metacomm {
namespace {

constexpr Rank kRankCount = 5;  // Ranks 0-2 are at one site, 3-4 at the other.

Bytes MakePayload(uint32_t number) {
  return Bytes(number % 16 == 0 ? 300'000 + number : number % 100, static_cast<uint8_t>(number));
}

// Checks that the messages of each sending thread are numbered consecutively.
struct TestRank final : MessageReceiver {
  explicit TestRank(const ProcessContext& context) : messenger(context, *this) {
    const Messenger::Lock lock(messenger.mutex());
    messenger.Start();
  }

  uint8_t* BeginMessage(Rank source, ByteView header, size_t payload_size) override {
    const uint32_t number = LoadBigEndian<uint32_t>(&header[1]);
    EXPECT_EQ(number, (next_numbers[{source, header[0]}]++));
    auto& [current_number, payload] = arriving[source] = {number, Bytes(payload_size)};
    return payload.data();
  }
  void EndMessage(Rank source) override {
    EXPECT_TRUE(arriving[source].second == MakePayload(arriving[source].first));
    ++received_count;
  }
  void HandlePeerDeath(Rank rank) override { deaths.push_back(rank); }
  void HandleAbort(int exit_status, const std::string&) override { abort_status = exit_status; }

  void Send(Rank destination, uint8_t thread_index, uint32_t number) {
    std::array<uint8_t, 5> header = {thread_index};
    StoreBigEndian(&header[1], number);
    const Bytes payload = MakePayload(number);
    Messenger::Lock lock(messenger.mutex());
    const uint64_t ticket = messenger.Send(destination, header, payload);
    messenger.WaitUntil(lock, [&] { return messenger.IsSendComplete(destination, ticket); });
  }
  void WaitUntil(const std::function<bool()>& is_done) {
    Messenger::Lock lock(messenger.mutex());
    messenger.WaitUntil(lock, is_done);
  }
  void Finalize() {
    Messenger::Lock lock(messenger.mutex());
    messenger.Finalize(lock);
  }

  std::map<std::pair<Rank, uint8_t>, uint32_t> next_numbers;
  std::map<Rank, std::pair<uint32_t, Bytes>> arriving;
  size_t received_count = 0;
  std::vector<Rank> deaths;
  std::optional<int> abort_status;
  Messenger messenger;
};

class MessagingTest : public testing::TestWithParam<std::string> {
 protected:
  MessagingTest() {
    for (size_t index = 0; index < gateways_.size(); ++index) RestartGateway(index);
    for (Rank rank = 0; rank < kRankCount; ++rank)
      ranks_[rank] = std::make_unique<TestRank>(job_.MakeRankContext(rank));
  }

  void RestartGateway(size_t index) {
    gateways_[index].reset();
    gateways_[index] = std::make_unique<LocalGateway>(job_.MakeContext(index / 2, index % 2));
  }

  LocalJob job_{{GetParam(), GetParam()}, 2, 3s};
  std::array<std::unique_ptr<LocalGateway>, 4> gateways_;
  std::array<std::unique_ptr<TestRank>, kRankCount> ranks_;
};

TEST_P(MessagingTest, KeepsOrderWithSeveralThreadsPerRankWhileGatewaysRestart) {
  constexpr uint32_t kMessageCount = 100;
  constexpr uint8_t kThreadCount = 2;
  std::vector<std::future<void>> threads;
  for (Rank rank = 0; rank < kRankCount; ++rank) {
    for (uint8_t thread_index = 0; thread_index < kThreadCount; ++thread_index) {
      threads.push_back(std::async(std::launch::async, [&self = *ranks_[rank], rank, thread_index] {
        for (uint32_t number = 0; number < kMessageCount; ++number) {
          for (Rank step = 1; step < kRankCount; ++step)
            self.Send((rank + step) % kRankCount, thread_index, number);
          self.WaitUntil([&] { return self.received_count >= (number + 1) * (kRankCount - 1); });
        }
        self.WaitUntil(
            [&] { return self.received_count == kMessageCount * kThreadCount * (kRankCount - 1); });
      }));
    }
  }
  for (size_t index = 0; index < gateways_.size(); ++index) {
    threads.front().wait_for(20ms);
    RestartGateway(index);
  }
  for (auto& thread : threads) thread.get();
  ranks_[0]->WaitUntil([&] { return ranks_[0]->messenger.IsDirect(1); });
}

TEST_P(MessagingTest, FinalizeDeliversEverythingAndIsNoDeath) {
  for (const Rank destination : {0, 3}) {
    for (uint32_t number = 0; number < 40; ++number) ranks_[1]->Send(destination, 0, number);
  }
  ranks_[1]->Finalize();
  ranks_[1].reset();
  // Rank 2 vanishes without Finalize. Both sends complete although nobody receives them.
  ranks_[2].reset();
  for (const Rank rank : {0, 3}) {
    TestRank& survivor = *ranks_[rank];
    for (const Rank destination : {1, 2}) survivor.Send(destination, 0, 0);
    survivor.WaitUntil([&] { return !survivor.deaths.empty(); });
    survivor.Finalize();
    EXPECT_EQ(survivor.received_count, 40U);
    EXPECT_EQ(survivor.deaths, std::vector<Rank>{2});
  }
}

TEST_P(MessagingTest, AbortReachesEveryRank) {
  Messenger::Lock lock(ranks_[4]->messenger.mutex());
  ranks_[4]->messenger.Abort(lock, 42);
  for (Rank rank = 0; rank < 4; ++rank) {
    ranks_[rank]->WaitUntil([&] { return ranks_[rank]->abort_status.has_value(); });
    EXPECT_EQ(ranks_[rank]->abort_status, 42);
  }
}

INSTANTIATE_TEST_SUITE_P(All, MessagingTest, testing::Values("tcp", "shm", "ofi"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace metacomm
