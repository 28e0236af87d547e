// Copies of programs, scripts, libraries and modules as they were at one instant
// (docs/internals/observer.md).
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"

namespace metacomm {

// Whether the regular file at `path` is code by its name or its first bytes, and no part of a Python
// installation.
bool IsCodeFile(const std::string& path);

// The copies lie in a tree, at the absolute paths of their originals, and so do the links that lead to them.
// A file or link enters only if it has not changed since the instant, so it may enter at any time. Many
// processes may share a snapshot. All paths are absolute.
class CodeSnapshot {
 public:
  struct Sources {
    std::vector<std::string> directories;  // Their code is copied at once, the shallowest first.
    std::function<bool(const std::string&)> is_exempt;
    // Whether a later round must not use this earlier snapshot, although none of its files has changed.
    std::function<bool(const CodeSnapshot&)> is_displaced;
  };
  // Returns the snapshot of `round` below `directory`. Its first caller takes it, or reuses the latest one if
  // that is current. Throws filesystem_error.
  static CodeSnapshot OpenRound(const std::filesystem::path& directory, uint64_t round,
                                const Sources& sources);
  static bool HasRound(const std::filesystem::path& directory, uint64_t round);

  // Whether the file, or a link or renamed directory in `path`, has changed since the instant.
  bool IsLater(const std::string& path) const;
  Duration time() const { return time_; }
  // Copies the file and its links, unless it is later. Returns whether the tree has a file for `path`.
  bool AddFile(const std::string& path) const;

  // Where the tree would have `path`.
  std::string GetTreePath(const std::string& path) const { return root_ + path; }
  // Returns the path of the original if `path` is in the tree, and otherwise `path`.
  std::string GetOriginalPath(const std::string& path) const;
  // Returns the target that the link at `path` had, or an empty string.
  std::string ReadOriginalLink(const std::string& path) const;
  // Returns the originals of the files and links below `directory`, which has no links.
  std::vector<std::string> ListOriginals(const std::string& directory = "") const;

 private:
  // Throws filesystem_error.
  explicit CodeSnapshot(const std::filesystem::path& directory);

  // Adds the links and directories through which the kernel resolves `path`.
  void AddLinks(const std::string& path) const;
  void CopySources(const Sources& sources) const;
  bool IsCurrent() const;

  std::string root_;  // Without links.
  Duration time_{};   // Since the Unix epoch, by the clock of a file system.
  // While a snapshot is taken: the previous one, whose copies of unchanged files it shares.
  const CodeSnapshot* previous_ = nullptr;
};

}  // namespace metacomm
