#include "codec/transform/number_style.h"

#include <algorithm>
#include <cfloat>
#include <charconv>
#include <cmath>

namespace metacomm {
namespace {

constexpr std::string_view kExponentCharacters = "eED";
constexpr size_t kMaxNumberSize = 40;

// The magnitude is digits[0].digits[1]digits[2]... * 10^exponent.
struct Decimal {
  std::array<char, 40> buffer;
  std::string_view digits;
  int exponent = 0;
};

// `digit_count` is ignored for the shortest notations.
void ConvertToDecimal(double magnitude, Notation notation, int digit_count, Decimal& decimal) {
  char* const begin = decimal.buffer.data();
  char* const limit = begin + decimal.buffer.size();
  constexpr auto kFormat = std::chars_format::scientific;
  char* const end =
      notation == Notation::kShortest ? std::to_chars(begin, limit, magnitude, kFormat).ptr
      : notation == Notation::kShortestFloat
          ? std::to_chars(begin, limit, static_cast<float>(std::min<double>(magnitude, FLT_MAX)), kFormat).ptr
          : std::to_chars(begin, limit, magnitude, kFormat, std::max(digit_count, 1) - 1).ptr;
  const char* const exponent = end[-4] == 'e' ? end - 4 : end - 5;
  std::from_chars(exponent + (exponent[1] == '+' ? 2 : 1), end, decimal.exponent);
  if (begin[1] == '.') begin[1] = begin[0];
  decimal.digits = {begin + 1 == exponent ? begin : begin + 1, exponent};
}

char* AppendText(std::string_view text, char* output) { return std::ranges::copy(text, output).out; }

char* AppendExponent(int exponent, NumberStyle style, char* output) {
  *output++ = style.exponent_character;
  *output++ = exponent < 0 ? '-' : '+';
  exponent = std::abs(exponent);
  if (style.exponent_digit_count > 2 && exponent < 100) *output++ = '0';
  if (style.exponent_digit_count > 1 && exponent < 10) *output++ = '0';
  return std::to_chars(output, output + 3, exponent).ptr;
}

// Writes `integer_count` digits before the point, which is left out if no digit follows it.
char* AppendDigits(std::string_view digits, int integer_count, char* output) {
  if (integer_count <= 0)
    return AppendText(digits, std::fill_n(AppendText("0.", output), -integer_count, '0'));
  output = AppendText(digits.substr(0, integer_count), output);
  if (std::ssize(digits) <= integer_count)
    return std::fill_n(output, integer_count - std::ssize(digits), '0');
  *output++ = '.';
  return AppendText(digits.substr(integer_count), output);
}

char* AppendFixed(double magnitude, NumberStyle style, char* output) {
  char* end = std::to_chars(output, output + 56, magnitude, std::chars_format::fixed, style.precision).ptr;
  if (style.notation == Notation::kFixedPoint) *end++ = '.';
  if (style.notation != Notation::kTrimmed || style.precision == 0) return end;
  while (end[-1] == '0') --end;
  return end[-1] == '.' ? end - 1 : end;
}

char* AppendFloating(double magnitude, NumberStyle style, char* output) {
  Decimal decimal;
  ConvertToDecimal(magnitude, style.notation, style.precision + (style.notation == Notation::kScientific),
                   decimal);
  if (style.notation == Notation::kFortran)
    return AppendExponent(decimal.exponent + (magnitude != 0), style,
                          AppendDigits(decimal.digits, 0, output));
  if (style.notation != Notation::kScientific) {
    while (decimal.digits.size() > 1 && decimal.digits.back() == '0') decimal.digits.remove_suffix(1);
    const bool is_general = style.notation == Notation::kGeneral;
    if (decimal.exponent >= -4 && decimal.exponent < (is_general ? style.precision : 16)) {
      output = AppendDigits(decimal.digits, decimal.exponent + 1, output);
      return is_general || std::ssize(decimal.digits) > decimal.exponent + 1 ? output
                                                                             : AppendText(".0", output);
    }
  }
  return AppendExponent(decimal.exponent, style, AppendDigits(decimal.digits, 1, output));
}

}  // namespace

void WriteNumberStyle(NumberStyle style, ByteWriter& writer) {
  writer.WriteVarint(static_cast<uint8_t>(style.notation));
  writer.WriteVarint(style.precision);
  writer.WriteVarint(3 * kExponentCharacters.find(style.exponent_character) + style.exponent_digit_count - 1);
}

NumberStyle ReadNumberStyle(ByteReader& reader) {
  const auto notation =
      static_cast<Notation>(reader.ReadVarint(static_cast<uint8_t>(Notation::kShortestFloat)));
  const auto precision = static_cast<uint8_t>(reader.ReadVarint(NumberStyle::kMaxPrecision));
  const size_t exponent_form = reader.ReadVarint(3 * kExponentCharacters.size() - 1);
  return {notation, precision, kExponentCharacters[exponent_form / 3],
          static_cast<uint8_t>(exponent_form % 3 + 1)};
}

std::optional<ScannedNumber> ScanNumber(std::string_view text) {
  text = text.substr(0, kMaxNumberSize);
  ScannedNumber number;
  size_t position = text.starts_with('-');
  const auto skip_digits = [&](uint8_t& significant_count) {
    const size_t start = position;
    for (; position < text.size() && text[position] >= '0' && text[position] <= '9'; ++position)
      significant_count += significant_count != 0 || text[position] != '0';
    return static_cast<uint8_t>(position - start);
  };
  if (skip_digits(number.digit_count) == 0) return std::nullopt;
  const bool is_below_one = number.digit_count == 0;
  NumberStyle& style = number.style;
  if (position < text.size() && text[position] == '.') {
    ++position;
    style.precision = skip_digits(number.digit_count);
    if (style.precision == 0) style.notation = Notation::kFixedPoint;
  }
  std::array<char, kMaxNumberSize> copy;
  if (position + 2 < text.size() && (text[position + 1] == '+' || text[position + 1] == '-') &&
      kExponentCharacters.find(text[position]) != std::string_view::npos) {
    style.notation = is_below_one && number.digit_count != 0 ? Notation::kFortran : Notation::kScientific;
    style.exponent_character = text[position];
    if (style.exponent_character == 'D') {
      std::ranges::replace_copy(text, copy.begin(), 'D', 'e');
      text = {copy.data(), text.size()};
    }
    position += 2;
    uint8_t significant_count = 0;
    const uint8_t count = skip_digits(significant_count);
    if (count == 0 || count > 3) return std::nullopt;
    style.exponent_digit_count = significant_count == 3 ? 2 : count;
  }
  number.size = static_cast<uint8_t>(position);
  if (style.precision > NumberStyle::kMaxPrecision ||
      std::from_chars(text.begin(), text.begin() + position, number.value).ec != std::errc{})
    return std::nullopt;
  return number;
}

std::string_view PrintNumber(double value, NumberStyle style, NumberBuffer& buffer) {
  const bool is_fixed = style.notation <= Notation::kTrimmed;
  if (!(std::abs(value) <= (is_fixed ? 1e24 : DBL_MAX))) return {};
  char* output = buffer.data();
  if (std::signbit(value)) *output++ = '-';
  return {buffer.data(), (is_fixed ? AppendFixed : AppendFloating)(std::abs(value), style, output)};
}

}  // namespace metacomm
