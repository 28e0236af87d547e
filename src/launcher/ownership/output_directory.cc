#include "launcher/ownership/output_directory.h"

#include <fmt/format.h>

#include "base/error.h"
#include "base/files/pinned_directory.h"
#include "wire/directory_layout.h"

namespace metacomm {

OutputDirectoryLock::OutputDirectoryLock(const Path& output_directory, const std::string& lock_name) {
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
