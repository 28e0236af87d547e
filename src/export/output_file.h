#pragma once

#include <functional>
#include <string>

namespace metacomm {

// Calls write_file with a temporary path and renames that to `path`, so that a failed or interrupted export
// leaves no partial file at `path`. A device, pipe or symbolic link is passed to write_file directly.
void WriteFileAtomically(const std::string& path,
                         const std::function<void(const std::string& path)>& write_file);

}  // namespace metacomm
