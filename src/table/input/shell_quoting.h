// Tells where a shell takes the characters of a cell for text.
#pragma once

#include <string_view>
#include <vector>

namespace metacomm {

// Returns for each byte of `script`, and for its end, whether an insertion before it would be inside quotes,
// a comment or a here-document, and outside any substitution. There, only IsQuotedMetacharacter matters.
std::vector<bool> FindQuotedOffsets(std::string_view script);

bool IsShellMetacharacter(unsigned char byte);
bool IsQuotedMetacharacter(unsigned char byte);

}  // namespace metacomm
