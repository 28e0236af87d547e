#include "base/files/file_system.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <set>
#include <thread>

#include "base/error.h"
#include "testing/simulated_file_system.h"

namespace metacomm {
namespace {

class PosixFileSystemTest : public testing::Test {
 protected:
  PosixFileSystemTest() {
    METACOMM_CHECK(mkdtemp(directory_.data()) != nullptr);
    path_ = directory_ + "/file";
  }
  ~PosixFileSystemTest() override { std::filesystem::remove_all(directory_); }

  std::string directory_ = testing::TempDir() + "file_system_XXXXXX";
  std::string path_;
  FileSystem& file_system_ = GetPosixFileSystem();
};

TEST_F(PosixFileSystemTest, ConcurrentReplacementsAreAtomic) {
  const std::set<std::string> versions = {std::string(10, 'a'), std::string(100000, 'b')};
  ReplaceFile(path_, *versions.begin());
  std::vector<std::jthread> threads;
  threads.reserve(versions.size());
  for (const std::string& version : versions) {
    threads.emplace_back([&] {
      for (int count = 0; count < 200; ++count) {
        ReplaceFile(path_, version, {.is_durable = false});
        ASSERT_TRUE(versions.contains(ReadFile(path_)));
      }
    });
  }
}

TEST_F(PosixFileSystemTest, PrivateFileIsAccessibleOnlyToOwner) {
  ReplaceFile(path_, "secret", {.is_private = true});
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(path_).permissions(), perms::owner_read | perms::owner_write);
}

TEST_F(PosixFileSystemTest, MissingFileIsNotAnEmptyFile) {
  EXPECT_FALSE(ReadFileIfExists(path_));
  EXPECT_THROW(ReadFile(path_), Error);
  ReplaceFile(path_, "");
  EXPECT_EQ(ReadFileIfExists(path_), "");
}

TEST_F(PosixFileSystemTest, LockEndsWithItsFile) {
  auto first = file_system_.OpenFile(path_, OpenMode::kWrite);
  const auto second = file_system_.OpenFile(path_, OpenMode::kWrite);
  ASSERT_TRUE(first->TryLock());
  EXPECT_FALSE(second->TryLock());
  first.reset();
  EXPECT_TRUE(second->TryLock());
}

TEST_F(PosixFileSystemTest, WritesManyPartsPastFourGibibytes) {
  constexpr uint64_t kOffset = (uint64_t{1} << 32) - 1000;
  const auto file = file_system_.OpenFile(path_, OpenMode::kWrite);
  file->WriteParts(kOffset, std::vector<ByteView>(3000, AsBytes("x")));
  Bytes buffer(4000);
  buffer.resize(file->Read(kOffset, buffer));
  EXPECT_EQ(buffer, Bytes(3000, 'x'));
}

TEST_F(PosixFileSystemTest, DirectWritesOfAnyAlignmentReadBack) {
  const auto file = file_system_.OpenFile(path_, OpenMode::kWriteDirect);
  std::mt19937 random(1);
  std::string expected;
  for (const size_t size : {1 << 20, 5, (9 << 20) + 1, 600000, 4096}) {
    std::string text(size, ' ');
    std::ranges::generate(text, std::ref(random));
    const ByteView bytes = AsBytes(text);
    file->WriteParts(expected.size(), std::array{bytes.first(3), ByteView(), bytes.subspan(3)});
    expected += text;
    ASSERT_TRUE(ReadFile(path_) == expected) << size;
  }
}

TEST(SimulatedFileSystemTest, ReplaceFileSurvivesPowerLossAtEveryOperation) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SimulatedFileSystem disk(seed);
    ReplaceFile("directory/file", "old", {}, disk);
    disk.ScheduleFailures(seed % 8);
    bool has_returned = true;
    try {
      ReplaceFile("directory/file", "replacement", {}, disk);
    } catch (const Error&) {
      has_returned = false;
    }
    disk.LosePower();
    outcomes.insert(ReadFile("directory/file", disk) + (has_returned ? " after success" : " after failure"));
  }
  EXPECT_EQ(outcomes, (std::set<std::string>{"old after failure", "replacement after failure",
                                             "replacement after success"}));
}

TEST(SimulatedFileSystemTest, FailedSyncLosesDataThatStaysReadable) {
  SimulatedFileSystem disk;
  auto file = disk.OpenFile("directory/file", OpenMode::kWrite);
  disk.SyncDirectory("directory");
  file->Write(0, AsBytes("data"));
  disk.ScheduleFailures(0, 1);
  EXPECT_THROW(file->Sync(), Error);
  file->Sync();
  file.reset();
  EXPECT_EQ(ReadFile("directory/file", disk), "data");
  disk.LosePower();
  EXPECT_EQ(ReadFile("directory/file", disk), std::string(4, '\0'));
}

}  // namespace
}  // namespace metacomm
