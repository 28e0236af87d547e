// Numbers as spreadsheets and Fortran programs write them.
#pragma once

#include <string>

namespace metacomm {

// Reads `text` as a number with `decimal_mark` ('.' or ','). Accepts digits grouped in threes by the other
// mark, a space or an apostrophe; a D exponent; and the Unicode minus sign. If it is one, sets `normalized`
// to the same digits with a decimal point, no groups and an E exponent, and returns true.
bool NormalizeNumber(std::string_view text, char decimal_mark, std::string& normalized);

// True for "nan", "inf", "NA", "#N/A", "#DIV/0!" and the like.
bool IsMissingValueMarker(std::string_view text);

}  // namespace metacomm
