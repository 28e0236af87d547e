#include "table/input/shell_quoting.h"

#include <algorithm>
#include <cctype>
#include <cstdint>
#include <sstream>
#include <string>

namespace metacomm {
namespace {

// Returns the delimiter that `text`, which follows "<<", begins with.
std::string ParseHereDelimiter(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of("- \t"), text.size()));
  std::string delimiter(text.substr(0, text.find_first_of(" \t\n;&|<>()")));
  std::erase_if(delimiter,
                [](char character) { return character == '"' || character == '\'' || character == '\\'; });
  return delimiter;
}

// Marks the here-document that begins at `offset`, and returns the offset of the end of its last line.
size_t MarkHereDocument(std::string_view script, size_t offset, const std::string& delimiter,
                        std::vector<ShellQuoting>& quotings) {
  for (size_t end = 0; offset < script.size(); offset = end + 1) {
    end = std::min(script.find('\n', offset), script.size());
    const std::string_view line = script.substr(offset, end - offset);
    if (line.substr(std::min(line.find_first_not_of('\t'), line.size())) == delimiter) return end;
    const size_t text_size = std::min({line.find("$("), line.find('`'), line.size()});
    for (size_t index = 0; index <= text_size; ++index)
      quotings[offset + index] = ShellQuoting::kHereDocument;
  }
  return script.size();
}

// Whether the last line of `text` has a command that passes its argument to a shell.
bool ExpectsScript(std::string_view text) {
  std::istringstream words(std::string(text.substr(text.rfind('\n') + 1)));
  bool has_shell = false;
  for (std::string word; words >> word;) {
    if (word == "eval" || word == "trap" || word == "ssh" || word == "metacomm-rsh") return true;
    if (has_shell && word.starts_with('-') && word.ends_with('c')) return true;
    has_shell |= word.ends_with("sh") || word == "flock";
  }
  return false;
}

}  // namespace

std::vector<ShellQuoting> FindShellQuoting(std::string_view script) {
  std::vector<ShellQuoting> quotings(script.size() + 1);
  std::string closers;  // The characters that end the open constructs, the innermost last.
  std::string here_delimiter;
  bool is_inner_script = false;  // Of the latest quotes.
  for (size_t offset = 0; offset < script.size(); ++offset) {
    const char character = script[offset], closer = closers.empty() ? '\0' : closers.back();
    const bool is_literal = closer == '\'' || closer == '\n';
    if (closer == '\n') {
      quotings[offset] = ShellQuoting::kComment;
    } else if ((closer == '\'' || closer == '"') && !is_inner_script) {
      quotings[offset] = closer == '"' ? ShellQuoting::kDouble : ShellQuoting::kSingle;
    }
    if (!closers.empty() && character == closer) {
      closers.pop_back();
      if (closer != '\n') continue;
    } else if (is_literal) {
      continue;
    }
    const std::string_view rest = script.substr(offset);
    if (character == '\\') {
      ++offset;
    } else if (character == '`' || rest.starts_with("$(")) {
      closers += character == '`' ? '`' : ')';
      offset += character == '`' ? 0 : 1;
    } else if (closer == '"') {
      continue;
    } else if (character == '"' || character == '\'' || character == '(') {
      closers += character == '(' ? ')' : character;
      is_inner_script = ExpectsScript(script.substr(0, offset));
    } else if (character == '#' &&
               (offset == 0 || std::isspace(static_cast<uint8_t>(script[offset - 1])) != 0)) {
      closers += '\n';
    } else if (rest.starts_with("<<<")) {
      offset += 2;
    } else if (rest.starts_with("<<") && !closers.ends_with("))")) {
      here_delimiter = ParseHereDelimiter(rest.substr(2));
    } else if (character == '\n' && !here_delimiter.empty()) {
      offset = MarkHereDocument(script, offset + 1, here_delimiter, quotings);
      here_delimiter.clear();
    }
  }
  return quotings;
}

bool HasShellMetacharacter(std::string_view text, ShellQuoting quoting) {
  // By ShellQuoting.
  constexpr std::string_view kMetacharacters[] = {"", "'\n", "$`\\\"\n", "\n", "$`\\\n"};
  if (quoting != ShellQuoting::kNone)
    return text.find_first_of(kMetacharacters[static_cast<size_t>(quoting)]) != std::string_view::npos;
  return std::ranges::any_of(text, [](char character) {
    const auto byte = static_cast<uint8_t>(character);
    return byte < 0x80 && std::isalnum(byte) == 0 &&
           std::string_view("_.,:+-=@%/").find(character) == std::string_view::npos;
  });
}

}  // namespace metacomm
