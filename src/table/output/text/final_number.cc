#include "table/output/text/final_number.h"

#include <algorithm>
#include <optional>

namespace metacomm {
namespace {

constexpr size_t kSampleLineCount = 64;
constexpr std::string_view kDelimiters = " \t,;|";

// Removes and returns what follows the last of `separators`.
std::string_view TakeLastPart(std::string_view& text, std::string_view separators) {
  const std::string_view part = text.substr(text.find_last_of(separators) + 1);
  text.remove_suffix(part.size());
  text = text.substr(0, text.find_last_not_of(separators) + 1);
  return part;
}

// The part of `cell` from its decimal point on, or nullopt if it is no number.
std::optional<std::string_view> FindFraction(std::string_view cell) {
  if (cell.empty() || cell.find_first_not_of("0123456789+-.eEdD") != std::string_view::npos)
    return std::nullopt;
  return cell.substr(std::min(cell.find('.'), cell.size()));
}

// The shortest form of a number never has a final zero after its first decimal.
bool HasFixedFormat(std::string_view line, size_t fraction_size) {
  while (!line.empty()) {
    const std::string_view fraction = FindFraction(TakeLastPart(line, kDelimiters)).value_or("");
    const std::string_view decimals = fraction.substr(0, fraction.find_first_of("eEdD"));
    if (fraction.size() == fraction_size && decimals.size() > 2 && decimals.ends_with('0')) return true;
  }
  return false;
}

}  // namespace

bool EndsWithinNumber(std::string_view text) {
  const auto find_final_fraction = [](std::string_view line) {
    return FindFraction(TakeLastPart(line, kDelimiters));
  };
  const std::optional<std::string_view> last = find_final_fraction(TakeLastPart(text, "\r\n"));
  if (!last) return false;
  size_t line_count = 0;
  bool has_fixed_format = false;
  for (std::optional<size_t> size; line_count < kSampleLineCount && !text.empty(); ++line_count) {
    const std::string_view line = TakeLastPart(text, "\r\n");
    const std::optional<std::string_view> fraction = find_final_fraction(line);
    if (!fraction) break;
    // An integer may be a missing value.
    if (fraction->empty() && !last->empty()) continue;
    if (fraction->size() != size.value_or(fraction->size()) || fraction->size() <= last->size()) return false;
    size = fraction->size();
    has_fixed_format = has_fixed_format || HasFixedFormat(line, *size);
  }
  return line_count > 1 && has_fixed_format;
}

}  // namespace metacomm
