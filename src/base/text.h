// Splitting, trimming and parsing of text.
#pragma once

#include <charconv>
#include <cstdlib>
#include <optional>
#include <string>
#include <vector>

namespace metacomm {

std::string_view TrimWhitespace(std::string_view text);
// Keeps empty parts.
std::vector<std::string_view> SplitText(std::string_view text, char separator);

// Replaces each control character that a terminal would interpret with "\xNN". Keeps tabs and line feeds.
std::string EscapeTerminalText(std::string_view text);

// Returns `fallback` if the variable is not set.
inline std::string GetEnvironmentVariable(const char* name, const char* fallback = "") {
  const char* value = std::getenv(name);
  return value != nullptr ? value : fallback;
}

// Parses all of `text` as a decimal number, with an optional sign; a float may also be "inf" or "nan".
// Returns nullopt for other text, and for a value outside the range of Number.
template <typename Number>
std::optional<Number> ParseNumber(std::string_view text) {
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  // For long double, libstdc++ 12 reads text such as "n" up to a NUL, beyond the end of the view.
  const std::conditional_t<std::is_same_v<Number, long double>, std::string, std::string_view> terminated(
      text);
  text = terminated;
  Number value{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return value;
}

}  // namespace metacomm
