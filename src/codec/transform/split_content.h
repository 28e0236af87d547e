// What a transform makes of a content, such as a file: the parts that repeat across members, and numbers.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "datatype/abi.h"

namespace metacomm {

struct SplitContent {
  static constexpr size_t kMaxArrayCount = 255;

  struct Array {
    // Arrays with equal keys and formats in successive contents are predicted from each other.
    uint64_t key = 0;
    ScalarFormat format;
    size_t row_length = 0;  // Or 0 if it is unknown.
    Bytes packed;
  };

  Bytes description;  // How to join the other parts.
  Bytes remainder;    // The content without the numbers.
  std::vector<Array> arrays;
};

}  // namespace metacomm
