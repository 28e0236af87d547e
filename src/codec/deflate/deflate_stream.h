// Parses a deflate stream (RFC 1951) into its content and its compressor's decisions, and writes it back.
// zlib cannot do this: it hides the decisions, and other compressors and versions make different ones.
#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"

namespace metacomm {

constexpr uint32_t kMinMatchLength = 3, kMaxMatchLength = 258, kMaxMatchDistance = 32768;

struct DeflateMatch {
  uint32_t offset = 0;  // In the content.
  uint16_t length = 0, distance = 0;
};

struct DeflateBlock {
  enum Type : uint8_t { kStored, kFixed, kDynamic };
  static constexpr size_t kMaxHeaderSize = 600;

  Type type = kStored;
  size_t size = 0;  // Of its content.
  Bytes header;     // kDynamic: the bits that define the Huffman codes, padded with zeros.
};

struct DeflateStream {
  std::vector<DeflateBlock> blocks;
  std::vector<DeflateMatch> matches;  // In order. None crosses the end of a block.
  Bytes content;
};

// Limits the work and the memory that parsing takes, whether it succeeds or not. A byte of content costs 1.
constexpr size_t kDeflateBlockCost = 512;

// Parses a stream at the start of `input`, and removes it from there. Returns nullopt unless WriteDeflate
// restores it exactly, or if its cost exceeds `budget`, which it reduces.
std::optional<DeflateStream> ParseDeflate(ByteView& input, size_t& budget);
// The blocks must cover the content. Throws kProtocol if a header is malformed.
void WriteDeflate(const DeflateStream& stream, Bytes& output);

}  // namespace metacomm
