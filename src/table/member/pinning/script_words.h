// Reads the possible paths from commands and scripts.
#pragma once

#include <map>
#include <string>
#include <vector>

namespace metacomm {

// Remembers the shell variables that the texts assign.
class ScriptWordReader {
 public:
  // In other languages than the shell's, paths are in quotes. An unknown variable becomes the empty text.
  std::vector<std::string> ListWords(std::string_view text, bool is_shell);

 private:
  std::string ExpandVariables(std::string_view line) const;

  std::map<std::string, std::string> variables_;
};

}  // namespace metacomm
