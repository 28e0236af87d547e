// Encoder only. A fragment of a result starts at a different offset in its file in each member, if the files
// before it vary in size.
#pragma once

#include "base/bytes.h"

namespace metacomm {

// Returns the offset in `reference` at which `content` probably starts, which may be negative, or 0 if no
// other is clearly better. Its magnitude is at most 32 KiB, and an eighth of the smaller size.
ptrdiff_t FindShift(ByteView content, ByteView reference);

}  // namespace metacomm
