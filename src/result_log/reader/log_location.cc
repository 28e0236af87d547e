#include "result_log/reader/log_location.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/checksum.h"
#include "result_log/reader/copy_staleness.h"
#include "result_log/storage/log_directory.h"
#include "wire/directory_layout.h"
#include "wire/run_identity.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;
using Path = fs::path;

// In /tmp whatever TMPDIR is, because it must be local to the host and equal for all of the user's sessions.
// Returns an empty path if another user has taken the name.
Path GetRegistryDirectory(const Path& output_directory, bool creates) {
  const Path root = fmt::format("/tmp/metacomm-holders-{}", geteuid());
  if (creates) mkdir(root.c_str(), 0700);
  struct stat status{};
  if (lstat(root.c_str(), &status) != 0 || !S_ISDIR(status.st_mode) || status.st_uid != geteuid()) return {};
  std::error_code ignored;
  const Path path = fs::weakly_canonical(fs::absolute(output_directory, ignored), ignored) / "";
  return root / fmt::format("{:016x}", ComputeChecksum(AsBytes(path.native())));
}

std::string GetLinkName(const Path& holder_directory) {
  return fmt::format("{:016x}", ComputeChecksum(AsBytes(holder_directory.native())));
}

CommitPoint ReadCommitPoint(const Path& directory) {
  return LogDirectory(GetPosixFileSystem(), directory / kResultLogDirectory).ReadCommitPoint();
}

}  // namespace

bool IsOutputDirectory(const Path& path) {
  return ReadRunFile(path) || fs::exists(path / kResultLogDirectory);
}

std::vector<Path> ListLocalHolders(const Path& path) {
  std::vector<Path> directories;
  for (const Path& parent : {path / kHoldersDirectory, GetRegistryDirectory(path, false)}) {
    std::error_code is_missing;
    for (const fs::directory_entry& entry : fs::directory_iterator(parent, is_missing)) {
      // A replica removes its link at any time, so it is followed only once.
      const Path directory = fs::canonical(entry.path(), is_missing);
      const std::optional<RunFile> run_file = is_missing ? std::nullopt : ReadRunFile(directory);
      if (run_file &&
          (!IsOutputDirectory(path) || ReadRunFile(path).value_or(RunFile()).run.id == run_file->run.id))
        directories.push_back(directory);
    }
  }
  return directories;
}

std::string FindResultDirectory(const std::string& path) {
  std::optional<std::pair<CommitPoint, Path>> best;
  for (const Path& directory : ListLocalHolders(path)) {
    const std::pair candidate(ReadCommitPoint(directory), directory);
    if (!best || candidate > *best) best = candidate;
  }
  // `path` is read last, so that it wins while its master commits.
  const std::string directory = best && (!IsOutputDirectory(path) || best->first > ReadCommitPoint(path))
                                    ? best->second.string()
                                    : path;
  CheckCopyIsCurrent(directory);
  return directory;
}

void RegisterHolderDirectory(const Path& output_directory, const Path& holder_directory) {
  const Path registry = GetRegistryDirectory(output_directory, true);
  if (registry.empty()) return;
  std::error_code ignored;
  fs::create_directory(registry, ignored);
  fs::create_directory_symlink(holder_directory, registry / GetLinkName(holder_directory), ignored);
}

void UnregisterHolderDirectory(const Path& output_directory, const Path& holder_directory) {
  const Path registry = GetRegistryDirectory(output_directory, false);
  if (registry.empty()) return;
  std::error_code ignored;
  fs::remove(registry / GetLinkName(holder_directory), ignored);
  fs::remove(registry, ignored);
}

}  // namespace metacomm
