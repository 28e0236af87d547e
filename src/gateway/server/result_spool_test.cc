#include "gateway/server/result_spool.h"

#include <gmock/gmock.h>

#include <random>

#include "result_log/storage/record.h"
#include "testing/simulated_file_system.h"

namespace metacomm {
namespace {

// A relay with its spool. Storage operations end in a later step.
class ResultSpoolTest : public testing::Test, private GatewayEnvironment {
 protected:
  static constexpr uint64_t kRunId = 7;
  static constexpr GatewayId kIngress{1, 0};

  static SharedBytes MakeBatch(uint64_t unit_id, size_t size = 40) {
    return EncodeResultBatch(
        {.units = RangeSet::Of(unit_id), .payload = Bytes(size, static_cast<uint8_t>(unit_id))});
  }

  void RestartGateway(size_t indexed_batch_count) {
    tasks_.clear();
    spool_.emplace(disk_, "spool", kRunId, true);
    relay_.emplace(context_, static_cast<GatewayEnvironment&>(*this), PersistentGatewayState(),
                   indexed_batch_count);
    spool_->RecoverBatches(*relay_);
    sent_batches_ = {};
  }

  void ReceiveResults(uint64_t count, size_t size = 40) {
    for (; count > 0; --count, ++unit_count_)
      relay_->HandleSenderMessage(uint64_t{1}, Results{unit_count_, MakeBatch(unit_count_, size)}, now_);
  }

  void RunStep() {
    relay_->Tick(now_ += 3s);
    for (const auto& task : std::exchange(tasks_, {})) task();
    relay_->Flush(false, now_);
  }

  void AcknowledgeBatches() {
    relay_->HandleReceiverMessage(kIngress,
                                  BatchAcknowledgement{.finished_batches = std::exchange(sent_batches_, {})});
    relay_->HandleReceiverMessage(kIngress, CreditGrant{1 << 20});
  }

  void ConnectToMaster() {
    relay_->SetReceiver(kIngress);
    sent_batches_ = {};
    last_sent_id_.reset();
  }

  void EmptySpool() {
    ConnectToMaster();
    for (int step = 0; step < 1000 && (relay_->HasUnsentBatches() || !sent_batches_.empty()); ++step) {
      AcknowledgeBatches();
      RunStep();
    }
    RunStep();
  }

  SimulatedFileSystem disk_;
  ProcessContext context_;
  std::optional<ResultSpool> spool_;
  std::optional<ResultRelay> relay_;
  uint64_t unit_count_ = 0, granted_size_ = 0;
  RangeSet sent_units_;

 private:
  void Send(const Peer& /*peer*/, TrafficClass /*traffic_class*/, const Message& message) override {
    if (const auto* grant = std::get_if<CreditGrant>(&message)) granted_size_ += grant->size;
    const auto* results = std::get_if<Results>(&message);
    if (results == nullptr) return;
    const ResultBatch batch = ParseResultBatch(results->tail);
    EXPECT_EQ(AsText(results->tail), AsText(MakeBatch(batch.units.front(), batch.payload.size())));
    EXPECT_LT(std::exchange(last_sent_id_, results->batch_id), results->batch_id);
    sent_units_.Insert(batch.units);
    sent_batches_.Insert(results->batch_id);
  }
  void WriteSpool(std::vector<std::pair<uint64_t, SharedBytes>> batches) override {
    tasks_.emplace_back([this, batches] {
      RangeSet ids;
      for (const auto& [id, encoded] : batches) ids.Insert(id);
      spool_->WriteBatches(batches) ? relay_->HandleSpoolWritten(ids)
                                    : relay_->HandleSpoolWriteFailed(ids, now_);
      relay_->SetSpoolUsage(spool_->MeasureUsage());
    });
  }
  void ReadSpool(uint64_t id) override {
    tasks_.emplace_back([this, id] { relay_->HandleSpoolRead(id, spool_->ReadBatch(id)); });
  }
  void ReadSpoolSummaries(const RangeSet& ids) override {
    tasks_.emplace_back([this, ids] { relay_->HandleSpoolSummaries(ids, spool_->ReadSummaries(ids)); });
  }
  void ReleaseSpool(const RangeSet& ids) override {
    tasks_.emplace_back([this, ids] { spool_->ReleaseBatches(ids); });
  }
  bool CanSendBulk(const Peer& /*peer*/) override { return true; }
  bool IsReachable(GatewayId /*gateway*/) override { return true; }
  std::vector<LinkReport> GetLinkReports() override { return {}; }
  void RunStorageTask(StorageTask /*task*/) override {}
  void WriteState(const PersistentGatewayState& /*state*/) override {}

  TimePoint now_ = TimePoint() + 1h;
  std::vector<std::function<void()>> tasks_;
  RangeSet sent_batches_;
  std::optional<uint64_t> last_sent_id_;
};

TEST_F(ResultSpoolTest, GrantsCreditWithMoreThanHalfAMillionBatchesAndSendsThemAll) {
  RestartGateway(ResultRelay::kDefaultIndexedBatchCount);
  while (unit_count_ < 600'000) {
    ReceiveResults(5000, 8);
    RunStep();
  }
  relay_->HandleSenderMessage(uint64_t{1}, CreditRequest{100}, {});
  RunStep();
  EXPECT_GE(granted_size_, 100);
  EXPECT_EQ(relay_->GetBacklogSnapshot().added_units, RangeSet(0, unit_count_));
  EmptySpool();
  EXPECT_EQ(sent_units_, RangeSet(0, unit_count_));
  EXPECT_EQ(disk_.GetUsedSize(), 0);
}

TEST_F(ResultSpoolTest, SpoolSizeLimitsTheCompressedResults) {
  context_.job.spool_size_limit = 1 << 20;
  RestartGateway(100);
  ReceiveResults(200, 50'000);
  RunStep();
  EXPECT_LT(disk_.GetUsedSize(), 100'000);
  relay_->HandleSenderMessage(uint64_t{1}, CreditRequest{100}, {});
  RunStep();
  EXPECT_GE(granted_size_, 100);
}

TEST_F(ResultSpoolTest, SendsTheSpoolOfAnEarlierRelease) {
  disk_.CreateDirectories("spool");
  const auto file = disk_.OpenFile("spool/0000000000000000.spool", OpenMode::kWrite);
  uint64_t offset = 0, chained_hash = 0;
  ByteWriter header;
  header.WriteFixed(uint32_t{2});
  header.WriteFixed(kRunId);
  WriteRecord(*file, RecordType::kSpoolHeader, header.bytes(), offset, chained_hash);
  for (; unit_count_ < 30; ++unit_count_)
    WriteRecord(*file, RecordType::kSpoolEntry, MakeBatch(unit_count_), offset, chained_hash);
  RestartGateway(10);
  ReceiveResults(30);
  RunStep();
  RestartGateway(10);
  EmptySpool();
  EXPECT_EQ(sent_units_, RangeSet(0, 60));
}

TEST_F(ResultSpoolTest, GivesUpOnlyThePagedResultsWhoseEntryIsDamaged) {
  RestartGateway(0);
  uint64_t damaged_offset = 0;
  for (int index = 0; index < 3; ++index) {
    ReceiveResults(10);
    RunStep();
    if (index == 1) damaged_offset = disk_.GetUsedSize() - 20;
  }
  disk_.DamageFile("spool/0000000000000000.spool", damaged_offset, Bytes(8, 0x55));
  EmptySpool();
  EXPECT_EQ(sent_units_, RangeSet(0, 30).Subtract({10, 20}));
  const BacklogUpdate update = relay_->TakeBacklogUpdate().value();
  EXPECT_EQ(update.removed_units, RangeSet(0, 30));
  EXPECT_EQ(update.saved_units, sent_units_);
  EXPECT_EQ(update.backlog_size, 0);
}

TEST_F(ResultSpoolTest, SendsEverySpooledResultInOrderUnderSeededFaults) {
  std::mt19937_64 random(1);
  RestartGateway(20);
  for (int step = 0; step < 3000; ++step) {
    const uint64_t action = random() % 40;
    if (action < 16) {
      ReceiveResults(random() % 30, random() % 300);
    } else if (action < 30) {
      RunStep();
    } else if (action < 33) {
      AcknowledgeBatches();
    } else if (action < 35) {
      ConnectToMaster();
    } else if (action < 38) {
      relay_->SetReceiver(std::nullopt);
    } else if (action < 39) {
      RunStep();
      RunStep();
      spool_.reset();
      disk_.LosePower();
      RestartGateway(random() % 40);
    }
  }
  EmptySpool();
  EXPECT_EQ(sent_units_, RangeSet(0, unit_count_));
  EXPECT_EQ(relay_->GetBacklogSnapshot().backlog_size, 0);
}

}  // namespace
}  // namespace metacomm
