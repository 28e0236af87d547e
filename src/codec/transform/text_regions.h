// Separates the long stretches of text in a content from its binary parts.
#pragma once

#include "base/bytes.h"

namespace metacomm {

struct TextRegions {
  Bytes description;  // Alternate sizes of binary and text. The rest of each follows.
  Bytes binary, text;
};

// Every byte of the text satisfies IsTextByte.
TextRegions SplitTextRegions(ByteView content);
// Throws kProtocol.
Bytes JoinTextRegions(const TextRegions& regions);

}  // namespace metacomm
