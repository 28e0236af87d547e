#include "table/input/number_text.h"

#include <algorithm>

#include "table/input/text.h"

namespace metacomm {
namespace {

bool ConsumePrefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

void CopySign(std::string_view& text, std::string& output) {
  if (ConsumePrefix(text, "-") || ConsumePrefix(text, "\u2212")) {
    output += '-';
  } else if (ConsumePrefix(text, "+")) {
    output += '+';
  }
}

// Returns the number of digits.
size_t CopyDigits(std::string_view& text, std::string& output) {
  const size_t count =
      std::ranges::find_if(text, [](char byte) { return byte < '0' || byte > '9'; }) - text.begin();
  output += text.substr(0, count);
  text.remove_prefix(count);
  return count;
}

// Returns false if a group does not have three digits.
bool CopyDigitGroups(std::string_view& text, char decimal_mark, std::string& output) {
  for (const std::string_view separator :
       {decimal_mark == '.' ? "," : ".", " ", "'", "\u00a0", "\u202f", "\u2019"}) {
    if (!text.starts_with(separator)) continue;
    while (ConsumePrefix(text, separator)) {
      if (CopyDigits(text, output) != 3) return false;
    }
    break;
  }
  return true;
}

}  // namespace

bool NormalizeNumber(std::string_view text, char decimal_mark, std::string& normalized) {
  normalized.clear();
  CopySign(text, normalized);
  const bool has_leading_zero = text.starts_with('0');
  size_t digit_count = CopyDigits(text, normalized);
  if (digit_count >= 1 && digit_count <= 3 && !has_leading_zero &&
      !CopyDigitGroups(text, decimal_mark, normalized)) {
    return false;
  }
  if (ConsumePrefix(text, {&decimal_mark, 1})) {
    normalized += '.';
    digit_count += CopyDigits(text, normalized);
  }
  if (digit_count == 0) return false;
  if (text.empty()) return true;
  if (std::string_view("eEdD").find(text[0]) == std::string_view::npos) return false;
  normalized += text[0] == 'e' ? 'e' : 'E';
  text.remove_prefix(1);
  CopySign(text, normalized);
  return CopyDigits(text, normalized) > 0 && text.empty();
}

bool IsMissingValueMarker(std::string_view text) {
  constexpr std::string_view kMarkers[] = {"nan",  "inf",     "infinity", "na",    "n/a",    "null",
                                           "#n/a", "#div/0!", "#value!",  "#num!", "#name?", "#ref!"};
  if (text.starts_with('-') || text.starts_with('+')) text.remove_prefix(1);
  return std::ranges::count(kMarkers, ToLowerCase(text)) > 0;
}

}  // namespace metacomm
