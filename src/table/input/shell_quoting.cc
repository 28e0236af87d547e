#include "table/input/shell_quoting.h"

#include <algorithm>
#include <cctype>
#include <cstdint>
#include <string>

namespace metacomm {
namespace {

// Returns the delimiter that `text`, which follows "<<", begins with.
std::string ParseHereDelimiter(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of("- \t"), text.size()));
  std::string delimiter(text.substr(0, text.find_first_of(" \t\n;&|<>()")));
  std::erase_if(delimiter, IsQuotedMetacharacter);
  return delimiter;
}

// Marks the here-document that begins at `offset`, and returns the offset of the end of its last line.
size_t MarkHereDocument(std::string_view script, size_t offset, const std::string& delimiter,
                        std::vector<bool>& is_quoted) {
  for (size_t end = 0; offset < script.size(); offset = end + 1) {
    end = std::min(script.find('\n', offset), script.size());
    const std::string_view line = script.substr(offset, end - offset);
    if (line.substr(std::min(line.find_first_not_of('\t'), line.size())) == delimiter) return end;
    const size_t text_size = std::min({line.find("$("), line.find('`'), line.size()});
    for (size_t index = 0; index <= text_size; ++index) is_quoted[offset + index] = true;
  }
  return script.size();
}

}  // namespace

std::vector<bool> FindQuotedOffsets(std::string_view script) {
  std::vector<bool> is_quoted(script.size() + 1);
  std::string closers;  // The characters that end the open constructs, the innermost last.
  std::string here_delimiter;
  for (size_t offset = 0; offset < script.size(); ++offset) {
    const char character = script[offset], closer = closers.empty() ? '\0' : closers.back();
    const bool is_literal = closer == '\'' || closer == '\n';
    is_quoted[offset] = is_literal || closer == '"';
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
    } else if (character == '#' &&
               (offset == 0 || std::isspace(static_cast<uint8_t>(script[offset - 1])) != 0)) {
      closers += '\n';
    } else if (rest.starts_with("<<<")) {
      offset += 2;
    } else if (rest.starts_with("<<") && !closers.ends_with("))")) {
      here_delimiter = ParseHereDelimiter(rest.substr(2));
    } else if (character == '\n' && !here_delimiter.empty()) {
      offset = MarkHereDocument(script, offset + 1, here_delimiter, is_quoted);
      here_delimiter.clear();
    }
  }
  return is_quoted;
}

bool IsShellMetacharacter(unsigned char byte) {
  return byte < 0x80 && std::isalnum(byte) == 0 &&
         std::string_view("_.,:+-=@%/").find(static_cast<char>(byte)) == std::string_view::npos;
}

bool IsQuotedMetacharacter(unsigned char byte) {
  return std::string_view("$`\\\"'\n").find(static_cast<char>(byte)) != std::string_view::npos;
}

}  // namespace metacomm
