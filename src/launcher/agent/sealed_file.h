// Files that may hold a user's credentials. They have mode 0600, and are also encrypted with a key in the
// user's home directory, so that an archive of an output directory reveals nothing.
#pragma once

#include <filesystem>
#include <optional>

#include "base/bytes.h"

namespace metacomm {

// Creates the key and the file's directory if they are missing. Throws std::runtime_error.
void WriteSealedFile(const std::filesystem::path& path, ByteView contents);
// Returns nullopt if the file is missing or damaged, or has another key. Throws std::runtime_error.
std::optional<Bytes> ReadSealedFile(const std::filesystem::path& path);

}  // namespace metacomm
