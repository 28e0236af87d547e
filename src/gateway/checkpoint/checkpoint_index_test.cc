#include "gateway/checkpoint/checkpoint_index.h"

#include <gmock/gmock.h>

#include "gateway/checkpoint/checkpoint_files.h"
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
  EXPECT_EQ(Store(MakeHeader(3, 1min, 2)), kAccepted);
  EXPECT_THAT(index_.TakeObsoleteFiles(), testing::ElementsAre(2, 3));
}

TEST(CheckpointFilesTest, RecoversOnlyTheCompleteFilesOfItsRun) {
  SimulatedFileSystem file_system;
  const auto write_file = [&](CheckpointFiles& files, uint64_t unit_id, uint64_t size, bool is_committed) {
    uint64_t file_id = 0;
    const std::unique_ptr<File> file = files.CreateFile(file_id);
    file->Write(CheckpointFiles::kContentOffset, Bytes(size));
    if (is_committed) files.CommitFile(*file, MakeHeader(unit_id));
  };
  CheckpointFiles files(file_system, "/checkpoints", 5);
  write_file(files, 0, kSize, true);
  write_file(files, 1, kSize, false);
  write_file(files, 2, kSize - 1, true);
  for (const uint64_t run_id : {5, 6}) {
    CheckpointIndex index;
    CheckpointFiles(file_system, "/checkpoints", run_id).RecoverFiles(index, {});
    EXPECT_EQ(index.FindEntry(MakeHeader(0).key, {}) != nullptr, run_id == 5);
    EXPECT_EQ(file_system.ListDirectory("/checkpoints").size(), run_id == 5 ? 1 : 0);
  }
}

}  // namespace
}  // namespace metacomm
