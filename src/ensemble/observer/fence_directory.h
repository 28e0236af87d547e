// Where a run keeps its own records on a file system that its units write (docs/internals/fences.md).
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <unordered_map>

namespace metacomm {

// The name of a fence directory is this and the run's id.
constexpr std::string_view kFenceDirectoryPrefix = ".metacomm-run-";

// Returns the fence directory for `resolved_path`, which is absolute and has no links. Neither needs to
// exist. It lies in the topmost ancestor on the same file system that this user may write, so every site that
// mounts the file system finds the same one, and no unit can remove its parent. "/" is the last choice.
// A name that another user has taken is skipped. Returns an empty string if there is no such ancestor. It
// takes three system calls per ancestor.
std::string FindFenceDirectory(const std::string& resolved_path, uint64_t run_id);

// Remembers the results of FindFenceDirectory for as long as no other user can take them.
class FenceDirectoryCache {
 public:
  explicit FenceDirectoryCache(uint64_t run_id) : run_id_(run_id) {}

  // With `creates`, it also tries to create the directory. The result is valid until the next call.
  const std::string& FindDirectory(const std::string& resolved_path, bool creates);

 private:
  struct Entry {
    std::string path;
    bool is_own = false;  // It exists, and belongs to this user.
  };

  const uint64_t run_id_;
  std::unordered_map<std::string, Entry> entries_;  // By the parent of a path.
};

}  // namespace metacomm
