// Reads a text that is only numbers between whitespace in one pass, as the body of most grids is.
#pragma once

#include <cfloat>
#include <cstring>
#include <limits>
#include <optional>

#include "table/output/element_buffer.h"

namespace metacomm {

// A number of the form [-]DIGITS[.DIGITS][e[+-]DIGITS].
struct PlainDecimal {
  bool is_negative = false, is_integer = true;
  uint64_t mantissa = 0;
  int exponent = 0;

  // Reads it from `position` on. The text must have a byte after it. Returns false for too few or too many
  // digits.
  bool ReadFrom(const char*& position) {
    constexpr ptrdiff_t kMaxDigitCount = 18, kMaxExponentDigitCount = 3;
    const auto read_digits = [&](uint64_t& value) {
      const char* start = position;
      for (unsigned digit = 0; (digit = static_cast<uint8_t>(*position - '0')) < 10; ++position)
        value = 10 * value + digit;
      return position - start;
    };
    is_negative = *position == '-';
    position += is_negative ? 1 : 0;
    ptrdiff_t digit_count = read_digits(mantissa);
    if (*position == '.') {
      ++position;
      const ptrdiff_t decimal_count = read_digits(mantissa);
      digit_count += decimal_count;
      exponent = -static_cast<int>(decimal_count);
      is_integer = false;
    }
    if (digit_count == 0 || digit_count > kMaxDigitCount) return false;
    if (*position != 'e' && *position != 'E') return true;
    const int sign = *++position == '-' ? -1 : 1;
    position += *position == '-' || *position == '+' ? 1 : 0;
    uint64_t magnitude = 0;
    const ptrdiff_t exponent_digit_count = read_digits(magnitude);
    if (exponent_digit_count == 0 || exponent_digit_count > kMaxExponentDigitCount) return false;
    exponent += sign * static_cast<int>(magnitude);
    is_integer = false;
    return true;
  }

  // Returns the nearest Number, if one operation on exact operands gives it (Clinger, 1990). A double then
  // also keeps all digits.
  template <typename Number>
  std::optional<Number> ConvertExactly() const {
    if constexpr (std::is_integral_v<Number>) {
      if (!is_integer || mantissa > std::numeric_limits<Number>::max()) return std::nullopt;
      return is_negative ? -static_cast<Number>(mantissa) : static_cast<Number>(mantissa);
    } else {
      static constexpr double kPowers[] = {1e0,  1e1,  1e2,  1e3,  1e4,  1e5,  1e6,  1e7,
                                           1e8,  1e9,  1e10, 1e11, 1e12, 1e13, 1e14, 1e15,
                                           1e16, 1e17, 1e18, 1e19, 1e20, 1e21, 1e22};
      constexpr bool kIsFloat = std::is_same_v<Number, float>;
      constexpr uint64_t kMantissaLimit = kIsFloat ? 1 << 24 : 1'000'000'000'000'000;
      constexpr int kMaxExponent = kIsFloat ? 10 : 22;
      if (FLT_EVAL_METHOD != 0 || mantissa >= kMantissaLimit || std::abs(exponent) > kMaxExponent)
        return std::nullopt;
      const auto value = static_cast<Number>(static_cast<int64_t>(mantissa));
      const auto power = static_cast<Number>(kPowers[std::abs(exponent)]);
      const Number magnitude = exponent < 0 ? value / power : value * power;
      return is_negative ? -magnitude : magnitude;
    }
  }
};

// Number is float, double or a signed integer. `parse_cell` takes each cell that PlainDecimal cannot convert,
// and returns an optional Number. Returns nullopt if it does so, if there are more than `max_count` cells, or
// if `text` does not end with whitespace.
template <typename Number, typename CellParser>
std::optional<ElementBuffer> ReadPlainNumbers(std::string_view text, size_t max_count,
                                              CellParser parse_cell) {
  const auto is_whitespace = [](char byte) {
    return byte == ' ' || byte == '\n' || byte == '\r' || byte == '\t';
  };
  if (text.empty() || !is_whitespace(text.back())) return std::nullopt;
  ElementBuffer elements;
  elements.ResizeForOverwrite(max_count * sizeof(Number));
  uint8_t* destination = elements.data();
  const uint8_t* const destination_end = destination + elements.size();
  for (const char *position = text.data(), *end = position + text.size(); position < end; ++position) {
    if (is_whitespace(*position)) continue;
    const char* start = position;
    std::optional<Number> value;
    if (PlainDecimal decimal; decimal.ReadFrom(position) && is_whitespace(*position))
      value = decimal.ConvertExactly<Number>();
    if (!value) {
      position = std::find_if(position, end, is_whitespace);
      value = parse_cell(std::string_view(start, position));
    }
    if (!value || destination == destination_end) return std::nullopt;
    std::memcpy(destination, &*value, sizeof(Number));
    destination += sizeof(Number);
  }
  elements.ResizeForOverwrite(destination - elements.data());
  return elements;
}

}  // namespace metacomm
