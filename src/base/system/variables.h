#pragma once

#include <unistd.h>

#include <map>
#include <string>

#include "base/text.h"

namespace metacomm {

using Variables = std::map<std::string, std::string>;  // Of an environment, by name.

// `entries` has "NAME=VALUE" entries, each followed by a zero byte.
inline Variables ParseVariables(std::string_view entries) {
  Variables variables;
  for (const std::string_view entry : SplitText(entries, '\0')) {
    if (const size_t offset = entry.find('='); offset != std::string_view::npos)
      variables[std::string(entry.substr(0, offset))] = entry.substr(offset + 1);
  }
  return variables;
}

// Those that this process has now.
inline Variables GetProcessVariables() {
  std::string entries;
  for (char** entry = environ; *entry != nullptr; ++entry) entries.append(*entry).push_back('\0');
  return ParseVariables(entries);
}

}  // namespace metacomm
