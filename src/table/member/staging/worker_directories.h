// The directories in which a worker's attempts run, one attempt at a time.
#pragma once

#include <filesystem>
#include <vector>

#include "table/member/staging/retained_tree.h"

namespace metacomm {

// Failures throw kSystem or std::filesystem::filesystem_error.
class WorkerDirectories {
 public:
  // Chooses new names below `scratch_root` and the system's directory for temporary files, and removes what
  // dead workers of this host have left there.
  explicit WorkerDirectories(const std::filesystem::path& scratch_root);
  WorkerDirectories(const WorkerDirectories&) = delete;
  WorkerDirectories& operator=(const WorkerDirectories&) = delete;
  ~WorkerDirectories();

  // Creates the directories unless they exist with only the entries of retained_tree().
  void PrepareAttempt();
  // Makes ListUsedPaths disregard what is in the scratch directory now.
  void MarkStaged();
  // Returns private_path() and temporary_path(), unless the attempt has certainly created nothing below them.
  std::vector<std::string> ListUsedPaths() const;
  // Removes everything that the attempt has left, except the entries of retained_tree() if `retains_files`.
  // Ignores failures, which the next PrepareAttempt reports.
  void ClearAttempt(bool retains_files);
  // Gives the next attempt other paths. A process that is no descendant, such as a task of srun, may outlive
  // a killed attempt.
  void RenewPaths();
  void RemoveAll() const;

  // A directory beside private_path() that the workers of this host with the same `key` can share.
  std::string GetSharedPath(uint64_t key) const;
  // Creates it, and keeps it until ReleaseSharedDirectories or this process's end. Throws filesystem_error.
  void AcquireSharedDirectory(uint64_t key) const;
  // Includes those of other hosts.
  size_t CountSharedDirectories() const;
  // Also removes the shared directories that no worker keeps.
  void ReleaseSharedDirectories() const;

  // The parent of scratch_path(), which no other worker uses.
  const std::string& private_path() const { return private_path_; }
  const std::string& scratch_path() const { return scratch_path_; }
  // For TMPDIR. It is not below private_path(), which may be too long for the name of a socket.
  const std::string& temporary_path() const { return temporary_path_; }
  // Every temporary_path() is at or below it.
  const std::string& temporary_root() const { return temporary_root_; }
  RetainedTree& retained_tree() { return retained_tree_; }

 private:
  bool IsUnused(const std::string& path) const;
  bool MarkUnused(const std::string& path) const;

  // The modification time of a directory in which nothing was created.
  const timespec unused_time_;
  std::string private_path_, scratch_path_, temporary_root_, temporary_path_;
  RetainedTree retained_tree_;
  uint64_t renewal_count_ = 0;
  bool is_prepared_ = false;
  bool has_staged_files_ = false;
};

}  // namespace metacomm
