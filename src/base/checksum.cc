#include "base/checksum.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace metacomm {

uint64_t ComputeChecksum(ByteView bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace metacomm
