// Lossless compression of one block of results in the log (docs/internals/log-format.md#blocks). It is made
// for arrays of numbers, needs no type description, and gives the same bytes on every architecture.
#pragma once

#include "base/bytes.h"

namespace metacomm {

// The least that a reader reads and checks.
constexpr size_t kMaxLogBlockSize = 8192;
// The space that EncodeLogBlock needs for its output.
constexpr size_t kLogBlockBufferSize = 3 * kMaxLogBlockSize;

// Returns the size of the encoding, which is below block.size(), or 0 if the block does not compress.
size_t EncodeLogBlock(ByteView block, std::span<uint8_t, kLogBlockBufferSize> output);
// `block` has the original size. Throws kProtocol if `encoded` is malformed.
void DecodeLogBlock(ByteView encoded, std::span<uint8_t> block);

}  // namespace metacomm
