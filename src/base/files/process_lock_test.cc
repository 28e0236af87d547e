#include "base/files/process_lock.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <atomic>
#include <filesystem>

#include "base/error.h"
#include "base/files/file_system.h"
#include "base/files/pinned_directory.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

class ProcessLockTest : public testing::Test {
 protected:
  ProcessLockTest() {
    METACOMM_CHECK(mkdtemp(directory_.data()) != nullptr);
    path_ = directory_ + "/lock";
  }
  ~ProcessLockTest() override { fs::remove_all(directory_); }

  // Returns the path of the claim.
  std::string AddClaimOfOtherHost() {
    fs::create_directory(path_);
    struct stat attributes{};
    stat(path_.c_str(), &attributes);
    std::string claim_path = fmt::format("{}/held,12,34,56,78,{},login2", path_, attributes.st_ino);
    ReplaceFile(claim_path, "");
    return claim_path;
  }

  std::string directory_ = testing::TempDir() + "process_lock_XXXXXX";
  std::string path_;
};

TEST_F(ProcessLockTest, ContendersExcludeEachOther) {
  std::atomic<int> holder_count = 0;
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int acquired_count = 0; acquired_count < 100;) {
        const auto lock = ProcessLock::TryAcquire(path_);
        if (!lock) continue;
        ++acquired_count;
        EXPECT_EQ(++holder_count, 1);
        std::this_thread::yield();
        --holder_count;
      }
    });
  }
}

TEST_F(ProcessLockTest, EndsWithItsProcessBeforeThatIsReaped) {
  const pid_t child = fork();
  if (child == 0) _exit(ProcessLock::TryAcquire(path_).release() == nullptr ? 1 : 0);
  siginfo_t exit{};
  waitid(P_PID, child, &exit, WEXITED | WNOWAIT);
  EXPECT_EQ(exit.si_status, 0);
  EXPECT_FALSE(FindLockHolder(path_));
  waitpid(child, nullptr, 0);
  EXPECT_TRUE(ProcessLock::TryAcquire(path_));
}

TEST_F(ProcessLockTest, CopyIsFreeAndRemovalIsNoticed) {
  const auto lock = ProcessLock::TryAcquire(path_);
  EXPECT_EQ(FindLockHolder(path_).value_or(LockHolder()).pid, getpid());
  fs::copy(path_, path_ + ".copy");
  EXPECT_TRUE(ProcessLock::TryAcquire(path_ + ".copy"));
  EXPECT_TRUE(lock->IsHeld());
  fs::remove_all(path_);
  EXPECT_FALSE(lock->IsHeld());
}

TEST_F(ProcessLockTest, RenewingHostKeepsTheLockAlthoughItsClockIsBehind) {
  const std::string claim_path = AddClaimOfOtherHost();
  const auto renew = [&] { fs::last_write_time(claim_path, fs::file_time_type::clock::now() - 5min); };
  renew();
  const std::jthread holder([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(10ms)) renew();
  });
  EXPECT_FALSE(ProcessLock::TryAcquire(path_));
  EXPECT_EQ(ConfirmLockHolder(path_).value_or(LockHolder()).Describe(), "process 12 on host login2");
}

TEST_F(ProcessLockTest, SilentHostLosesTheLockAlthoughItsClockIsAhead) {
  fs::last_write_time(AddClaimOfOtherHost(), fs::file_time_type::clock::now() + 5min);
  const TimePoint start_time = GetMonotonicTime();
  EXPECT_TRUE(ProcessLock::TryAcquire(path_, {.renewal_interval = 10ms, .timeout = 200ms}));
  EXPECT_GE(GetMonotonicTime() - start_time, 200ms);
}

TEST_F(ProcessLockTest, PinnedDirectoryKeepsItsFilesAfterARename) {
  const std::string pinned_path = directory_ + "/output";
  fs::create_directory(pinned_path);
  PinDirectory(pinned_path);
  EXPECT_FALSE(HasPinnedDirectoryMoved(pinned_path));
  fs::rename(pinned_path, pinned_path + ".old");
  fs::create_directory(pinned_path);
  EXPECT_TRUE(HasPinnedDirectoryMoved(pinned_path));
  ReplaceFile(pinned_path + "/file", "text");
  EXPECT_TRUE(fs::is_empty(pinned_path));
  EXPECT_EQ(ReadFile(pinned_path + ".old/file"), "text");
  fs::remove_all(pinned_path + ".old");
  EXPECT_THROW(GetPosixFileSystem().CreateDirectories(pinned_path + "/log"), Error);
  EXPECT_TRUE(fs::is_empty(pinned_path));
}

}  // namespace
}  // namespace metacomm
