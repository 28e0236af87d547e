#include "ensemble/observer/fence_links.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>

#include "ensemble/observer/fence_directory.h"

namespace metacomm {
namespace {

class FenceLinksTest : public testing::Test {
 protected:
  ~FenceLinksTest() override { std::filesystem::remove_all(directory_); }

  UnitFence MakeFence(FenceLinks& links, uint64_t launch_epoch) {
    links.SetLaunchEpoch(launch_epoch);
    return {links, 7, uint64_t{1} << 62, 3};
  }
  bool Overwrite(UnitFence& fence) const { return fence.AdmitAccess(directory_, FileAccess::kOverwrite, {}); }

  const std::string directory_ = testing::TempDir() + "fence_links_test_" + std::to_string(getpid());
  FenceLinks first_links_, second_links_;
};

TEST_F(FenceLinksTest, AnotherProcessReadsTheToken) {
  UnitFence first = MakeFence(first_links_, 10), second = MakeFence(second_links_, 10);
  first.GrantEpoch(4);
  ASSERT_TRUE(Overwrite(first));
  ASSERT_EQ(first.Finish(true), 4);
  ASSERT_FALSE(Overwrite(second));
  const FenceToken token = second.blocker().value();
  EXPECT_EQ(std::tuple(token.generation, token.epoch, token.site, token.state),
            std::tuple(uint64_t{1} << 62, 4, 3, FenceToken::State::kFinished));
}

TEST_F(FenceLinksTest, GivenUpExecutionReplacesNeitherATokenNorTheEndOfATakeover) {
  UnitFence valid = MakeFence(first_links_, MakeFenceLaunch(1, 10));
  valid.GrantEpoch(GetFirstFenceEpoch(1));
  ASSERT_TRUE(Overwrite(valid));
  valid.Finish(true);
  second_links_.SetLaunchEpoch(MakeFenceLaunch(0, 11));
  UnitFence given_up(second_links_, 7, UINT64_MAX - 1, 4);
  for (const uint32_t epoch : {2, 3}) {
    EXPECT_FALSE(Overwrite(given_up));
    given_up.GrantEpoch(epoch);
    EXPECT_FALSE(Overwrite(given_up));
    first_links_.EndLaunch(directory_);
  }
}

TEST_F(FenceLinksTest, EndOfALaunchRemovesItsTokensAndBlocksOnlyItsOwnExecutions) {
  UnitFence first = MakeFence(first_links_, 10), stale = MakeFence(second_links_, 10);
  ASSERT_TRUE(Overwrite(first));
  first.Finish(true);
  first_links_.EndLaunch(directory_);
  EXPECT_EQ(std::distance(std::filesystem::recursive_directory_iterator(directory_), {}), 1);
  EXPECT_FALSE(Overwrite(stale));
  UnitFence later = MakeFence(first_links_, 11);
  EXPECT_TRUE(Overwrite(later));
  EXPECT_FALSE(Overwrite(stale));
}

TEST_F(FenceLinksTest, AllPathsOfAFileSystemHaveOneDirectory) {
  std::filesystem::create_directories(directory_ + "/peaks");
  const std::string root = std::filesystem::canonical(directory_);
  const std::filesystem::path fence_directory = FindFenceDirectory(root + "/peaks/1.txt", 0x2a);
  EXPECT_EQ(fence_directory.filename(), ".metacomm-run-000000000000002a");
  EXPECT_FALSE(fence_directory.native().starts_with(root));
  EXPECT_EQ(FindFenceDirectory(root + "/missing/grids/2.nc", 0x2a), fence_directory);
}

}  // namespace
}  // namespace metacomm
