#include "datatype/scalar.h"

#include <algorithm>

#include "datatype/float_value.h"

namespace metacomm {
namespace {

struct IntegerValue {
  uint64_t bits;  // Sign-extended.
  bool is_negative;
};

IntegerValue LoadInteger(ScalarFormat format, const uint8_t* source) {
  const uint64_t bits = LoadBits(source, format.size, format.byte_order).low;
  const int sign_position = 8 * format.size - 1;
  if (format.encoding != Encoding::kSigned || bits >> sign_position == 0) return {bits, false};
  return {bits | UINT64_MAX << sign_position, true};
}

bool CanHold(ScalarFormat format, IntegerValue value) {
  if (format.encoding == Encoding::kBool) return value.bits <= 1;
  const uint64_t unsigned_maximum = UINT64_MAX >> (64 - 8 * format.size);
  if (format.encoding != Encoding::kSigned) return !value.is_negative && value.bits <= unsigned_maximum;
  return (value.is_negative ? ~value.bits : value.bits) <= unsigned_maximum / 2;
}

}  // namespace

bool ConvertScalar(ScalarFormat source_format, const uint8_t* source, ScalarFormat destination_format,
                   uint8_t* destination) {
  if (source_format == destination_format) {
    std::copy_n(source, source_format.size, destination);
    return true;
  }
  if (HaveSameBits(source_format, destination_format)) {
    const size_t word_size = source_format.encoding == Encoding::kDoubleDouble ? 8 : source_format.size;
    for (size_t offset = 0; offset < source_format.size; offset += word_size) {
      StoreBits(LoadBits(source + offset, word_size, source_format.byte_order), word_size,
                destination_format.byte_order, destination + offset);
    }
    return true;
  }
  if (source_format.is_float() != destination_format.is_float()) return false;
  if (source_format.is_float())
    return EncodeFloat(DecodeFloat(source_format, source), destination_format, destination);
  const IntegerValue value = LoadInteger(source_format, source);
  if (!CanHold(destination_format, value)) return false;
  StoreBits(Uint128::From(value.bits), destination_format.size, destination_format.byte_order, destination);
  return true;
}

std::optional<int64_t> ReadInt64(ScalarFormat format, const uint8_t* source) {
  if (format.is_float()) return std::nullopt;
  const IntegerValue value = LoadInteger(format, source);
  if (!value.is_negative && value.bits > INT64_MAX) return std::nullopt;
  return static_cast<int64_t>(value.bits);
}

std::optional<uint64_t> ReadUint64(ScalarFormat format, const uint8_t* source) {
  if (format.is_float()) return std::nullopt;
  const IntegerValue value = LoadInteger(format, source);
  if (value.is_negative) return std::nullopt;
  return value.bits;
}

std::optional<double> ReadDouble(ScalarFormat format, const uint8_t* source) {
  constexpr ScalarFormat kNativeDouble{Encoding::kBinary64, 8, kNativeByteOrder};
  double result = 0;
  auto* const destination = reinterpret_cast<uint8_t*>(&result);
  if (format.is_float()) {
    if (!ConvertScalar(format, source, kNativeDouble, destination)) return std::nullopt;
    return result;
  }
  const IntegerValue value = LoadInteger(format, source);
  const Uint128 magnitude = Uint128::From(value.is_negative ? -value.bits : value.bits);
  if (!EncodeFloat(MakeFiniteValue(value.is_negative, magnitude, 0), kNativeDouble, destination))
    return std::nullopt;
  return result;
}

}  // namespace metacomm
