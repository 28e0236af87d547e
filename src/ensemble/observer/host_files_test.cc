#include "ensemble/observer/host_files.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <barrier>
#include <filesystem>
#include <thread>

#include "base/files/range_lock.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

class HostFilesTest : public testing::Test {
 protected:
  ~HostFilesTest() override { fs::remove_all(root_); }

  std::string name_ = testing::TempDir() + "host-files-XXXXXX";
  const fs::path root_ = fs::canonical(mkdtemp(name_.data()));
  HostFiles files_{root_, 1};
};

TEST_F(HostFilesTest, OfTwoConcurrentWritersOneGetsTheOthersMark) {
  constexpr int kRoundCount = 3000;
  std::barrier start(2);
  std::atomic<int> found_count = 0;
  const auto write_marks = [&](uint64_t attempt_id) {
    HostFiles files(root_, 1);
    for (int round = 0; round < kRoundCount; ++round) {
      const std::string path = root_ / std::to_string(round);
      start.arrive_and_wait();
      if (files.UpdateMark(path, [&](const auto&) { return WriterMark{attempt_id, 0, true}; })) ++found_count;
    }
  };
  std::thread other_writer(write_marks, 1);
  write_marks(2);
  other_writer.join();
  EXPECT_EQ(found_count, kRoundCount);
}

TEST_F(HostFilesTest, FrozenHolderOfTheLockCountsAsARunningWriter) {
  const FileDescriptor table(open((root_ / "file-writers").c_str(), O_RDWR | O_CREAT, 0600));
  ASSERT_EQ(TryLockRange(table.get(), 0, 0), 0);
  EXPECT_TRUE(files_.UpdateMark(root_ / "flow", [](const auto& mark) { return mark; }).value().is_running);
}

TEST_F(HostFilesTest, DanglingLinkResolvesToItsTargetAndALoopEnds) {
  fs::create_symlink("second", root_ / "first");
  fs::create_symlink("flow", root_ / "second");
  EXPECT_EQ(files_.ResolvePath(root_ / "first", true), root_ / "flow");
  EXPECT_EQ(files_.ResolvePath(root_ / "first", false), root_ / "first");
  fs::create_symlink("loop", root_ / "loop");
  EXPECT_EQ(files_.ResolvePath(root_ / "loop", true), root_ / "loop");
}

}  // namespace
}  // namespace metacomm
