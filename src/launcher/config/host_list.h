#pragma once

#include <string>
#include <vector>

namespace metacomm {

// Expands a pattern in Slurm's notation, such as "n[001-300,305]" or "rack[1-2]-node[0-7]". Leading zeros
// set the width. Throws kInvalidArgument if it is malformed, names more than 100,000 hosts, or has a
// character that a host name or address cannot have.
std::vector<std::string> ExpandHostPattern(std::string_view pattern);

// Returns `text`. Throws kInvalidArgument unless it is one host name or address.
std::string ParseSingleHost(const std::string& text);

}  // namespace metacomm
