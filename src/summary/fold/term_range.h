// Bounds on the bits of some numbers, from which follow the digits that their exact sum needs.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>

namespace metacomm {

// Of the numbers that are neither 0 nor NaN.
struct MagnitudeSurvey {
  double minimum = HUGE_VAL, maximum = 0;
  uint64_t bits = 0;  // Those that are set in any of the doubles.

  void AddNumber(double number) {
    if (number == 0 || std::isnan(number)) return;
    minimum = std::min(minimum, std::abs(number));
    maximum = std::max(maximum, std::abs(number));
    bits |= std::bit_cast<uint64_t>(number);
  }
};

// Each term that is not 0 has a magnitude from 2^bottom to 2^top, is a multiple of 2^lowest, and has at most
// bit_count significant bits.
struct TermRange {
  static constexpr int kDoubleBitCount = 53;

  int top = 0, bottom = 0, lowest = 0, bit_count = 1;

  // The survey has a number, and all are normal and finite.
  static TermRange FromSurvey(const MagnitudeSurvey& survey) {
    const int bit_count = kDoubleBitCount - std::countr_zero(survey.bits | uint64_t{1} << 52);
    const int bottom = std::ilogb(survey.minimum);
    return {std::ilogb(survey.maximum) + 1, bottom, bottom - bit_count + 1, bit_count};
  }

  bool HasExactProducts(const TermRange& other) const {
    return bit_count + other.bit_count <= kDoubleBitCount;
  }
  // Of the rounded products, and of their rounding errors.
  TermRange GetProductRange(const TermRange& other) const {
    return {top + other.top, bottom + other.bottom,
            std::max(lowest + other.lowest, bottom + other.bottom - kDoubleBitCount + 1),
            std::min(bit_count + other.bit_count, kDoubleBitCount)};
  }
  TermRange GetErrorRange(const TermRange& other) const {
    const int error_lowest = lowest + other.lowest;
    return {std::max(top + other.top - kDoubleBitCount, error_lowest), error_lowest, error_lowest,
            kDoubleBitCount};
  }
};

}  // namespace metacomm
