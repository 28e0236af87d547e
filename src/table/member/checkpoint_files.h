// Which entries of a scratch directory belong to a member's checkpoint.
#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "base/files/file_version.h"

namespace metacomm {

using FileVersions = std::map<std::string, FileVersion>;  // By path, relative to the scratch directory.

// No path leads through a symbolic link.
struct CheckpointEntries {
  FileVersions files;  // Regular files and symbolic links.
  std::set<std::string> directories;
  std::set<std::string> link_targets;  // They need not exist.
};

// Returns what `patterns` match, the links that lead to it, and what its links name inside `directory`.
// Throws kSystem or filesystem_error.
CheckpointEntries ListCheckpointEntries(const std::filesystem::path& directory,
                                        const std::vector<std::string>& patterns);

// Returns `path` relative to `directory`, or nullopt if it is not below that. Both are absolute.
std::optional<std::filesystem::path> FindPathBelow(const std::filesystem::path& path,
                                                   const std::filesystem::path& directory);

}  // namespace metacomm
