// Arithmetic with about 106 bits and an unbounded exponent. It uses only operations on doubles, so unlike
// long double it gives the same bits on every ABI.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

namespace metacomm {

// Returns the rounded product and its error (Dekker), for doubles or for Lanes.
template <typename Number>
std::pair<Number, Number> MultiplyExactly(Number left, Number right) {
  const auto split = [](Number value) {
    const Number scaled = value * 134217729.0, high = scaled - (scaled - value);
    return std::pair(high, value - high);
  };
  const auto [left_high, left_low] = split(left);
  const auto [right_high, right_low] = split(right);
  const Number product = left * right;
  return {product, left_high * right_high - product + left_high * right_low + left_low * right_high +
                       left_low * right_low};
}

// (high + low) * 2^exponent, where `high` is that sum, rounded, and far from overflow and underflow.
struct WideFloat {
  double high = 0, low = 0;
  int exponent = 0;

  // Exact (Knuth).
  static WideFloat FromSum(double left, double right, int exponent) {
    const double sum = left + right, right_part = sum - left;
    return {sum, (left - (sum - right_part)) + (right - right_part), exponent};
  }
  // `value` is finite.
  static WideFloat FromDouble(double value) {
    WideFloat result;
    result.high = std::frexp(value, &result.exponent);
    return result;
  }

  double ToDouble() const { return std::ldexp(high, exponent); }
  double ComputeSquareRoot() const {
    const int remainder = exponent & 1;
    return std::ldexp(std::sqrt(high * (1 + remainder)), (exponent - remainder) / 2);
  }

  WideFloat operator-() const { return {-high, -low, exponent}; }
  WideFloat operator-(const WideFloat& other) const { return *this + -other; }
  WideFloat operator+(const WideFloat& other) const {
    if (high == 0 || other.high == 0) return high == 0 ? other : *this;
    const int common = std::max(exponent, other.exponent);
    const auto align = [=](double value, int own) {
      return own == common ? value : std::ldexp(value, own - common);
    };
    const WideFloat sum = FromSum(align(high, exponent), align(other.high, other.exponent), common);
    return FromSum(sum.high, sum.low + (align(low, exponent) + align(other.low, other.exponent)), common);
  }
  WideFloat operator*(const WideFloat& other) const {
    const auto [product, error] = MultiplyExactly(high, other.high);
    return FromSum(product, error + (high * other.low + low * other.high), exponent + other.exponent);
  }
  WideFloat operator/(const WideFloat& other) const {
    const double quotient = high / other.high;
    const auto [product, error] = MultiplyExactly(quotient, other.high);
    return FromSum(quotient, (high - product - error + low - quotient * other.low) / other.high,
                   exponent - other.exponent);
  }
  bool operator<(const WideFloat& other) const { return (*this - other).high < 0; }
};

}  // namespace metacomm
