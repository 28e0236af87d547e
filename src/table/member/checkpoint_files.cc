#include "table/member/checkpoint_files.h"

#include "table/output/file_set.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxFollowedLinkCount = 40;  // As in path_resolution(7).

void AddEntry(const fs::path& directory, const fs::path& path, int link_count, CheckpointEntries& entries) {
  fs::path prefix;
  struct stat status{};
  for (auto name = path.begin(); name != path.end(); ++name) {
    if (name->empty()) continue;
    prefix /= *name;
    if (lstat((directory / prefix).c_str(), &status) != 0) return;
    if (!S_ISLNK(status.st_mode)) continue;
    entries.files[prefix] = GetFileVersion(status);
    fs::path target = directory / prefix.parent_path() / fs::read_symlink(directory / prefix);
    while (++name != path.end()) target /= *name;
    if (const auto inner_path = FindPathBelow(target, directory);
        inner_path && link_count < kMaxFollowedLinkCount) {
      entries.link_targets.insert((*inner_path / "").parent_path());
      AddEntry(directory, *inner_path, link_count + 1, entries);
    }
    return;
  }
  if (S_ISREG(status.st_mode)) entries.files[prefix] = GetFileVersion(status);
  if (!S_ISDIR(status.st_mode) || !entries.directories.insert(prefix).second) return;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory / prefix))
    AddEntry(directory, prefix / entry.path().filename(), link_count, entries);
}

}  // namespace

std::optional<fs::path> FindPathBelow(const fs::path& path, const fs::path& directory) {
  // A member may know its directory by either name.
  for (const fs::path& base : {directory.lexically_normal(), fs::weakly_canonical(directory)}) {
    fs::path relative_path = path.lexically_normal().lexically_relative(base);
    if (!relative_path.empty() && *relative_path.begin() != "..") return relative_path;
  }
  return std::nullopt;
}

CheckpointEntries ListCheckpointEntries(const fs::path& directory, const std::vector<std::string>& patterns) {
  CheckpointEntries entries;
  for (const std::string& pattern : patterns) {
    for (const fs::path& match : ExpandPattern(directory, pattern))
      AddEntry(directory, match.lexically_normal().lexically_relative(directory.lexically_normal()), 0,
               entries);
  }
  return entries;
}

}  // namespace metacomm
