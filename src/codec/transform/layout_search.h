// Encoder only: finds the arrays of numbers in binary content. It knows no file format: it infers the layout
// from the differences between adjacent values, and from those between two members.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "datatype/abi.h"

namespace metacomm {

// Adjacent values of one format.
struct ValueRun {
  size_t offset = 0, size = 0;
  ScalarFormat format;
};

// Returns runs of `byte_order`, in order, after changing it if the other is clearly better. `content` is
// smaller than 1 GiB. `reference` is empty, or the content of another member, of the same size; what equals
// it is then left out.
std::vector<ValueRun> FindValueRuns(ByteView content, ByteView reference, ByteOrder& byte_order);

}  // namespace metacomm
