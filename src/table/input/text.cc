#include "table/input/text.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>

namespace metacomm {
namespace {

// Returns the size of the UTF-8 sequence at the start of the non-empty `text`, or 0 if it is invalid.
size_t MeasureCodePoint(std::string_view text) {
  const auto lead = static_cast<uint8_t>(text[0]);
  if (lead < 0x80) return 1;
  const size_t size = lead >= 0xf0 ? 4 : lead >= 0xe0 ? 3 : 2;
  if (lead < 0xc2 || lead > 0xf4 || text.size() < size) return 0;
  uint32_t code_point = lead & (0x7f >> size);
  for (const char byte : text.substr(1, size - 1)) {
    if ((byte & 0xc0) != 0x80) return 0;
    code_point = code_point << 6 | (byte & 0x3f);
  }
  constexpr uint32_t kMinimumBySize[] = {0, 0, 0x80, 0x800, 0x10000};
  const bool is_surrogate = code_point >= 0xd800 && code_point < 0xe000;
  return code_point >= kMinimumBySize[size] && code_point <= 0x10ffff && !is_surrogate ? size : 0;
}

bool IsControlCharacter(char byte) {
  return (static_cast<uint8_t>(byte) < 0x20 && byte != '\t' && byte != '\n' && byte != '\r') || byte == 0x7f;
}

bool IsWhitespace(char byte) { return byte == ' ' || (byte >= '\t' && byte <= '\r'); }

}  // namespace

std::string_view TrimWhitespace(std::string_view text) {
  while (!text.empty() && IsWhitespace(text.front())) text.remove_prefix(1);
  while (!text.empty() && IsWhitespace(text.back())) text.remove_suffix(1);
  return text;
}

std::string ToLowerCase(std::string_view text) {
  std::string result(text);
  for (char& byte : result) {
    if (byte >= 'A' && byte <= 'Z') byte += 'a' - 'A';
  }
  return result;
}

std::vector<std::string_view> SplitText(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  for (size_t end = 0; (end = text.find(separator)) != std::string_view::npos; text.remove_prefix(end + 1)) {
    parts.push_back(text.substr(0, end));
  }
  parts.push_back(text);
  return parts;
}

size_t MeasureValidUtf8(std::string_view text) {
  size_t offset = 0;
  while (offset < text.size()) {
    const size_t size = MeasureCodePoint(text.substr(offset));
    if (size == 0) break;
    offset += size;
  }
  return offset;
}

bool IsPrintableText(std::string_view text) {
  return std::ranges::none_of(text, IsControlCharacter) && MeasureValidUtf8(text) == text.size();
}

std::string EscapeUnprintable(std::string_view text) {
  std::string result;
  while (!text.empty()) {
    const size_t size = IsControlCharacter(text[0]) || text[0] == '\r' ? 0 : MeasureCodePoint(text);
    if (size == 0) {
      result += fmt::format("\\x{:02x}", static_cast<uint8_t>(text[0]));
    } else {
      result += text.substr(0, size);
    }
    text.remove_prefix(std::max<size_t>(size, 1));
  }
  return result;
}

std::optional<size_t> FindName(const std::vector<std::string>& names, std::string_view name) {
  if (const auto match = std::ranges::find(names, name); match != names.end()) return match - names.begin();
  const std::string lower_name = ToLowerCase(name);
  const auto is_match = [&](const std::string& other) { return ToLowerCase(other) == lower_name; };
  if (std::ranges::count_if(names, is_match) != 1) return std::nullopt;
  return std::ranges::find_if(names, is_match) - names.begin();
}

}  // namespace metacomm
