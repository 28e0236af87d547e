// The contents of a table member's checkpoint: files of its scratch directory, with their times.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "base/bytes.h"
#include "base/files/file_version.h"

namespace metacomm {

// Copies the files at `paths`, relative to `directory`. `is_complete` gets their versions, and tells
// whether they are closed now. Returns nullopt unless they were, and had these contents then. Throws kSystem.
std::optional<SharedBytes> PackCheckpointFiles(
    const std::filesystem::path& directory, const std::vector<std::string>& paths,
    const std::function<bool(const std::vector<FileVersion>&)>& is_complete);
// Replaces any files of the same names, without writing through their links. Throws kSystem.
void UnpackCheckpointFiles(const SharedBytes& archive, const std::filesystem::path& directory);

}  // namespace metacomm
