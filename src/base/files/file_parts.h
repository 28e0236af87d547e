#pragma once

#include "base/files/file_system.h"

namespace metacomm {

// As the ReplaceFile of one string, for contents that are too large to be concatenated in memory.
void ReplaceFileWithParts(const std::string& path, std::span<const ByteView> parts, ReplaceOptions options,
                          FileSystem& file_system = GetPosixFileSystem());

}  // namespace metacomm
