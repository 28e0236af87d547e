#include "datatype/abi.h"

#include <algorithm>
#include <array>
#include <limits>
#include <set>
#include <type_traits>

#include "base/text.h"

namespace metacomm {
namespace {

// Selects the ABI property that determines a type's format.
enum class FormatRule : uint8_t { kFixed, kInt, kLong, kPointer, kWchar, kLongDouble, kReal16 };

struct CTypeTraits {
  std::string_view name;
  Encoding encoding;
  uint8_t size;
  FormatRule rule = FormatRule::kFixed;
};

// In the order of CType.
constexpr std::array<CTypeTraits, kCTypeCount> kCTypes{{
    {"byte", Encoding::kOpaque, 1},
    {"char", Encoding::kText, 1},
    {"signed char", Encoding::kSigned, 1},
    {"unsigned char", Encoding::kUnsigned, 1},
    {"_Bool", Encoding::kBool, 1},
    {"wchar_t", Encoding::kSigned, 4, FormatRule::kWchar},
    {"short", Encoding::kSigned, 2},
    {"unsigned short", Encoding::kUnsigned, 2},
    {"int", Encoding::kSigned, 0, FormatRule::kInt},
    {"unsigned int", Encoding::kUnsigned, 0, FormatRule::kInt},
    {"long", Encoding::kSigned, 0, FormatRule::kLong},
    {"unsigned long", Encoding::kUnsigned, 0, FormatRule::kLong},
    {"long long", Encoding::kSigned, 8},
    {"unsigned long long", Encoding::kUnsigned, 8},
    {"size_t", Encoding::kUnsigned, 0, FormatRule::kPointer},
    {"ptrdiff_t", Encoding::kSigned, 0, FormatRule::kPointer},
    {"time_t", Encoding::kSigned, 0, FormatRule::kLong},
    {"off_t", Encoding::kSigned, 0, FormatRule::kLong},
    {"int8_t", Encoding::kSigned, 1},
    {"uint8_t", Encoding::kUnsigned, 1},
    {"int16_t", Encoding::kSigned, 2},
    {"uint16_t", Encoding::kUnsigned, 2},
    {"int32_t", Encoding::kSigned, 4},
    {"uint32_t", Encoding::kUnsigned, 4},
    {"int64_t", Encoding::kSigned, 8},
    {"uint64_t", Encoding::kUnsigned, 8},
    {"float", Encoding::kBinary32, 4},
    {"double", Encoding::kBinary64, 8},
    {"long double", Encoding::kBinary128, 0, FormatRule::kLongDouble},
    {"float _Complex", Encoding::kBinary32, 4},
    {"double _Complex", Encoding::kBinary64, 8},
    {"long double _Complex", Encoding::kBinary128, 0, FormatRule::kLongDouble},
    {"logical(4)", Encoding::kBool, 4},
    {"real(16)", Encoding::kBinary128, 16, FormatRule::kReal16},
    {"complex(16)", Encoding::kBinary128, 16, FormatRule::kReal16},
}};

// In the order of Encoding.
constexpr std::array<std::string_view, 10> kEncodingNames{
    "byte", "text", "bool", "int", "uint", "binary32", "binary64", "x87", "binary128", "double_double"};

constexpr std::array<std::pair<std::string_view, Abi>, 5> kProfiles{{
    {"ppc32", {ByteOrder::kBig, 4, 4, 4, Encoding::kDoubleDouble, true}},
    {"x86_64", {ByteOrder::kLittle, 4, 8, 8, Encoding::kX87, true}},
    {"aarch64", {ByteOrder::kLittle, 4, 8, 8, Encoding::kBinary128, false}},
    {"s390x", {ByteOrder::kBig, 4, 8, 8, Encoding::kBinary128, true}},
    {"i686", {ByteOrder::kLittle, 4, 4, 4, Encoding::kX87, true}},
}};

template <typename Value>
Value ParseChoice(std::string_view key, std::string_view text,
                  std::initializer_list<std::pair<std::string_view, Value>> choices) {
  std::string names;
  for (const auto& [name, value] : choices) {
    if (name == text) return value;
    names += (names.empty() ? "" : ", ") + std::string(name);
  }
  throw Error(ErrorCode::kInvalidArgument, "invalid ABI: " + std::string(key) + " is '" + std::string(text) +
                                               "'; expected one of " + names);
}

void SetProperty(Abi& abi, std::string_view key, std::string_view value) {
  if (key == "byte_order") {
    abi.byte_order =
        ParseChoice<ByteOrder>(key, value, {{"big", ByteOrder::kBig}, {"little", ByteOrder::kLittle}});
  } else if (key == "int") {
    abi.int_size = ParseChoice<uint8_t>(key, value, {{"2", 2}, {"4", 4}, {"8", 8}});
  } else if (key == "long") {
    abi.long_size = ParseChoice<uint8_t>(key, value, {{"4", 4}, {"8", 8}});
  } else if (key == "pointer") {
    abi.pointer_size = ParseChoice<uint8_t>(key, value, {{"4", 4}, {"8", 8}});
  } else if (key == "long_double") {
    abi.long_double = ParseChoice<Encoding>(key, value,
                                            {{"binary64", Encoding::kBinary64},
                                             {"x87", Encoding::kX87},
                                             {"binary128", Encoding::kBinary128},
                                             {"double_double", Encoding::kDoubleDouble}});
  } else if (key == "wchar") {
    abi.is_wchar_signed = ParseChoice<bool>(key, value, {{"signed", true}, {"unsigned", false}});
  } else {
    throw Error(ErrorCode::kInvalidArgument,
                "invalid ABI: unknown key '" + std::string(key) +
                    "'; expected byte_order, int, long, pointer, long_double or wchar");
  }
}

}  // namespace

Abi GetNativeAbi() {
  constexpr int kDigits = std::numeric_limits<long double>::digits;
  static_assert(kDigits == 53 || kDigits == 64 || kDigits == 106 || kDigits == 113);
  static_assert(sizeof(wchar_t) == 4 && sizeof(bool) == 1 && sizeof(short) == 2 && sizeof(long long) == 8);
  return {.byte_order = kNativeByteOrder,
          .int_size = sizeof(int),
          .long_size = sizeof(long),
          .pointer_size = sizeof(void*),
          .long_double = kDigits == 53    ? Encoding::kBinary64
                         : kDigits == 64  ? Encoding::kX87
                         : kDigits == 106 ? Encoding::kDoubleDouble
                                          : Encoding::kBinary128,
          .is_wchar_signed = std::is_signed_v<wchar_t>};
}

Abi ParseAbi(std::string_view text) {
  if (text.empty() || text == "native") return GetNativeAbi();
  for (const auto& [name, abi] : kProfiles) {
    if (name == text) return abi;
  }
  Abi abi;
  std::set<std::string_view> keys;
  for (const std::string_view item : SplitText(text, ',')) {
    const size_t separator = item.find('=');
    if (separator == std::string_view::npos) {
      throw Error(ErrorCode::kInvalidArgument,
                  "invalid ABI '" + std::string(text) +
                      "': expected ppc32, x86_64, aarch64, s390x, i686 or a list of key=value");
    }
    const std::string_view key = TrimWhitespace(item.substr(0, separator));
    SetProperty(abi, key, TrimWhitespace(item.substr(separator + 1)));
    if (!keys.insert(key).second) {
      throw Error(ErrorCode::kInvalidArgument, "invalid ABI: duplicate key '" + std::string(key) + "'");
    }
  }
  if (abi.int_size > abi.long_size) {
    throw Error(ErrorCode::kInvalidArgument,
                "invalid ABI '" + std::string(text) + "': int is wider than long");
  }
  return abi;
}

std::string FormatAbi(const Abi& abi) {
  for (const auto& [name, profile] : kProfiles) {
    if (profile == abi) return std::string(name);
  }
  return std::string("byte_order=") + (abi.byte_order == ByteOrder::kBig ? "big" : "little") +
         ",int=" + std::to_string(abi.int_size) + ",long=" + std::to_string(abi.long_size) +
         ",pointer=" + std::to_string(abi.pointer_size) +
         ",long_double=" + GetFormatName(GetScalarFormat(CType::kLongDouble, abi)) +
         ",wchar=" + (abi.is_wchar_signed ? "signed" : "unsigned");
}

ScalarFormat GetScalarFormat(CType c_type, const Abi& abi) {
  const CTypeTraits& traits = kCTypes.at(static_cast<size_t>(c_type));
  ScalarFormat format{traits.encoding, traits.size, traits.size == 1 ? ByteOrder::kBig : abi.byte_order};
  switch (traits.rule) {
    case FormatRule::kFixed:
      break;
    case FormatRule::kInt:
      format.size = abi.int_size;
      break;
    case FormatRule::kLong:
      format.size = abi.long_size;
      break;
    case FormatRule::kPointer:
      format.size = abi.pointer_size;
      break;
    case FormatRule::kWchar:
      if (!abi.is_wchar_signed) format.encoding = Encoding::kUnsigned;
      break;
    case FormatRule::kLongDouble:
      format.encoding = abi.long_double;
      format.size = GetFloatSize(abi.long_double);
      break;
    case FormatRule::kReal16:
      if (abi.long_double == Encoding::kDoubleDouble) format.encoding = Encoding::kDoubleDouble;
      break;
  }
  return format;
}

size_t GetComponentCount(CType c_type) {
  return (c_type >= CType::kFloatComplex && c_type <= CType::kLongDoubleComplex) ||
                 c_type == CType::kComplex32
             ? 2
             : 1;
}

std::string_view GetCTypeName(CType c_type) { return kCTypes.at(static_cast<size_t>(c_type)).name; }

std::optional<CType> FindCType(std::string_view name) {
  const auto found = std::ranges::find(kCTypes, name, &CTypeTraits::name);
  if (found == kCTypes.end()) return std::nullopt;
  return static_cast<CType>(found - kCTypes.begin());
}

std::string GetFormatName(ScalarFormat format) {
  const std::string name(kEncodingNames.at(static_cast<size_t>(format.encoding)));
  return format.is_integer() ? name + std::to_string(8 * format.size) : name;
}

}  // namespace metacomm
