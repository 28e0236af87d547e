// Detects a text that was truncated within its last number, which leaves the count of values right.
#pragma once

#include <string_view>

namespace metacomm {

// True if `text` has no final line end, and its last number is shorter than the fixed format of the numbers
// above it.
bool EndsWithinNumber(std::string_view text);

}  // namespace metacomm
