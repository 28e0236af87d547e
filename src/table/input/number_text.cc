#include "table/input/number_text.h"

#include <algorithm>
#include <array>
#include <cmath>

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

size_t CountDigits(std::string_view text) {
  return std::ranges::find_if(text, [](char byte) { return byte < '0' || byte > '9'; }) - text.begin();
}

bool IsExponentLetter(char byte) { return byte == 'e' || byte == 'E' || byte == 'd' || byte == 'D'; }

// Returns the number of digits.
size_t CopyDigits(std::string_view& text, std::string& output) {
  const size_t count = CountDigits(text);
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

size_t FindExponent(std::string_view number) {
  return std::ranges::find_if(number, [](char byte) { return byte > '9'; }) - number.begin();
}

// Only for a cell that is not CellKind::kText.
std::optional<double> ParseRealCell(std::string_view cell) {
  if (const std::optional<double> value = ParseNumber<double>(cell)) return value;
  std::string normalized;
  return NormalizeNumber(cell, '.', normalized) ? ParseNumber<double>(normalized) : std::nullopt;
}

// The shorter of the fixed and the scientific form, such as ".125" or "1.2E-7".
std::string FormatShortestReal(double value) {
  std::array<char, 32> buffer{};
  std::string_view text(
      buffer.data(),
      std::to_chars(buffer.begin(), buffer.end(), std::abs(value), std::chars_format::scientific).ptr);
  const size_t exponent_offset = text.find('e');
  const int exponent = ParseNumber<int>(text.substr(exponent_offset + 1)).value();
  std::string digits(text.substr(0, exponent_offset));
  std::erase(digits, '.');
  const std::string scientific =
      digits.substr(0, 1) + '.' + digits.substr(1) + 'E' + std::to_string(exponent);
  if (exponent < 0) {
    digits.insert(0, -exponent - 1, '0').insert(0, 1, '.');
  } else {
    digits.resize(std::max<size_t>(digits.size(), exponent + 1), '0');
    digits.insert(exponent + 1, 1, '.');
  }
  return (std::signbit(value) ? "-" : "") + (digits.size() <= scientific.size() ? digits : scientific);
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
  if (!IsExponentLetter(text[0])) return false;
  normalized += text[0] == 'e' ? 'e' : 'E';
  text.remove_prefix(1);
  CopySign(text, normalized);
  return CopyDigits(text, normalized) > 0 && text.empty();
}

bool MayBeList(std::string_view text, char decimal_mark) {
  const size_t offset = text.find_first_of(decimal_mark == '.' ? ", " : " ");
  if (offset == std::string_view::npos) return false;
  const char separator = text[offset];
  if (text.find(std::string{separator, '0'}) != std::string_view::npos) return false;
  return text.find(decimal_mark) == std::string_view::npos || (separator == ' ' && decimal_mark == '.');
}

CellKind ClassifyCell(std::string_view cell) {
  if (cell.starts_with('-') || cell.starts_with('+')) cell.remove_prefix(1);
  const auto skip_digits = [&] {
    const size_t count = CountDigits(cell);
    cell.remove_prefix(count);
    return count;
  };
  const bool has_leading_zero = cell.size() > 1 && cell[0] == '0';
  size_t digit_count = skip_digits();
  if (cell.empty()) return digit_count == 0 || has_leading_zero ? CellKind::kText : CellKind::kInteger;
  if (ConsumePrefix(cell, ".")) digit_count += skip_digits();
  if (digit_count > 0 && !cell.empty() && IsExponentLetter(cell[0])) {
    cell.remove_prefix(cell.substr(1).starts_with('-') || cell.substr(1).starts_with('+') ? 2 : 1);
    digit_count = skip_digits();
  }
  return digit_count > 0 && cell.empty() ? CellKind::kReal : CellKind::kText;
}

std::optional<std::string> FormatRealField(std::string_view cell, size_t width) {
  if (ClassifyCell(cell) == CellKind::kText) return std::nullopt;
  std::string text(cell);
  if (cell.find('.') == std::string_view::npos)
    text.insert(FindExponent(cell), cell.size() + 2 <= width ? ".0" : ".");
  if (text.size() <= width) return text;
  const std::optional<double> value = ParseRealCell(cell);
  if (!value) return std::nullopt;
  text = FormatShortestReal(*value);
  return text.size() <= width ? std::optional(text) : std::nullopt;
}

std::optional<std::string> RoundToField(std::string_view cell, size_t width) {
  const std::optional<double> value =
      ClassifyCell(cell) == CellKind::kText ? std::nullopt : ParseRealCell(cell);
  if (!value) return std::nullopt;
  const int punctuation_size = std::signbit(*value) ? 2 : 1;
  for (int digit_count = static_cast<int>(std::min<size_t>(width, 18)) - punctuation_size; digit_count > 0;
       --digit_count) {
    std::array<char, 32> buffer{};
    std::string text(
        buffer.data(),
        std::to_chars(buffer.begin(), buffer.end(), *value, std::chars_format::general, digit_count).ptr);
    if (FormatRealField(text, width)) return text;
  }
  return std::nullopt;
}

std::optional<std::string> FormatAsInteger(std::string_view cell) {
  constexpr double kMaxExactInteger = 0x1p53;
  const std::optional<double> value = ParseRealCell(cell);
  if (!value || std::abs(*value) >= kMaxExactInteger || std::trunc(*value) != *value) return std::nullopt;
  return std::to_string(static_cast<int64_t>(*value));
}

bool IsMissingValueMarker(std::string_view text) {
  constexpr std::string_view kMarkers[] = {"nan", "inf", "infinity", "na", "n/a", "null", "#n/a"};
  // Spreadsheets translate the name of an error, but keep its punctuation.
  if (text.starts_with('#') && (text.ends_with('!') || text.ends_with('?')))
    return text.find(' ') == std::string_view::npos;
  if (text.starts_with('-') || text.starts_with('+')) text.remove_prefix(1);
  return std::ranges::count(kMarkers, ToLowerCase(text)) > 0;
}

}  // namespace metacomm
