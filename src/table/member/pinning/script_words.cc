#include "table/member/pinning/script_words.h"

#include <algorithm>

#include "table/input/text.h"

namespace metacomm {
namespace {

constexpr std::string_view kSeparators = " \t\r;&|()<>`=:,[]{}'\"";
// Bounds the growth of a variable that includes itself.
constexpr size_t kMaxValueSize = 4096;

std::string_view GetLeadingName(std::string_view text) {
  return {text.begin(), std::ranges::find_if(
                            text, [](unsigned char byte) { return std::isalnum(byte) == 0 && byte != '_'; })};
}

}  // namespace

std::string ScriptWordReader::ExpandVariables(std::string_view line) const {
  std::string expanded;
  while (!line.empty()) {
    std::string name;
    if (line.starts_with("~/")) {
      name = "HOME";
      line.remove_prefix(1);
    } else if (line.starts_with('$')) {
      const bool has_brace = line.starts_with("${");
      line.remove_prefix(has_brace ? 2 : 1);
      name = GetLeadingName(line);
      line.remove_prefix(name.size());
      if (has_brace && line.starts_with('}')) line.remove_prefix(1);
      // The default value of "${NAME:-VALUE}" becomes another word.
      if (has_brace && line.starts_with(":-")) line.remove_prefix(2), expanded += ' ';
    } else {
      expanded += line.front();
      line.remove_prefix(1);
      continue;
    }
    const auto variable = variables_.find(name);
    const char* value = variable != variables_.end() ? variable->second.c_str() : std::getenv(name.c_str());
    // The directories of PATH are searched in any case.
    if (value != nullptr && name != "PATH") expanded += value;
  }
  return expanded;
}

std::vector<std::string> ScriptWordReader::ListWords(std::string_view text, bool is_shell) {
  std::vector<std::string> words;
  for (std::string_view line : SplitText(text, '\n')) {
    line = TrimWhitespace(line);
    if (line.starts_with("#!")) {
      line.remove_prefix(2);
    } else if (line.starts_with('#')) {
      continue;
    } else if (!is_shell) {
      line.remove_prefix(std::min(line.find_first_of("'\""), line.size()));
    } else if (line.starts_with("export ")) {
      line.remove_prefix(line.find(' ') + 1);
    }
    const std::string expanded = ExpandVariables(line);
    if (const std::string name(GetLeadingName(line)); is_shell && expanded.starts_with(name + '=')) {
      std::string& value = variables_[name] = expanded.substr(name.size() + 1, kMaxValueSize);
      std::erase_if(value, [](char byte) { return byte == '"' || byte == '\''; });
    }
    for (size_t begin = 0; begin < expanded.size();) {
      const size_t end = std::min(expanded.find_first_of(kSeparators, begin), expanded.size());
      if (end > begin) words.push_back(expanded.substr(begin, end - begin));
      begin = end + 1;
    }
    // A path in quotes may have spaces.
    for (const std::string_view part : SplitText(expanded, '"')) {
      if (part.starts_with('/')) words.emplace_back(part);
    }
  }
  return words;
}

}  // namespace metacomm
