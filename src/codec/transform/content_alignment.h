// Encoder only. A fragment of a result starts at a different offset in its file in each member, if the files
// before it vary in size.
#pragma once

#include "base/bytes.h"

namespace metacomm {

// Returns the number of bytes of `left` that differ from those of `right`, which is at least as long.
size_t CountChanges(ByteView left, ByteView right);
// Returns the offset in `reference` at which `content` probably starts, which may be negative, or 0 if no
// other is clearly better. Its magnitude is at most 32 KiB, and an eighth of the smaller size.
ptrdiff_t FindShift(ByteView content, ByteView reference);

}  // namespace metacomm
