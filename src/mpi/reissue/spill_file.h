#pragma once

#include <filesystem>

#include "base/bytes.h"

namespace metacomm::mpi {

// Returns the same bytes as a mapping of an unlinked file in `directory`, which takes memory only while it is
// read. Returns `bytes` itself if they are few, if the disk is nearly full, or after any error.
SharedBytes SpillToFile(const SharedBytes& bytes, const std::filesystem::path& directory);

}  // namespace metacomm::mpi
