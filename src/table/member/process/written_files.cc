#include "table/member/process/written_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "ensemble/identity/file_stamp.h"
#include "ensemble/identity/fingerprint.h"
#include "table/input/text.h"
#include "table/member/process/process_status.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// A network file system shows the same inode number on every host, and local disks rarely do.
fs::path GetWritersDirectory(const fs::path& registry_directory, const fs::path& path) {
  const std::string key = fmt::format("{}:{}", ReadFileStamp(path.parent_path()).inode_number, path.native());
  return registry_directory / ComputeDigest(AsBytes(key));
}

// SQLite serializes its writers. Its other files are named PATH-journal, PATH-wal and PATH-shm.
bool IsPartOfDatabase(const std::string& path) {
  constexpr std::string_view kSignature = "SQLite format 3";
  return std::ranges::any_of(
      std::array{path, path.substr(0, path.rfind('-'))}, [&](const std::string& database) {
        std::string start(kSignature.size(), '\0');
        return std::ifstream(database).read(start.data(), std::ssize(start)) && start == kSignature;
      });
}

}  // namespace

std::vector<WritableDescriptor> ListFilesOpenForWriting(pid_t pid) {
  std::vector<WritableDescriptor> files;
  std::error_code error;
  for (fs::directory_iterator link(fmt::format("/proc/{}/fd", pid), error), end; link != end;
       link.increment(error)) {
    // The permissions of the link are the descriptor's access mode.
    if ((link->symlink_status(error).permissions() & fs::perms::owner_write) == fs::perms::none) continue;
    const fs::path path = fs::read_symlink(*link, error);
    if (path.is_absolute())
      files.push_back({ParseNumber<int>(link->path().filename().native()).value(), path});
  }
  return files;
}

bool Observation::IsPrivate(const std::string& path) const {
  return std::ranges::any_of(private_prefixes, [&](const auto& prefix) { return path.starts_with(prefix); });
}

std::vector<std::string> ListOverwrittenFiles(pid_t pid, const Observation& observation) {
  const fs::path working_directory = ReadProcessLink(pid, "cwd");
  const std::string prefix = working_directory / "";
  if (!working_directory.has_relative_path() || observation.IsPrivate(prefix)) return {};
  std::vector<std::string> paths;
  for (const auto& [descriptor, file] : ListFilesOpenForWriting(pid)) {
    const std::string& path = file.native();
    if (descriptor != STDERR_FILENO && path.starts_with(prefix) && !observation.IsPrivate(path) &&
        path.find("/.", prefix.size() - 1) == std::string::npos &&
        (ProcessStatus(pid, fmt::format("fdinfo/{}", descriptor)).GetNumber("flags", 8) & O_APPEND) == 0)
      paths.push_back(path);
  }
  return paths;
}

std::optional<std::string> FindContendedFile(const std::set<std::string>& paths,
                                             const WriterRegistry& writers, Duration start_time) {
  for (const std::string& path : paths) {
    // Fortran opens its inputs for writing too, and a lock file is empty.
    const FileStamp stamp = ReadFileStamp(path);
    if (stamp.size > 0 && stamp.change_time >= start_time && writers.HasOtherWriter(path, true) &&
        !IsPartOfDatabase(path))
      return path;
  }
  return std::nullopt;
}

void WriterRegistry::RecordWriter(const std::string& path) const {
  std::error_code error;
  fs::create_directories(GetWritersDirectory(directory, path) / fmt::format("{}-{}", rank, unit_id), error);
}

bool WriterRegistry::HasOtherWriter(const std::string& path, bool is_concurrent) const {
  std::error_code error;
  for (fs::directory_iterator entry(GetWritersDirectory(directory, path), error), end; entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (!name.ends_with(fmt::format("-{}", unit_id)) &&
        !(is_concurrent && name.starts_with(fmt::format("{}-", rank))))
      return true;
  }
  return false;
}

}  // namespace metacomm
