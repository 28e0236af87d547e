// The encoding of a tile's planes. A word, or its difference from the previous one, is split into its bit
// count, which zstd codes well, and its remaining bits, which are noise and are stored as they are.
#pragma once

#include <span>

#include "base/byte_stream.h"

namespace metacomm {

enum class PlaneContents : uint8_t { kNumbers, kCounts };

// The encodings of words and planes do not have their length.
class PlaneWriter : public ByteWriter {
 public:
  void WriteWords(std::span<const uint64_t> words);
  void WritePlane(std::span<const double> plane, PlaneContents contents);
  // Returns a compressed block.
  Bytes Finish();

 private:
  Bytes noise_;
};

// The constructor and the methods throw kProtocol.
class PlaneReader : public ByteReader {
 public:
  explicit PlaneReader(ByteView compressed);
  PlaneReader(const PlaneReader&) = delete;
  PlaneReader& operator=(const PlaneReader&) = delete;

  void ReadWords(std::span<uint64_t> words);
  void ReadPlane(PlaneContents contents, std::span<double> plane);

 private:
  const Bytes block_;
  ByteView noise_;
};

// A compressed block has a checksum, and is not empty. Damage throws kProtocol.
Bytes CompressBlock(ByteView bytes);
Bytes DecompressBlock(ByteView compressed);

}  // namespace metacomm
