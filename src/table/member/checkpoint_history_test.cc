#include "table/member/checkpoint_history.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

struct Write {
  std::string path;
  double seconds = 0;
  uint64_t size = 8;
};

// Returns a character for each write: '+' if the files are a checkpoint after it, and '-' if one is outdated.
// Writes at negative times are restored files.
std::string ClassifyWrites(const std::vector<Write>& writes) {
  FileVersions files;
  CheckpointHistory history(files, 0s);
  std::string verdicts;
  for (const Write& write : writes) {
    files[write.path] = {.size = write.size, .modification_time = FromSeconds(write.seconds)};
    if (write.seconds < 0) {
      history = CheckpointHistory(files, 0s);
      continue;
    }
    history.RecordFiles(files);
    verdicts += history.FindOutdatedFile(files) ? '-' : '+';
  }
  return verdicts;
}

TEST(CheckpointHistoryTest, SecondFileIsAwaitedHoweverLateItIs) {
  EXPECT_EQ(ClassifyWrites({{"a", 100}, {"b", 109}, {"a", 200}, {"b", 209}, {"b", 300}, {"a", 320}}),
            "++-+-+");
  EXPECT_EQ(ClassifyWrites({{"a", 0}, {"b", 0}, {"a", 1}}), "++-");
  EXPECT_EQ(ClassifyWrites({{"r.0", 100}, {"r.1", 109}, {"r.1", 200}, {"r.0", 209}}), "++-+");
}

TEST(CheckpointHistoryTest, SecondFileMayBeClosedTwice) {
  EXPECT_EQ(ClassifyWrites({{"a", 100}, {"b", 105}, {"b", 106}, {"a", 200}, {"b", 205}, {"b", 206}}),
            "+++-++");
}

TEST(CheckpointHistoryTest, RestoredFilesAreOneVersion) {
  EXPECT_EQ(ClassifyWrites({{"grid", -900}, {"a", -509}, {"b", -500}, {"a", 0}, {"b", 9}}), "-+");
  EXPECT_EQ(ClassifyWrites({{"grid", -900}, {"a", -509}, {"b", -500}, {"b", 100}, {"a", 109}}), "-+");
}

TEST(CheckpointHistoryTest, NewFileOfASeriesIsItsNextVersion) {
  EXPECT_EQ(ClassifyWrites({{"r_1", 100}, {"b", 109}, {"r_2", 200}, {"b", 209}, {"b", 300}, {"r_3", 309}}),
            "++-+-+");
}

TEST(CheckpointHistoryTest, FileOfAnotherPeriodDelaysOneCheckpointAtMost) {
  EXPECT_EQ(ClassifyWrites({{"grid", 0}, {"a", 100}, {"a", 200}, {"a", 300}}), "++++");
  EXPECT_EQ(ClassifyWrites({{"grid", 99}, {"a", 100}, {"a", 200}, {"a", 300}}), "++-+");
  EXPECT_EQ(ClassifyWrites({{"log", 100}, {"a", 101}, {"log", 109}, {"log", 200}, {"a", 201}, {"log", 209}}),
            "++-+++");
}

TEST(CheckpointHistoryTest, FilesInRotationAreTakenAfterEachCycle) {
  EXPECT_EQ(ClassifyWrites({{"a", 100}, {"b", 210}, {"a", 300}, {"b", 410}, {"a", 500}, {"b", 590}}),
            "++-+-+");
}

TEST(CheckpointHistoryTest, InitialWriteDoesNotShiftTheVersions) {
  EXPECT_EQ(ClassifyWrites({{"a", 0}, {"out", 100, 1}, {"a", 109}, {"out", 200, 2}, {"a", 209}}), "++--+");
  EXPECT_EQ(ClassifyWrites({{"out", 0, 1}, {"a", 100}, {"out", 109, 2}, {"a", 200}, {"out", 209, 3}}),
            "+++-+");
  EXPECT_EQ(ClassifyWrites({{"day", 0}, {"a", 100}, {"day", 100.1}, {"a", 200}, {"day", 200.1}}), "+++-+");
}

TEST(CheckpointHistoryTest, NothingIsTakenIfOrderAndTimesDisagree) {
  EXPECT_EQ(ClassifyWrites({{"a", 0}, {"b", 9}, {"a", 10}, {"b", 19}, {"a", 20}, {"b", 29}}), "++----");
}

}  // namespace
}  // namespace metacomm
