#include "launcher/ownership/output_directory.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "base/files/pinned_directory.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

// A run would replace or remove such files, or change their permissions.
void RefuseForeignFiles(const Path& directory) {
  const auto has_entry = [&](const Path& name) {
    std::error_code ignored;
    return std::filesystem::exists(std::filesystem::symlink_status(directory / name, ignored));
  };
  const std::array<Path, 6> own_names = {"run_id.json",  Path(kJobDirectory) / kJobFile,
                                         kLauncherLock,  "log/promise",
                                         "log/commands", "log/0000000000000000.log"};
  if (std::ranges::any_of(own_names, has_entry)) return;
  std::vector<Path> names = {kResultLogDirectory,
                             kJobDirectory,
                             kStandardOutputFile,
                             kStandardErrorFile,
                             kStandardOutputFile + std::string(".1"),
                             kStandardErrorFile + std::string(".1"),
                             kMasterStatusFile,
                             kRunStatusFile,
                             kStatusHistoryFile,
                             kProcessesFile,
                             kTakeoverFile,
                             kTableFile,
                             kPreviousTableDirectory,
                             "table_program",
                             "member-inputs",
                             "shared-inputs"};
  std::error_code is_missing;
  for (const auto& entry : std::filesystem::directory_iterator(directory / kRunDirectory, is_missing)) {
    // A process of a run whose output directory was removed may have created it again.
    if (entry.is_directory(is_missing) && std::filesystem::is_empty(entry.path(), is_missing)) continue;
    // A script, or an agent that was started manually, may have come first.
    if (entry.path().string().find(kLockExtension) == std::string::npos && !entry.is_socket(is_missing))
      names.emplace_back(kRunDirectory);
  }
  const auto foreign = std::ranges::find_if(names, [&](const Path& name) {
    const Path path = directory / name;
    return has_entry(name) &&
           !(std::filesystem::is_directory(path, is_missing) && std::filesystem::is_empty(path, is_missing));
  });
  if (foreign == names.end()) return;
  throw Error(ErrorCode::kInvalidArgument,
              fmt::format("{} has {}, which metacomm has not written and would change; use another --output",
                          directory.string(), foreign->string()));
}

}  // namespace

OutputDirectoryLock::OutputDirectoryLock(const Path& output_directory, const std::string& lock_name) {
  RefuseForeignFiles(output_directory);
  try {
    GetPosixFileSystem().CreateDirectories(output_directory / kLogsDirectory);
    if (access(output_directory.c_str(), W_OK) != 0) ThrowSystemError("access");
    CreatePrivateDirectory(output_directory / kRunDirectory);
    path_ = std::filesystem::canonical(output_directory);
    for (const Path& directory : {path_, path_ / kRunDirectory, path_ / kLogsDirectory})
      PinDirectory(directory);
    lock_ = ProcessLock::TryAcquire(path_ / lock_name);
  } catch (const std::exception& error) {
    throw Error(ErrorCode::kInvalidArgument, fmt::format("cannot write to the output directory {}: {}",
                                                         output_directory.string(), error.what()));
  }
  const std::optional<LockHolder> owner =
      lock_ ? FindOwnerOnOtherHost(path_) : FindLockHolder(path_ / lock_name);
  if (lock_ && !owner) return;
  throw Error(ErrorCode::kInvalidArgument,
              fmt::format("the output directory {} is in use by another run ({}); a log has one master",
                          output_directory.string(), owner ? owner->Describe() : "which has just ended"));
}

std::optional<std::string> DescribeDirectoryLoss(const Path& output_directory, const ProcessLock& lock) {
  if (!lock.IsHeld()) return kRemovalMessage;
  if (!HasPinnedDirectoryMoved(output_directory)) return std::nullopt;
  return "the output directory was renamed; the run can be resumed under its new name";
}

std::optional<LockHolder> FindOwnerOnOtherHost(const Path& output_directory) {
  for (const std::string& name : GetPosixFileSystem().ListDirectory(output_directory / kRunDirectory)) {
    const Path lock_name = Path(kRunDirectory) / name;
    if (!name.ends_with(kLockExtension) || lock_name == kLauncherLock) continue;
    std::optional<LockHolder> holder = ConfirmLockHolder(output_directory / lock_name);
    if (holder && !holder->is_local) return holder;
  }
  return std::nullopt;
}

}  // namespace metacomm
