#include "table/input/text.h"

#include <fmt/format.h>
#include <iconv.h>

#include <algorithm>
#include <cstdint>

#include "base/error.h"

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

}  // namespace

std::string ToLowerCase(std::string_view text) {
  std::string result(text);
  for (char& byte : result) {
    if (byte >= 'A' && byte <= 'Z') byte += 'a' - 'A';
  }
  return result;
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

std::string QuoteText(std::string_view text) {
  constexpr size_t kShownSize = 60;
  return fmt::format("'{}{}'", EscapeUnprintable(text.substr(0, kShownSize)),
                     text.size() > kShownSize ? "..." : "");
}

bool ConvertToUtf8(std::string_view text, const std::string& encoding, std::string& converted) {
  iconv_t converter = iconv_open("UTF-8", encoding.c_str());
  if (converter == reinterpret_cast<iconv_t>(-1))
    throw Error(ErrorCode::kInvalidArgument, "--table-encoding: unknown encoding " + encoding);
  converted.assign(text.size() * (encoding == "UTF-8" ? 1 : 3), '\0');
  char* input = const_cast<char*>(text.data());
  char* output = converted.data();
  size_t input_size = text.size();
  size_t output_size = converted.size();
  iconv(converter, &input, &input_size, &output, &output_size);
  iconv_close(converter);
  converted.resize(converted.size() - output_size);
  return input_size == 0;
}

std::string_view RemoveFileMarks(std::string_view text) {
  if (text.starts_with("\ufeff")) text.remove_prefix(3);
  if (text.ends_with('\x1a')) text.remove_suffix(1);
  return text;
}

NameIndex::NameIndex(std::vector<std::string> names) : names_(std::move(names)) {
  indices_by_lower_case_name_.reserve(names_.size());
  for (size_t index = 0; index < names_.size(); ++index) {
    indices_by_lower_case_name_[ToLowerCase(names_[index])].push_back(index);
    for (const unsigned char byte : names_[index]) bytes_[byte] = true;
    first_bytes_[static_cast<unsigned char>(names_[index][0])] = true;
  }
}

std::vector<size_t> NameIndex::ListMatches(std::string_view name) const {
  const auto entry = indices_by_lower_case_name_.find(ToLowerCase(name));
  if (entry == indices_by_lower_case_name_.end()) return {};
  std::vector<size_t> exact_matches = entry->second;
  std::erase_if(exact_matches, [&](size_t index) { return names_[index] != name; });
  return exact_matches.empty() ? entry->second : exact_matches;
}

std::optional<size_t> NameIndex::FindName(std::string_view name) const {
  const std::vector<size_t> matches = ListMatches(name);
  return matches.size() == 1 ? std::optional(matches[0]) : std::nullopt;
}

}  // namespace metacomm
