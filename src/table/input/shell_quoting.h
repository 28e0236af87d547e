// Tells where a shell takes the characters of a cell for text.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace metacomm {

// kNone is also the inside of a substitution, and of a quoted script for another shell.
enum class ShellQuoting : uint8_t { kNone, kSingle, kDouble, kComment, kHereDocument };

// Returns the quoting of an insertion before each byte of `script`, and at its end.
std::vector<ShellQuoting> FindShellQuoting(std::string_view script);

// Whether a shell may interpret any character of `text` at such a position.
bool HasShellMetacharacter(std::string_view text, ShellQuoting quoting);

}  // namespace metacomm
