#pragma once

#include <optional>
#include <string>

#include "base/clock.h"

namespace metacomm {

// Returns the time since `path` was modified, or nullopt if it does not exist. Hosts that share a file system
// may have different clocks, so it reads the file server's by touching `scratch_directory`, which is on the
// same file system. Without permission for that, it uses this host's clock.
std::optional<Duration> MeasureFileAge(const std::string& path, const std::string& scratch_directory);

}  // namespace metacomm
