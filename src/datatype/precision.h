// Rounds the fields that declare a precision (docs/conversion.md).
#pragma once

#include "datatype/type.h"

namespace metacomm {

// The range leaves the intermediate values of the rounding far from overflow and underflow.
inline bool IsValidPrecision(double step) { return step >= 1e-200 && step <= 1e200; }
inline bool CanHavePrecision(ScalarFormat format) {
  return format.encoding == Encoding::kBinary32 || format.encoding == Encoding::kBinary64;
}

// In each field of `packed`, one value of `type`, whose precision is not zero: replaces each x by the float
// nearest to round-half-even(x / precision) * precision, in exact arithmetic. A value stays unchanged if it,
// or its replacement, is not finite or is the field's missing value.
void RoundToPrecision(const Type& type, std::span<uint8_t> packed);

}  // namespace metacomm
