#include "base/text.h"

#include <fmt/format.h>

namespace metacomm {
namespace {

bool IsWhitespace(char byte) { return byte == ' ' || (byte >= '\t' && byte <= '\r'); }

}  // namespace

std::string_view TrimWhitespace(std::string_view text) {
  while (!text.empty() && IsWhitespace(text.front())) text.remove_prefix(1);
  while (!text.empty() && IsWhitespace(text.back())) text.remove_suffix(1);
  return text;
}

std::vector<std::string_view> SplitText(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  for (size_t end = 0; (end = text.find(separator)) != std::string_view::npos; text.remove_prefix(end + 1)) {
    parts.push_back(text.substr(0, end));
  }
  parts.push_back(text);
  return parts;
}

std::string EscapeTerminalText(std::string_view text) {
  std::string result;
  for (const unsigned char byte : text) {
    if (byte >= 0x80 && byte < 0xa0 && result.ends_with('\xc2')) {  // U+0080 to U+009F in UTF-8.
      result.pop_back();
    } else if ((byte >= 0x20 && byte != 0x7f) || byte == '\t' || byte == '\n') {
      result += static_cast<char>(byte);
      continue;
    }
    result += fmt::format("\\x{:02x}", byte);
  }
  return result;
}

}  // namespace metacomm
