// The contents of a table member's checkpoint: files of its scratch directory, with their times.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <set>

#include "base/bytes.h"
#include "base/files/file_version.h"

namespace metacomm {

// Paths are relative to the scratch directory.
struct ArchivePaths {
  std::vector<std::string> files;  // Regular files and symbolic links.
  std::set<std::string> directories;
  std::vector<std::string> removed_paths;  // Staged entries that the member has removed.
};

// `is_complete` gets the versions of the regular files, and tells
// whether they are closed now. Returns nullopt unless they were, and had these contents then. Throws kSystem.
std::optional<SharedBytes> PackCheckpointFiles(
    const std::filesystem::path& directory, const ArchivePaths& paths,
    const std::function<bool(const std::vector<FileVersion>&)>& is_complete);
// False for several files that an earlier release has stored without a commit.
bool IsArchiveCommitted(const SharedBytes& archive);
// Replaces any files of the same names, without writing through their links. Throws kSystem.
void UnpackCheckpointFiles(const SharedBytes& archive, const std::filesystem::path& directory);
// Equal for two archives that differ only in the files' times.
uint64_t ComputeArchiveChecksum(const SharedBytes& archive);

}  // namespace metacomm
