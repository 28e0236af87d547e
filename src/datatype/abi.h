// C scalar types, and the formats in which an ABI represents them.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/error.h"

namespace metacomm {

// The values of these three enumerations are stored in type descriptions; append only.
enum class ByteOrder : uint8_t { kBig, kLittle };

constexpr ByteOrder kNativeByteOrder =
    std::endian::native == std::endian::big ? ByteOrder::kBig : ByteOrder::kLittle;

enum class Encoding : uint8_t {
  kOpaque,  // One uninterpreted byte.
  kText,    // One byte of text.
  kBool,    // 0 or 1.
  kSigned,  // Two's complement.
  kUnsigned,
  kBinary32,
  kBinary64,
  kX87,  // 10 bytes when packed.
  kBinary128,
  kDoubleDouble,  // Two binary64 values, the high part first in either byte order.
};

// Fortran's INTEGER(n), REAL(4), REAL(8) and REAL(10) are kInt8 to kInt64, kFloat, kDouble and kLongDouble.
enum class CType : uint8_t {
  kByte,
  kChar,
  kSignedChar,
  kUnsignedChar,
  kBool,
  kWchar,
  kShort,
  kUnsignedShort,
  kInt,
  kUnsignedInt,
  kLong,
  kUnsignedLong,
  kLongLong,
  kUnsignedLongLong,
  kSize,
  kPtrdiff,
  kTime,  // time_t and off_t have the size of long, as in a program built with default flags.
  kOffset,
  kInt8,
  kUint8,
  kInt16,
  kUint16,
  kInt32,
  kUint32,
  kInt64,
  kUint64,
  kFloat,
  kDouble,
  kLongDouble,
  kFloatComplex,
  kDoubleComplex,
  kLongDoubleComplex,
  kLogical,    // Fortran LOGICAL(4).
  kReal16,     // Fortran REAL(16): double-double where long double is, otherwise binary128.
  kComplex32,  // Two kReal16 components.
};
constexpr size_t kCTypeCount = static_cast<size_t>(CType::kComplex32) + 1;

// The packed representation of a real scalar, or of one component of a complex scalar.
struct ScalarFormat {
  Encoding encoding = Encoding::kOpaque;
  uint8_t size = 1;
  ByteOrder byte_order = ByteOrder::kBig;  // kBig if size is 1.

  bool is_integer() const { return encoding == Encoding::kSigned || encoding == Encoding::kUnsigned; }
  bool is_float() const { return encoding >= Encoding::kBinary32; }
  bool is_byte() const { return encoding <= Encoding::kText; }
  bool operator==(const ScalarFormat&) const = default;
};

// The packed size of a floating-point encoding.
constexpr uint8_t GetFloatSize(Encoding encoding) {
  return encoding == Encoding::kBinary32   ? 4
         : encoding == Encoding::kBinary64 ? 8
         : encoding == Encoding::kX87      ? 10
                                           : 16;
}

struct Abi {
  ByteOrder byte_order = ByteOrder::kLittle;
  uint8_t int_size = 4;
  uint8_t long_size = 8;
  uint8_t pointer_size = 8;
  Encoding long_double = Encoding::kX87;
  bool is_wchar_signed = true;
  bool operator==(const Abi&) const = default;
};

// The ABI that this program was compiled for.
Abi GetNativeAbi();
// Accepts a profile (ppc32, x86_64, aarch64, s390x, i686), "native" or "" for the native ABI, or a list such
// as "byte_order=big,int=4,long=4,pointer=4,long_double=double_double,wchar=signed" in which omitted keys
// have the values of x86_64. Throws kInvalidArgument.
Abi ParseAbi(std::string_view text);
// The profile name if there is one, otherwise the list. ParseAbi accepts the result.
std::string FormatAbi(const Abi& abi);

ScalarFormat GetScalarFormat(CType c_type, const Abi& abi);
// 2 for a complex type, otherwise 1.
size_t GetComponentCount(CType c_type);
// The C spelling, such as "unsigned long" or "double _Complex", and its inverse.
std::string_view GetCTypeName(CType c_type);
std::optional<CType> FindCType(std::string_view name);
// "int32", "uint8", "binary64", "x87", "double_double" and so on; without the byte order.
std::string GetFormatName(ScalarFormat format);

}  // namespace metacomm
