// Which process may use an output directory (docs/internals/ownership.md).
#pragma once

#include "base/files/process_lock.h"
#include "launcher/config/host.h"
#include "wire/directory_layout.h"

namespace metacomm {

// The claim of `metacomm run` or `metacomm master` to an output directory.
class OutputDirectoryLock {
 public:
  // Creates, pins and locks the directory. Throws kInvalidArgument if it is not writable, if a run would
  // change its user's files, if another launcher has it, or if a job is running in it on another host.
  explicit OutputDirectoryLock(const Path& output_directory, const std::string& lock_name = kLauncherLock);

  const Path& path() const { return path_; }  // Canonical.
  const ProcessLock& lock() const { return *lock_; }

 private:
  Path path_;
  std::unique_ptr<ProcessLock> lock_;
};

// The time that a master gets to tell manually started processes of the removal of its output directory.
constexpr Duration kRemovalLinger = 1s;
constexpr const char* kRemovalMessage = "the output directory was removed, which cancels the run";

// Says why a job must end, if the pinned `output_directory` has been removed with `lock`, or renamed.
std::optional<std::string> DescribeDirectoryLoss(const Path& output_directory, const ProcessLock& lock);

// Returns a supervisor, agent or master that uses the directory from another host. Blocks like
// ConfirmLockHolder.
std::optional<LockHolder> FindOwnerOnOtherHost(const Path& output_directory);

}  // namespace metacomm
