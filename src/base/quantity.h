// Durations, sizes and rates as users write and read them. Parsers throw kInvalidArgument with an example.
#pragma once

#include <cstdint>
#include <string>

#include "base/clock.h"

namespace metacomm {

// A non-negative decimal number and a unit: ns, us, ms, s, m or min, h, d. Example: "1.5s".
Duration ParseDuration(std::string_view text);
// Returns bytes. Units: B, kB, MB, GB, TB (powers of 1000), KiB, MiB, GiB, TiB (powers of 1024).
uint64_t ParseSize(std::string_view text);
// Returns bits per second. Units: bit/s, kbit/s, Mbit/s, Gbit/s (also written kb/s, Mb/s, Gb/s), or a unit of
// size followed by "/s".
double ParseBitRate(std::string_view text);

// Rounded for display: "80 ms", "12.5 s", "3 h 05 min"; "20.5 kB".
std::string FormatDuration(Duration duration);
std::string FormatSize(double byte_count);

}  // namespace metacomm
