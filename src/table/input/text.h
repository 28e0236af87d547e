// Text operations that table input, model output and export share.
#pragma once

#include <charconv>
#include <optional>
#include <string>
#include <vector>

namespace metacomm {

std::string_view TrimWhitespace(std::string_view text);
std::string ToLowerCase(std::string_view text);
// Keeps empty parts.
std::vector<std::string_view> SplitText(std::string_view text, char separator);
// The size of the longest prefix that is valid UTF-8.
size_t MeasureValidUtf8(std::string_view text);
// True for valid UTF-8 without control characters other than tab, line feed and carriage return.
bool IsPrintableText(std::string_view text);
// Replaces each byte that IsPrintableText rejects, and each carriage return, with "\xNN".
std::string EscapeUnprintable(std::string_view text);

// Returns the index of `name`, or else of the only name that differs from it in letter case alone.
std::optional<size_t> FindName(const std::vector<std::string>& names, std::string_view name);

// Parses all of `text` as a decimal number, with an optional sign; a float may also be "inf" or "nan".
// Returns nullopt for other text, and for a value outside the range of Number.
template <typename Number>
std::optional<Number> ParseNumber(std::string_view text) {
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  Number value{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return value;
}

}  // namespace metacomm
