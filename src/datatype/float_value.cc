#include "datatype/float_value.h"

#include <algorithm>

namespace metacomm {
namespace {

using Kind = FloatValue::Kind;

constexpr Uint128 kOne = Uint128::From(1);

struct FloatLayout {
  int fraction_bits;
  int exponent_bits;
  bool has_integer_bit = false;  // x87 stores the leading significand bit.

  int exponent_shift() const { return fraction_bits + (has_integer_bit ? 1 : 0); }
  int special_exponent() const { return (1 << exponent_bits) - 1; }
  // The weight of the lowest significand bit of a subnormal is 2^minimum_exponent.
  int minimum_exponent() const { return 2 - (1 << (exponent_bits - 1)) - fraction_bits; }
};

constexpr FloatLayout kBinary64{52, 11};

FloatLayout GetLayout(Encoding encoding) {
  if (encoding == Encoding::kBinary32) return {23, 8};
  if (encoding == Encoding::kX87) return {63, 15, true};
  return encoding == Encoding::kBinary128 ? FloatLayout{112, 15} : kBinary64;
}

FloatValue DecodeBits(Uint128 bits, FloatLayout layout) {
  const uint64_t upper_bits = (bits >> layout.exponent_shift()).low;
  const bool is_negative = (upper_bits >> layout.exponent_bits) != 0;
  const int biased_exponent = static_cast<int>(upper_bits) & layout.special_exponent();
  const Uint128 fraction = bits.KeepLowBits(layout.fraction_bits);
  if (layout.has_integer_bit && (bits.low >> 63 != 0) != (biased_exponent != 0)) return {Kind::kInvalid};
  if (biased_exponent == layout.special_exponent()) {
    return {fraction.is_zero() ? Kind::kInfinite : Kind::kNan, is_negative,
            fraction << (128 - layout.fraction_bits)};
  }
  if (biased_exponent == 0) return MakeFiniteValue(is_negative, fraction, layout.minimum_exponent());
  return MakeFiniteValue(is_negative, fraction | kOne << layout.fraction_bits,
                         layout.minimum_exponent() + biased_exponent - 1);
}

std::optional<Uint128> EncodeBits(const FloatValue& value, FloatLayout layout) {
  int biased_exponent = 0;
  Uint128 fraction;
  if (value.kind == Kind::kInfinite || value.kind == Kind::kNan) {
    if (!(value.significand << layout.fraction_bits).is_zero()) return std::nullopt;
    biased_exponent = layout.special_exponent();
    fraction = value.significand >> (128 - layout.fraction_bits);
  } else if (value.kind != Kind::kFinite) {
    return std::nullopt;
  } else if (!value.significand.is_zero()) {
    const int normal_exponent = value.exponent + value.significand.bit_width() - 1 - layout.fraction_bits;
    const int lowest_bit_exponent = std::max(normal_exponent, layout.minimum_exponent());
    biased_exponent = std::max(normal_exponent - layout.minimum_exponent() + 1, 0);
    if (value.exponent < lowest_bit_exponent || biased_exponent >= layout.special_exponent())
      return std::nullopt;
    fraction =
        (value.significand << (value.exponent - lowest_bit_exponent)).KeepLowBits(layout.fraction_bits);
  }
  if (layout.has_integer_bit && biased_exponent != 0) fraction = fraction | kOne << layout.fraction_bits;
  const int upper_bits = (value.is_negative ? 1 << layout.exponent_bits : 0) | biased_exponent;
  return fraction | Uint128::From(upper_bits) << layout.exponent_shift();
}

FloatValue AddParts(FloatValue high, FloatValue low) {
  if (high.kind == Kind::kNan) return high;
  if (low.kind != Kind::kFinite) return {Kind::kInvalid};
  if (high.kind == Kind::kInfinite || low.significand.is_zero()) return high;
  if (high.significand.is_zero()) return low;
  if (high.exponent < low.exponent) std::swap(high, low);
  const int shift = high.exponent - low.exponent;
  if (high.significand.bit_width() + shift > 127) return {Kind::kTooWide};
  const Uint128 shifted = high.significand << shift;
  if (high.is_negative == low.is_negative) {
    return MakeFiniteValue(high.is_negative, shifted + low.significand, low.exponent);
  }
  if (shifted == low.significand) return {};
  return shifted > low.significand
             ? MakeFiniteValue(high.is_negative, shifted - low.significand, low.exponent)
             : MakeFiniteValue(low.is_negative, low.significand - shifted, low.exponent);
}

// Returns the value rounded to 53 bits (nearest, ties to even), and the remainder.
std::pair<FloatValue, FloatValue> SplitParts(const FloatValue& value) {
  const int excess_bits = value.significand.bit_width() - 53;
  if (value.kind != Kind::kFinite || excess_bits <= 0) return {value, {}};
  Uint128 high = value.significand >> excess_bits;
  Uint128 low = value.significand.KeepLowBits(excess_bits);
  const Uint128 half = kOne << (excess_bits - 1);
  const bool rounds_up = low > half || (low == half && (high.low & 1) != 0);
  if (rounds_up) {
    high = high + kOne;
    low = (kOne << excess_bits) - low;
  }
  return {MakeFiniteValue(value.is_negative, high, value.exponent + excess_bits),
          MakeFiniteValue(value.is_negative != rounds_up, low, value.exponent)};
}

}  // namespace

Uint128 LoadBits(const uint8_t* source, size_t size, ByteOrder byte_order) {
  Uint128 bits;
  for (size_t index = 0; index < size; ++index) {
    bits = bits << 8 | Uint128::From(source[byte_order == ByteOrder::kBig ? index : size - 1 - index]);
  }
  return bits;
}

void StoreBits(Uint128 bits, size_t size, ByteOrder byte_order, uint8_t* destination) {
  for (size_t index = 0; index < size; ++index, bits = bits >> 8) {
    destination[byte_order == ByteOrder::kBig ? size - 1 - index : index] = static_cast<uint8_t>(bits.low);
  }
}

FloatValue MakeFiniteValue(bool is_negative, Uint128 significand, int exponent) {
  if (significand.is_zero()) return {Kind::kFinite, is_negative};
  const int zero_count = significand.CountTrailingZeros();
  return {Kind::kFinite, is_negative, significand >> zero_count, exponent + zero_count};
}

FloatValue DecodeFloat(ScalarFormat format, const uint8_t* source) {
  if (format.encoding != Encoding::kDoubleDouble) {
    return DecodeBits(LoadBits(source, format.size, format.byte_order), GetLayout(format.encoding));
  }
  return AddParts(DecodeBits(LoadBits(source, 8, format.byte_order), kBinary64),
                  DecodeBits(LoadBits(source + 8, 8, format.byte_order), kBinary64));
}

bool EncodeFloat(const FloatValue& value, ScalarFormat format, uint8_t* destination) {
  if (format.encoding != Encoding::kDoubleDouble) {
    const auto bits = EncodeBits(value, GetLayout(format.encoding));
    if (bits) StoreBits(*bits, format.size, format.byte_order, destination);
    return bits.has_value();
  }
  const auto [high, low] = SplitParts(value);
  const auto high_bits = EncodeBits(high, kBinary64);
  const auto low_bits = EncodeBits(low, kBinary64);
  if (!high_bits || !low_bits) return false;
  StoreBits(*high_bits, 8, format.byte_order, destination);
  StoreBits(*low_bits, 8, format.byte_order, destination + 8);
  return true;
}

}  // namespace metacomm
