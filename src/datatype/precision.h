// Rounds the fields that declare a precision (docs/conversion.md).
#pragma once

#include <cfloat>
#include <cmath>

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

// Returns the double that RoundToPrecision makes of `value` if that is a multiple of `precision` in decimal,
// such as 0.30000000000000004 for 0.3 and 0.1. Any other value, or a precision of zero, gives `value`.
inline double MatchRoundedValue(double value, double precision) {
  const double multiple = precision > 0 ? std::round(value / precision) * precision : value;
  return std::abs(multiple - value) <= 4 * DBL_EPSILON * std::abs(value) ? multiple : value;
}

}  // namespace metacomm
