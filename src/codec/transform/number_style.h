// The ways in which programs print a number. Printing is exact, so it is identical on every architecture.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "base/byte_stream.h"

namespace metacomm {

enum class Notation : uint8_t {
  kFixed,          // %.Pf
  kFixedPoint,     // %#.0f
  kTrimmed,        // %.Pf without trailing zeros
  kScientific,     // %.Pe
  kFortran,        // 0.123E+01, with P digits
  kGeneral,        // %.Pg
  kShortest,       // Python's repr
  kShortestFloat,  // The same for binary32
};

struct NumberStyle {
  static constexpr uint8_t kMaxPrecision = 24;

  Notation notation = Notation::kFixed;
  uint8_t precision = 0;
  char exponent_character = 'e';
  uint8_t exponent_digit_count = 2;  // The minimum, from 1 to 3.

  bool operator==(const NumberStyle&) const = default;
};

void WriteNumberStyle(NumberStyle style, ByteWriter& writer);
// Throws kProtocol.
NumberStyle ReadNumberStyle(ByteReader& reader);

struct ScannedNumber {
  double value = 0;
  NumberStyle style;  // The one with a fixed number of digits that the text suggests.
  uint8_t size = 0;
  uint8_t digit_count = 0;  // From the first nonzero digit.
};

// Reads the longest prefix of `text` that is a decimal number.
std::optional<ScannedNumber> ScanNumber(std::string_view text);

using NumberBuffer = std::array<char, 64>;

// Returns a part of `buffer`, which is empty if `value` is not finite or needs too many characters.
std::string_view PrintNumber(double value, NumberStyle style, NumberBuffer& buffer);

}  // namespace metacomm
