#pragma once

#include "base/bytes.h"

namespace metacomm {

// XXH3-64; equal on every architecture.
uint64_t ComputeChecksum(ByteView bytes, uint64_t seed = 0);

}  // namespace metacomm
