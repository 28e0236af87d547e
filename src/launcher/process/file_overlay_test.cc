#include "launcher/process/file_overlay.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/error.h"
#include "base/files/file_system.h"
#include "launcher/config/host.h"

namespace metacomm {
namespace {

// A replay replaces "old", creates "new", removes "removed", and updates "updated" in place.
class FileOverlayTest : public testing::Test {
 protected:
  using Access = FileOverlay::Access;
  using Scope = FileOverlay::Scope;

  FileOverlayTest() {
    for (const char* name : {"old", "removed", "updated"}) std::ofstream(root_ / name) << "real";
    std::filesystem::last_write_time(root_ / "updated",
                                     std::filesystem::file_time_type::clock::now() - std::chrono::hours(1));
    for (const char* name : {"old", "new"}) std::ofstream(GetCopy(name, Access::kReplace)) << "copy";
    std::filesystem::remove(GetCopy("removed", Access::kSetEntry));
    std::fstream(GetCopy("updated", Access::kUpdate)) << "RE";
  }

  std::filesystem::path GetCopy(const char* name, Access access) {
    return overlay_.RedirectPath(root_ / name, access).value_or("");
  }

  std::string ReadRealFiles() const {
    std::string text;
    for (const char* name : {"old", "new", "removed", "updated"})
      text += ReadFileIfExists(root_ / name).value_or("none") + ' ';
    return text;
  }

  const TemporaryDirectory directory_;
  const std::filesystem::path root_ = std::filesystem::canonical(directory_.path());
  FileOverlay overlay_{{.private_directory = root_ / "private"}};
};

TEST_F(FileOverlayTest, ClosedFilesChangeNothing) {
  overlay_.ApplyChanges(Scope::kOpenFiles, {});
  EXPECT_EQ(ReadRealFiles(), "real none real real ");
}

TEST_F(FileOverlayTest, OpenFileReplacesItsOriginalUnlessItWasOnlyUpdated) {
  overlay_.ApplyChanges(Scope::kOpenFiles,
                        {{GetCopy("old", Access::kRead), GetCopy("updated", Access::kRead)}});
  EXPECT_EQ(ReadRealFiles(), "copy none real real ");
}

TEST_F(FileOverlayTest, MovedRankKeepsOnlyTheMissingFiles) {
  overlay_.ApplyChanges(Scope::kMissingFiles, {});
  EXPECT_EQ(ReadRealFiles(), "real copy real real ");
}

TEST_F(FileOverlayTest, EmptyLogKeepsAllChanges) {
  overlay_.ApplyChanges(Scope::kAllChanges, {});
  EXPECT_EQ(ReadRealFiles(), "copy copy none REal ");
}

TEST_F(FileOverlayTest, UpdatedFileThatCannotBeOpenedAgainIsAnError) {
  const std::string copy = GetCopy("updated", Access::kRead);
  EXPECT_THROW(overlay_.ApplyChanges(Scope::kOpenFiles, {{copy}, {copy}}), Error);
}

}  // namespace
}  // namespace metacomm
