#include "launcher/process/file_handover.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/error.h"
#include "base/files/file_system.h"
#include "launcher/config/host.h"

namespace metacomm {
namespace {

class FileHandoverTest : public testing::Test {
 protected:
  using Access = FileOverlay::Access;

  FileHandoverTest() {
    for (const char* name : {"old", "removed", "updated"}) std::ofstream(root_ / name) << "real";
  }

  // A replay replaces "old", creates "new", removes "removed", and updates "updated" in place.
  void ReplayUnrecordedChanges() {
    for (const char* name : {"old", "new"}) std::ofstream(GetCopy(name, Access::kReplace)) << "copy";
    std::filesystem::remove(GetCopy("removed", Access::kSetEntry));
    std::fstream(GetCopy("updated", Access::kUpdate)) << "RE";
  }

  void RecordAppend(const char* name, const std::string& text, uint64_t event_count) {
    const FileChange change = history_.BeginChange(
        {.path = root_ / name, .offset = ReadEntryVersion(root_ / name).size, .size = text.size()});
    std::ofstream(root_ / name, std::ios::app) << text;
    history_.EndChange(change, event_count);
  }

  std::filesystem::path GetCopy(const char* name, Access access) {
    return overlay_.RedirectPath(root_ / name, access).value_or("");
  }

  // Returns the real files.
  std::string EndReplay(const Handover& handover) {
    HandOverFiles(overlay_, history_, handover);
    std::string text;
    for (const char* name : {"old", "new", "removed", "updated"})
      text += ReadFileIfExists(root_ / name).value_or("none") + ' ';
    return text;
  }

  const TemporaryDirectory directory_;
  const std::filesystem::path root_ = std::filesystem::canonical(directory_.path());
  FileHistory history_;
  FileOverlay overlay_{{.private_directory = root_ / "private"}, history_};
};

TEST_F(FileHandoverTest, ClosedFilesChangeNothing) {
  ReplayUnrecordedChanges();
  EXPECT_EQ(EndReplay({.event_count = 1}), "real none real real ");
}

TEST_F(FileHandoverTest, OpenFileOnlyAddsWhatItsOriginalLacks) {
  std::ofstream(GetCopy("old", Access::kReplace)) << "copy+";
  std::ofstream(GetCopy("new", Access::kReplace)) << "copy";
  const std::set<std::string> paths = {GetCopy("old", Access::kRead), GetCopy("new", Access::kRead)};
  EXPECT_EQ(EndReplay({.event_count = 1, .open_copies = {paths, paths}}), "real+ copy real real ");
}

TEST_F(FileHandoverTest, MovedRankKeepsOnlyTheMissingFiles) {
  ReplayUnrecordedChanges();
  EXPECT_EQ(EndReplay({.event_count = 1, .has_moved = true}), "real copy real real ");
}

TEST_F(FileHandoverTest, EmptyLogKeepsAllChanges) {
  std::filesystem::last_write_time(root_ / "updated", std::filesystem::file_time_type::clock::now() - 1h);
  ReplayUnrecordedChanges();
  EXPECT_EQ(EndReplay({}), "copy copy none REal ");
}

TEST_F(FileHandoverTest, UpdatedFileThatCannotBeOpenedAgainIsAnError) {
  ReplayUnrecordedChanges();
  EXPECT_THROW(EndReplay({.open_copies = {.fixed_paths = {GetCopy("updated", Access::kRead)}}}), Error);
  EXPECT_EQ(ReadFile(root_ / "old"), "real");
}

TEST_F(FileHandoverTest, OnlyUnloggedChangesOfOwnFilesAreUndone) {
  history_.is_complete = true;
  RecordAppend("old", "1", 1);
  RecordAppend("old", "2", 2);
  RecordAppend("new", "2", 2);
  RecordAppend("updated", "2", 2);
  std::ofstream(root_ / "updated", std::ios::app) << "other";
  const uint64_t inode_number = ReadEntryVersion(root_ / "old").inode_number;
  std::ofstream(GetCopy("old", Access::kAppend), std::ios::app) << "1";
  EXPECT_EQ(EndReplay({.event_count = 2}), "real1 none real real2other ");
  EXPECT_EQ(ReadEntryVersion(root_ / "old").inode_number, inode_number);
}

}  // namespace
}  // namespace metacomm
