#include "ensemble/checkpoint/server/checkpoint_index.h"

#include <gmock/gmock.h>

#include "ensemble/checkpoint/server/checkpoint_server.h"
#include "ensemble/input/checked_record.h"
#include "testing/simulated_file_system.h"

namespace metacomm {
namespace {

using enum CheckpointReply;
constexpr uint64_t kSize = 1'000'000, kLimit = 3'500'000;

CheckpointHeader MakeHeader(uint64_t unit_id, Duration progress = 1min, uint64_t generation = 1) {
  return {.key = {unit_id, generation, 7}, .progress = progress, .size = kSize};
}

class CheckpointIndexTest : public testing::Test {
 protected:
  CheckpointReply Store(const CheckpointHeader& header) {
    const CheckpointReply reply = index_.ReserveSpace(header, kLimit, now_);
    if (reply != kAccepted) return reply;
    index_.ReleaseSpace(header);
    index_.AddEntry({header, ++file_id_, now_});
    return reply;
  }

  CheckpointIndex index_;
  uint64_t file_id_ = 0;
  TimePoint now_ = TimePoint(1h);
};

TEST_F(CheckpointIndexTest, FindsOnlyTheSameUnitGenerationAndBinding) {
  Store(MakeHeader(3));
  EXPECT_NE(index_.FindEntry({3, 1, 7}, now_), nullptr);
  for (const CheckpointKey key : {CheckpointKey{4, 1, 7}, CheckpointKey{3, 2, 7}, CheckpointKey{3, 1, 8}})
    EXPECT_EQ(index_.FindEntry(key, now_), nullptr);
}

TEST_F(CheckpointIndexTest, KeepsTheLatestCheckpointOfAUnit) {
  EXPECT_EQ(Store(MakeHeader(3, 5min)), kAccepted);
  EXPECT_EQ(Store(MakeHeader(3, 4min)), kObsolete);
  EXPECT_EQ(Store(MakeHeader(3, 1min, 2)), kAccepted);
  EXPECT_EQ(Store(MakeHeader(3, 9min)), kObsolete);
  EXPECT_THAT(index_.TakeObsoleteFiles(), testing::ElementsAre(1));
}

TEST_F(CheckpointIndexTest, FullStoreRefusesNewUnitsButReplacesOneCheckpointAtATime) {
  EXPECT_EQ(Store(MakeHeader(0)), kAccepted);
  EXPECT_EQ(Store(MakeHeader(1)), kAccepted);
  EXPECT_EQ(Store(MakeHeader(2)), kNoSpace);
  EXPECT_TRUE(index_.IsFullFor(3));
  EXPECT_FALSE(index_.IsFullFor(1));
  EXPECT_EQ(index_.ReserveSpace(MakeHeader(0, 2min), kLimit, now_), kAccepted);
  EXPECT_EQ(Store(MakeHeader(1, 2min)), kBusy);
  index_.ReleaseSpace(MakeHeader(0));
  index_.RemoveUnits({0, 1});
  EXPECT_EQ(Store(MakeHeader(2)), kAccepted);
  EXPECT_FALSE(index_.IsFullFor(3));
}

TEST_F(CheckpointIndexTest, AbandonedCheckpointsMakeSpace) {
  Store(MakeHeader(0));
  Store(MakeHeader(1));
  now_ += 2h;
  EXPECT_NE(index_.FindEntry(MakeHeader(1).key, now_), nullptr);
  EXPECT_EQ(Store(MakeHeader(2)), kAccepted);
  EXPECT_THAT(index_.TakeObsoleteFiles(), testing::ElementsAre(1));
  now_ += 1min;
  // A retry of unit 3 leaves the other checkpoints valid.
  EXPECT_EQ(Store(MakeHeader(3, 1min, 2)), kNoSpace);
  EXPECT_FALSE(index_.has_obsolete_files());
}

TEST_F(CheckpointIndexTest, FindsACheckpointFromAfterTheUnitsLatestDiscard) {
  Store(MakeHeader(3, 1min, 5));
  EXPECT_NE(index_.FindEntry({3, 0, 7}, now_), nullptr);
  EXPECT_EQ(index_.FindEntry({3, 6, 7}, now_), nullptr);
}

TEST(CheckpointServerTest, RecoversOnlyTheCompleteFilesOfItsRun) {
  SimulatedFileSystem file_system;
  file_system.CreateDirectories("/gateway/checkpoints");
  const auto write_file = [&](uint64_t unit_id, uint64_t size, bool is_committed) {
    const std::string path = "/gateway/checkpoints/" + std::to_string(unit_id);
    file_system.OpenFile(path, OpenMode::kWrite)->Write(128, Bytes(size));
    Bytes record = Serialize(MakeHeader(unit_id));
    record.resize(128 - kRecordHeaderSize);
    if (is_committed) WriteCheckedRecord(file_system, path, 0, 5, record);
  };
  write_file(0, kSize, true);
  write_file(1, kSize, false);
  write_file(2, kSize - 1, true);
  ProcessContext context;
  context.data_directory = "/gateway";
  for (const uint64_t run_id : {5, 6}) {
    context.run.id = run_id;
    CheckpointServer server(context, file_system);
    EXPECT_EQ(server.AnswerQuery({.key = MakeHeader(0).key}).header.has_value(), run_id == 5);
    EXPECT_EQ(file_system.ListDirectory("/gateway/checkpoints").size(), run_id == 5 ? 1 : 0);
  }
}

TEST(CheckpointServerTest, GrantsNoMoreUploadsThanItCanQueue) {
  SimulatedFileSystem file_system;
  CheckpointServer server({}, file_system);
  size_t grant_count = 0;
  for (uint64_t unit_id = 0; unit_id < 100; ++unit_id)
    grant_count += server.AnswerQuery({.key = {unit_id}, .is_upload = true}).upload_reply == kAccepted;
  EXPECT_EQ(grant_count, CheckpointServer::kMaxTransferCount / 2);
}

}  // namespace
}  // namespace metacomm
