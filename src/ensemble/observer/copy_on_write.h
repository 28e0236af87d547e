// Gives a member its own copy of a staged file that shares an inode, before the member can write to it.
#pragma once

#include <sys/stat.h>

#include <map>

#include "ensemble/observer/observed_files.h"

namespace metacomm {

// A shared inode gets this bit before a member opens it for writing without a copy.
constexpr mode_t kUpdateMarkMode = S_ISVTX;

class CopyOnWrite {
 public:
  void SetSharedInodes(const SharedInodes& inodes);
  // If an open(2) of `path` with `flags` could modify a shared inode, replaces the link to it by a copy.
  // Throws filesystem_error.
  void PrepareOpen(const std::string& path, int flags) const;

 private:
  std::map<std::pair<uint64_t, uint64_t>, std::string> paths_;  // By device and inode number.
  std::string scratch_path_;
  bool copies_for_update_ = false;
};

}  // namespace metacomm
