// Splits text into the numbers that print back exactly, as arrays of binary64, and the text around them.
#pragma once

#include "codec/transform/number_groups.h"
#include "codec/transform/split_content.h"

namespace metacomm {

inline bool IsTextByte(uint8_t byte) { return byte >= ' ' || (byte >= '\t' && byte <= '\r'); }

// Requires IsTextByte for every byte. Use one `grouper` for a series of similar texts.
SplitContent SplitText(ByteView text, NumberGrouper& grouper);
// Throws kProtocol if `split` is malformed, or if the text would exceed `max_size`.
Bytes JoinText(const SplitContent& split, size_t max_size);

}  // namespace metacomm
