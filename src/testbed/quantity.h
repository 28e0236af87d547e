// Quantities with units, as configuration files and fault schedules write them.
#pragma once

#include <string_view>

#include "base/clock.h"

namespace metacomm {

// Parses a non-negative number with the unit us, ms, s, m, min, h or d: "80ms", "1.5h".
// Throws kInvalidArgument.
Duration ParseDuration(std::string_view text);

// Parses a positive number with the unit bit/s, kbit/s, Mbit/s or Gbit/s, and returns bits per second.
// Throws kInvalidArgument.
double ParseBandwidth(std::string_view text);

}  // namespace metacomm
