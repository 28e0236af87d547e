#include "result_log/reader/log_location.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "result_log/storage/log_directory.h"
#include "wire/run_identity.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

class LogLocationTest : public testing::Test {
 protected:
  LogLocationTest() {
    std::string path = testing::TempDir() + "log_location_XXXXXX";
    METACOMM_CHECK(mkdtemp(path.data()) != nullptr);
    root_ = fs::canonical(path);
  }
  ~LogLocationTest() override { fs::remove_all(root_); }

  fs::path CreateCopy(const std::string& name, uint64_t run_id, CommitPoint point) const {
    const fs::path directory = root_ / name;
    fs::create_directories(directory / "log");
    WriteRunFile(directory, {.job_id = 1, .run = {run_id}});
    const LogDirectory log(GetPosixFileSystem(), directory / "log");
    LogDirectory::WriteCommitPoint(*log.OpenCommitFile(OpenMode::kWrite), point);
    return directory;
  }

  fs::path root_;
};

TEST_F(LogLocationTest, ReplicaStandsForAbsentOutputDirectory) {
  const fs::path output = root_ / "output", replica = CreateCopy("agent/holders/0", 7, {1, 100});
  EXPECT_EQ(FindResultDirectory(root_ / "agent"), replica);
  RegisterHolderDirectory(output, replica);
  EXPECT_EQ(FindResultDirectory(output), replica);
  UnregisterHolderDirectory(output, replica);
  EXPECT_EQ(FindResultDirectory(output), output);
}

TEST_F(LogLocationTest, LatestCopyOfTheSameRunWins) {
  const fs::path output = CreateCopy("output", 7, {1, 100});
  CreateCopy("output/holders/0", 8, {5, 900});
  CreateCopy("output/holders/1", 7, {1, 100});
  EXPECT_EQ(FindResultDirectory(output), output);
  const fs::path later = CreateCopy("output/holders/2", 7, {2, 150});
  EXPECT_EQ(FindResultDirectory(output), later);
}

}  // namespace
}  // namespace metacomm
