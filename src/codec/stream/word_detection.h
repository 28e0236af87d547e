// Encoder only: finds the alignment of the numbers in a fragment.
#pragma once

#include "base/bytes.h"
#include "datatype/abi.h"

namespace metacomm {

// Returns the offset of the first whole value: the one at which the most significant bytes vary least.
size_t DetectPhase(ByteView bytes, ScalarFormat format);

}  // namespace metacomm
