#include "ensemble/site/result_relay.h"

#include <gmock/gmock.h>

namespace metacomm {
namespace {

class ResultRelayTest : public testing::Test, private GatewayEnvironment {
 protected:
  static constexpr GatewayId kIngress{1, 0};

  void AddResults(RangeSet units, uint64_t generation = 0, std::optional<Fragment> fragment = {}) {
    const SharedBytes payload = SharedBytes::Copy(Bytes(units.size()));
    relay_.RecoverBatch(BatchSummary::Of(batches_.emplace_back(EncodeResultBatch(
        {.units = std::move(units), .fragment = fragment, .payload = payload, .generation = generation}))));
  }

  // Returns the first unit of each batch that the relay sends once it has a receiver.
  std::vector<uint64_t> ForwardResults() {
    relay_.Tick(TimePoint() + 1h);
    relay_.SetReceiver(kIngress);
    relay_.HandleReceiverMessage(kIngress, CreditGrant{1 << 20});
    for (int count = 0; count < 2; ++count) relay_.Flush(false, {});
    return sent_units_;
  }

  void ReceiveResult(uint64_t unit_id, size_t size, TimePoint now) {
    const Results results{unit_id,
                          EncodeResultBatch({.units = RangeSet::Of(unit_id), .payload = Bytes(size)})};
    relay_.HandleSenderMessage(uint64_t{1}, results, now);
  }

  std::vector<uint64_t> sent_units_;
  std::vector<std::weak_ptr<void>> read_batches_;
  size_t spooled_count_ = 0;
  ProcessContext context_;
  ResultRelay relay_{context_, *this, {}};

 private:
  void Send(const Peer& /*peer*/, TrafficClass /*traffic_class*/, const Message& message) override {
    if (const auto* results = std::get_if<Results>(&message))
      sent_units_.push_back(ParseResultBatch(results->tail).units.front());
  }
  void ReadSpool(uint64_t batch_id) override {
    const auto copy = std::make_shared<SharedBytes>(batches_.at(batch_id));
    read_batches_.emplace_back(copy);
    relay_.HandleSpoolRead(batch_id, {copy, copy->view()});
  }
  bool CanSendBulk(const Peer& /*peer*/) override { return true; }
  bool IsReachable(GatewayId /*gateway*/) override { return true; }
  std::vector<LinkReport> GetLinkReports() override { return {}; }
  void RunStorageTask(StorageTask /*task*/) override {}
  void WriteState(const PersistentGatewayState& /*state*/) override {}
  void WriteSpool(std::vector<std::pair<uint64_t, SharedBytes>> batches) override {
    spooled_count_ += batches.size();
  }
  void ReleaseSpool(const RangeSet& /*batch_ids*/) override {}

  std::vector<SharedBytes> batches_;
};

TEST_F(ResultRelayTest, DiscardsOnlyBatchesWhoseUnitsAllHaveOutcomes) {
  AddResults({0, 3});
  AddResults({3, 6});
  AddResults({6, 7});
  relay_.RecordFinishedUnits({0, 5}, 0);
  EXPECT_THAT(ForwardResults(), testing::ElementsAre(3, 6));
  const BacklogUpdate update = relay_.TakeBacklogUpdate().value();
  EXPECT_EQ(update.duplicate_count, 3);
  EXPECT_EQ(update.removed_units, RangeSet(0, 3));
  // The rate of the path is measured from removed_size.
  EXPECT_EQ(update.removed_size, 0);
}

TEST_F(ResultRelayTest, KeepsTheResultOfARetryAndTheLastFragmentOfALargeResult) {
  AddResults({0, 1}, 1);
  AddResults({1, 2}, 0, Fragment{1, kMaxBatchPayloadSize, kMaxBatchPayloadSize + 1});
  relay_.RecordFinishedUnits({0, 2}, 0);
  EXPECT_THAT(ForwardResults(), testing::ElementsAre(0, 1));
}

TEST_F(ResultRelayTest, KeepsNoSpooledBatchInMemoryAfterSendingIt) {
  AddResults({0, 1});
  AddResults({1, 2});
  EXPECT_THAT(ForwardResults(), testing::ElementsAre(0, 1));
  EXPECT_EQ(std::ranges::count_if(read_batches_, &std::weak_ptr<void>::expired), 2);
  // A new receiver gets them from the spool again.
  EXPECT_THAT(ForwardResults(), testing::ElementsAre(0, 1, 0, 1));
}

TEST_F(ResultRelayTest, SpoolsLargeResultsAtOnceBehindOneThatHasWaited) {
  const TimePoint start_time = TimePoint() + 1h;
  for (uint64_t unit_id = 0; unit_id < 3; ++unit_id) ReceiveResult(unit_id, 200'000, start_time);
  relay_.Tick(start_time + 1s);
  EXPECT_EQ(spooled_count_, 0);
  relay_.Tick(start_time + 3s);
  EXPECT_EQ(spooled_count_, 3);
  for (uint64_t unit_id = 3; unit_id < 6; ++unit_id) ReceiveResult(unit_id, 200'000, start_time + 3010ms);
  relay_.Tick(start_time + 3010ms);
  EXPECT_EQ(spooled_count_, 6);
}

TEST_F(ResultRelayTest, DelaysSmallResultsOnlyBrieflyAndWhileAllowed) {
  const TimePoint start_time = TimePoint() + 1h;
  ForwardResults();
  ReceiveResult(0, 8, start_time);
  ReceiveResult(1, 8, start_time + 100ms);
  relay_.Flush(true, start_time + 100ms);
  EXPECT_THAT(sent_units_, testing::IsEmpty());
  const BacklogUpdate update = relay_.TakeBacklogUpdate().value();
  EXPECT_EQ(update.added_units, RangeSet(0, 2));
  EXPECT_EQ(update.backlog_size, 0);
  relay_.Flush(true, start_time + 200ms);
  EXPECT_THAT(sent_units_, testing::ElementsAre(0, 1));
  EXPECT_GT(relay_.TakeBacklogUpdate().value().backlog_size, 0);

  ReceiveResult(2, 8, start_time + 1s);
  relay_.Flush(false, start_time + 1s);
  EXPECT_EQ(sent_units_.size(), 3);
  ReceiveResult(3, 20'000, start_time + 1s);
  relay_.Flush(true, start_time + 1s);
  EXPECT_EQ(sent_units_.size(), 4);
}

}  // namespace
}  // namespace metacomm
