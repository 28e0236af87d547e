// The permutations and differences that file formats apply to numbers before deflate.
#pragma once

#include <optional>

#include "base/byte_stream.h"

namespace metacomm {

// Any filter is invertible on any bytes.
struct ByteFilter {
  enum Kind : uint8_t {
    kNone,
    kShuffle,            // HDF5: the values' first bytes, then their second bytes, and so on.
    kTiffDifference,     // TIFF's predictor 2 on little-endian values: differences within a row.
    kTiffFloatingPoint,  // TIFF's predictor 3: each row is shuffled, top byte first, and its bytes are
                         // differenced.
  };

  Kind kind = kNone;
  uint8_t value_size = 1;     // 1, 2, 4 or 8.
  uint8_t channel_count = 1;  // The distance between the operands of a difference.
  uint32_t row_length = 1;    // In values.

  Bytes Apply(ByteView values) const;
  Bytes Revert(ByteView filtered) const;
  void Write(ByteWriter& writer) const;
  // Throws kProtocol.
  static ByteFilter Read(ByteReader& reader);
};

// Returns the filter that the first directory of a TIFF file declares, or nullopt if `file` is none.
std::optional<ByteFilter> ReadTiffFilter(ByteView file);
// Returns kShuffle or kNone. `filtered` has at least 16 bytes.
ByteFilter DetectShuffle(ByteView filtered);

}  // namespace metacomm
