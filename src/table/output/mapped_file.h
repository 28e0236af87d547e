#pragma once

#include <string>

#include "base/bytes.h"

namespace metacomm {

// Returns the contents as a read-only mapping. The file must not shrink while that exists. Throws kSystem.
SharedBytes MapFile(const std::string& path);

}  // namespace metacomm
