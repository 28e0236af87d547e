// Numbers as spreadsheets and Fortran programs write them.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace metacomm {

// Reads `text` as a number with `decimal_mark` ('.' or ','). Accepts digits grouped in threes by the other
// mark, a space or an apostrophe; a D exponent; and the Unicode minus sign. If it is one, sets `normalized`
// to the same digits with a decimal point, no groups and an E exponent, and returns true.
bool NormalizeNumber(std::string_view text, char decimal_mark, std::string& normalized);

// For a number with `decimal_mark`: true if its groups could also be the items of a list, as in "128,256" and
// "100 200". A group with a leading zero, or "1,200.5" as spreadsheets write it, shows that they are not.
bool MayBeList(std::string_view text, char decimal_mark);

// Returns `cell` as the text of a real number of at most `width` bytes that denotes the same double. It has a
// decimal point, without which Fortran's F, E and G descriptors scale a value. Returns nullopt if `cell` is
// no number with a decimal point as its mark, or if no such text is short enough.
std::optional<std::string> FormatRealField(std::string_view cell, size_t width);
// Returns a real number such as "1e2" as the text of an integer, or nullopt unless it is exactly one.
std::optional<std::string> FormatAsInteger(std::string_view cell);
// Returns the value of `cell` with as many significant digits as FormatRealField can write in `width` bytes.
std::optional<std::string> RoundToField(std::string_view cell, size_t width);

// What the text of a number is, in the form that NormalizeNumber gives or with a D exponent. An integer with
// a leading zero, such as the gauge number 07152000, is an identifier.
enum class CellKind : uint8_t { kText, kInteger, kReal };
CellKind ClassifyCell(std::string_view cell);

// True for "nan", "inf", "NA", "#N/A", "#DIV/0!" and the like.
bool IsMissingValueMarker(std::string_view text);

}  // namespace metacomm
