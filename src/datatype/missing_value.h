// The comparison of an element with Field::missing_value.
#pragma once

#include <algorithm>
#include <cstdlib>
#include <limits>

#include "base/bytes.h"
#include "datatype/scalar.h"

namespace metacomm {

// Whether `element` is the `marker`, which may be empty. Floats are compared by value, so -0 is the marker 0.
// A marker has at most the precision of a double, so a wider float is rounded first.
inline bool IsMissingValue(ScalarFormat format, const uint8_t* element, ByteView marker) {
  if (marker.empty()) return false;
  if (std::equal(marker.begin(), marker.end(), element)) return true;
  if (!format.is_float()) return false;
  const auto round_to_double = [format](const uint8_t* source) {
    if (const std::optional<double> value = ReadDouble(format, source)) return *value;
    std::string text;
    AppendScalarText(format, source, text);
    char* end = nullptr;
    const double value = std::strtod(text.c_str(), &end);
    return *end == '\0' ? value : std::numeric_limits<double>::quiet_NaN();
  };
  return round_to_double(element) == round_to_double(marker.data());
}

}  // namespace metacomm
