#include "table/member/checkpoint_archive.h"

#include <gtest/gtest.h>

#include <fstream>

namespace metacomm {
namespace {

TEST(CheckpointArchiveTest, SeveralFilesNeedTheCommitMark) {
  std::string directory = testing::TempDir() + "checkpoint_archive_XXXXXX";
  ASSERT_NE(mkdtemp(directory.data()), nullptr);
  for (const char* name : {"/day", "/flow"}) std::ofstream(directory + name) << 1;
  const auto pack_files = [&](std::vector<std::string> paths) {
    return PackCheckpointFiles(directory, {std::move(paths)}, [](const auto&) { return true; }).value();
  };
  EXPECT_TRUE(IsArchiveCommitted(pack_files({"day"})));
  const SharedBytes archive = pack_files({"day", "flow"});
  EXPECT_TRUE(IsArchiveCommitted(archive));
  // As release 0.4.0 has written it.
  EXPECT_FALSE(IsArchiveCommitted(SharedBytes::Copy(archive.view().first(archive.size() - 1))));
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace metacomm
