#include <fmt/format.h>

#include <array>
#include <charconv>
#include <vector>

#include "datatype/float_value.h"
#include "datatype/scalar.h"

namespace metacomm {
namespace {

using Kind = FloatValue::Kind;

// A non-negative integer of any size, as little-endian digits of base 10^9.
class DecimalInteger {
 public:
  explicit DecimalInteger(Uint128 value) {
    for (int shift = 112; shift >= 0; shift -= 16) MultiplyAdd(1 << 16, (value >> shift).low & 0xffff);
  }

  // `base` is at most 5, so that base^13 fits in 32 bits.
  void MultiplyByPower(uint32_t base, int exponent) {
    while (exponent > 0) {
      uint32_t factor = 1;
      for (int step = 0; step < 13 && exponent > 0; ++step, --exponent) factor *= base;
      MultiplyAdd(factor, 0);
    }
  }

  // Adds or subtracts a value that is not larger than this one.
  void Add(const DecimalInteger& other, int sign) {
    digits_.push_back(0);
    int64_t carry = 0;
    for (size_t index = 0; index < digits_.size(); ++index) {
      const int64_t sum =
          carry + digits_[index] + (index < other.digits_.size() ? sign * int64_t{other.digits_[index]} : 0);
      carry = sum < 0 ? -1 : sum / kBase;
      digits_[index] = static_cast<uint32_t>(sum - carry * kBase);
    }
    while (!digits_.empty() && digits_.back() == 0) digits_.pop_back();
  }

  // The value must not be zero.
  std::string Format() const {
    std::string text = std::to_string(digits_.back());
    for (size_t index = digits_.size() - 1; index > 0; --index) {
      fmt::format_to(std::back_inserter(text), "{:09}", digits_[index - 1]);
    }
    return text;
  }

 private:
  static constexpr int64_t kBase = 1'000'000'000;

  void MultiplyAdd(uint64_t factor, uint64_t carry) {
    for (uint32_t& digit : digits_) {
      carry += digit * factor;
      digit = carry % kBase;
      carry /= kBase;
    }
    for (; carry != 0; carry /= kBase) digits_.push_back(carry % kBase);
  }

  std::vector<uint32_t> digits_;
};

// Appends integer * 2^exponent, in positional notation unless that needs many leading or trailing zeros.
void AppendExpansion(bool is_negative, DecimalInteger integer, int exponent, std::string& output) {
  integer.MultiplyByPower(exponent < 0 ? 5 : 2, std::abs(exponent));
  std::string digits = integer.Format();
  const int point_position = static_cast<int>(digits.size()) + std::min(exponent, 0);
  digits.erase(digits.find_last_not_of('0') + 1);
  const auto digit_count = static_cast<int>(digits.size());
  if (is_negative) output += '-';
  if (point_position < -5 || point_position > 40) {
    if (digit_count > 1) digits.insert(1, ".");
    output += fmt::format("{}e{:+03}", digits, point_position - 1);
  } else if (point_position <= 0) {
    output += "0." + std::string(-point_position, '0') + digits;
  } else if (point_position < digit_count) {
    output += digits.insert(point_position, ".");
  } else {
    output += digits + std::string(point_position - digit_count, '0');
  }
}

void AppendWideDoubleDouble(ByteOrder byte_order, const uint8_t* source, std::string& output) {
  const ScalarFormat part_format{Encoding::kBinary64, 8, byte_order};
  FloatValue high = DecodeFloat(part_format, source);
  FloatValue low = DecodeFloat(part_format, source + 8);
  if (high.exponent < low.exponent) std::swap(high, low);
  DecimalInteger sum(high.significand);
  sum.MultiplyByPower(2, high.exponent - low.exponent);
  sum.Add(DecimalInteger(low.significand), high.is_negative == low.is_negative ? 1 : -1);
  AppendExpansion(high.is_negative, sum, low.exponent, output);
}

void AppendNan(const FloatValue& value, Encoding encoding, std::string& output) {
  const int payload_bits = encoding == Encoding::kBinary32    ? 22
                           : encoding == Encoding::kX87       ? 62
                           : encoding == Encoding::kBinary128 ? 111
                                                              : 51;
  const Uint128 payload = (value.significand << 1) >> (128 - payload_bits);
  output += value.significand.high >> 63 != 0 ? "nan" : "snan";
  if (payload.high != 0) {
    output += fmt::format("(0x{:x}{:016x})", payload.high, payload.low);
  } else if (payload.low != 0) {
    output += fmt::format("(0x{:x})", payload.low);
  }
}

template <typename Number>
void AppendNumber(Number number, std::string& output) {
  std::array<char, 32> text;
  output.append(text.data(), std::to_chars(text.data(), text.data() + text.size(), number).ptr);
}

// Returns false, and appends nothing, for a NaN.
template <typename Float, typename Bits>
bool AppendShortest(ByteOrder byte_order, const uint8_t* source, std::string& output) {
  const auto number = std::bit_cast<Float>(static_cast<Bits>(LoadBits(source, sizeof(Bits), byte_order).low));
  if (__builtin_isnan(number)) return false;
  AppendNumber(number, output);
  return true;
}

}  // namespace

void AppendScalarText(ScalarFormat format, const uint8_t* source, std::string& output) {
  if (format.encoding == Encoding::kSigned) return AppendNumber(*ReadInt64(format, source), output);
  if (!format.is_float()) return AppendNumber(*ReadUint64(format, source), output);
  if (format.encoding == Encoding::kBinary32 &&
      AppendShortest<float, uint32_t>(format.byte_order, source, output))
    return;
  if (format.encoding == Encoding::kBinary64 &&
      AppendShortest<double, uint64_t>(format.byte_order, source, output))
    return;

  const FloatValue value = DecodeFloat(format, source);
  if (value.kind == Kind::kTooWide) return AppendWideDoubleDouble(format.byte_order, source, output);
  if (value.kind == Kind::kInvalid) {
    output += fmt::format("invalid(0x{:02x})", fmt::join(source, source + format.size, ""));
    return;
  }
  if (value.kind == Kind::kFinite && !value.significand.is_zero()) {
    return AppendExpansion(value.is_negative, DecimalInteger(value.significand), value.exponent, output);
  }
  if (value.is_negative) output += '-';
  if (value.kind == Kind::kNan) return AppendNan(value, format.encoding, output);
  output += value.kind == Kind::kInfinite ? "inf" : "0";
}

}  // namespace metacomm
