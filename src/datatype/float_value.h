// Floating-point values as integers, so that no conversion depends on the FPU. Internal to datatype.
#pragma once

#include <bit>
#include <compare>

#include "datatype/abi.h"

namespace metacomm {

// 32-bit targets have no built-in 128-bit integer.
struct Uint128 {
  uint64_t high = 0;
  uint64_t low = 0;

  static constexpr Uint128 From(uint64_t value) { return {0, value}; }
  bool is_zero() const { return (high | low) == 0; }
  int bit_width() const {
    return static_cast<int>(high != 0 ? 64 + std::bit_width(high) : std::bit_width(low));
  }
  int CountTrailingZeros() const { return low != 0 ? std::countr_zero(low) : 64 + std::countr_zero(high); }
  // `count` is in [0, 128].
  Uint128 KeepLowBits(int count) const { return *this << (128 - count) >> (128 - count); }

  Uint128 operator<<(int shift) const {
    if (shift >= 64) return {shift >= 128 ? 0 : low << (shift - 64), 0};
    return shift == 0 ? *this : Uint128{high << shift | low >> (64 - shift), low << shift};
  }
  Uint128 operator>>(int shift) const {
    if (shift >= 64) return {0, shift >= 128 ? 0 : high >> (shift - 64)};
    return shift == 0 ? *this : Uint128{high >> shift, low >> shift | high << (64 - shift)};
  }
  Uint128 operator|(Uint128 other) const { return {high | other.high, low | other.low}; }
  Uint128 operator+(Uint128 other) const {
    return {high + other.high + (low + other.low < low), low + other.low};
  }
  Uint128 operator-(Uint128 other) const { return {high - other.high - (low < other.low), low - other.low}; }
  auto operator<=>(const Uint128&) const = default;
};

// Read and write an unsigned integer of up to 16 bytes.
Uint128 LoadBits(const uint8_t* source, size_t size, ByteOrder byte_order);
void StoreBits(Uint128 bits, size_t size, ByteOrder byte_order, uint8_t* destination);

struct FloatValue {
  enum class Kind : uint8_t {
    kFinite,  // significand * 2^exponent; the significand is odd or zero.
    kInfinite,
    kNan,  // The significand holds the quiet bit and the payload, left-aligned.
    kInvalid,
    kTooWide,  // A double-double whose parts are too far apart for any other format.
  };
  Kind kind = Kind::kFinite;
  bool is_negative = false;
  Uint128 significand;
  int exponent = 0;
};

FloatValue MakeFiniteValue(bool is_negative, Uint128 significand, int exponent);
FloatValue DecodeFloat(ScalarFormat format, const uint8_t* source);
// Returns false, and writes nothing, unless `format` holds the value exactly.
bool EncodeFloat(const FloatValue& value, ScalarFormat format, uint8_t* destination);

}  // namespace metacomm
