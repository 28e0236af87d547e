#include "upgrade/control_file.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>

#include "base/files/file_system.h"

namespace metacomm::upgrade {
namespace {

class ControlFileTest : public testing::Test {
 protected:
  ControlFileTest() { std::filesystem::create_directory(directory_); }
  ~ControlFileTest() override { std::filesystem::remove_all(directory_); }

  std::vector<SteeringCommand::Kind> ConvertToKinds() const {
    std::vector<SteeringCommand::Kind> kinds;
    ConvertControlFile(directory_, [&](const SteeringCommand& command) {
      EXPECT_TRUE(std::filesystem::exists(path_))
          << "control.json was removed before its commands were queued";
      kinds.push_back(command.kind);
    });
    return kinds;
  }

  const std::string directory_ = testing::TempDir() + "control_file_test_" + std::to_string(getpid());
  const std::string path_ = directory_ + "/control.json";
};

TEST_F(ControlFileTest, CommandsAreConvertedOnce) {
  using enum SteeringCommand::Kind;
  ReplaceFile(path_, R"({"paused": true, "excluded_hosts": ["node1"], "retry_generation": 1})");
  EXPECT_EQ(ConvertToKinds(), (std::vector{kPause, kExclude, kRetry}));
  EXPECT_FALSE(std::filesystem::exists(path_));
  EXPECT_TRUE(ConvertToKinds().empty());
}

TEST_F(ControlFileTest, UserFileOfTheSameNameIsKept) {
  ReplaceFile(path_, R"({"time_step": 3})");
  EXPECT_TRUE(ConvertToKinds().empty());
  EXPECT_TRUE(std::filesystem::exists(path_));
}

}  // namespace
}  // namespace metacomm::upgrade
