#pragma once

#include <functional>

#include "datatype/type.h"

namespace metacomm {

struct DecodedArray {
  std::string name;  // Arrays with equal names have equal shapes.
  TypePtr scalar;
  Bytes elements, missing_value;
};

// Returns the arrays of a binary file in a result, or none if it cannot read that file. Must be thread-safe.
using ResultFileDecoder = std::function<std::vector<DecodedArray>(ByteView contents)>;

}  // namespace metacomm
