// Encoder only: finds the rows or records in a byte string.
#pragma once

#include "base/bytes.h"

namespace metacomm {

struct GridShape {
  static constexpr size_t kMaxRowSize = 8192, kMaxCellSize = 8;

  size_t row_size = 0;  // Or 0 for text.
  size_t cell_size = 1;
  bool has_classes = false;  // The bytes have few distinct values.
};

// The row size is the distance at which changes between adjacent cells recur most often.
GridShape DetectGridShape(ByteView bytes);

}  // namespace metacomm
