// Shows an exceeded quota, which statvfs does not.
#pragma once

#include <string>

namespace metacomm {

constexpr size_t kWriteProbeSize = 16 << 10;

// Writes and removes a file in `directory`. Returns the errno value of a failure, or 0.
int TryWrite(const std::string& directory);

}  // namespace metacomm
