#pragma once

#include "table/output/text/text_cells.h"

namespace metacomm {

// A formatter fills a cell with "#" if its value is too wide, so such a first cell looks like a comment.
// Throws InvalidOutput for a line that starts with "##", and that has the form of one of the text's rows
// (docs/internals/tables.md). `text` starts after the lines that `declaration` skips.
void CheckOverflowRows(const OutputDeclaration& declaration, const TextLayout& layout, std::string_view text);

[[noreturn]] void ThrowOverflowError(std::string_view cell, size_t line_number);

}  // namespace metacomm
