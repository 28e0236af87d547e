#include "datatype/scalar.h"

#include <gtest/gtest.h>

#include <cmath>
#include <limits>
#include <random>

#include "testing/datatype_support.h"

namespace metacomm {
namespace {

constexpr ScalarFormat MakeFloatFormat(Encoding encoding, ByteOrder byte_order = ByteOrder::kBig) {
  return {encoding, GetFloatSize(encoding), byte_order};
}
constexpr std::array kFloatEncodings{Encoding::kBinary32, Encoding::kBinary64, Encoding::kX87,
                                     Encoding::kBinary128, Encoding::kDoubleDouble};

std::string FormatScalar(ScalarFormat format, const void* source) {
  std::string text;
  AppendScalarText(format, static_cast<const uint8_t*>(source), text);
  return text;
}
std::string FormatHex(Encoding encoding, const std::string& hex) {
  return FormatScalar(MakeFloatFormat(encoding), ParseHex(hex).data());
}

// Draws values near the precision and range limits of the narrower formats.
long double DrawLongDouble(std::mt19937_64& random) {
  constexpr std::array kExponents{0, 127, -149, 1023, -1074, std::numeric_limits<long double>::min_exponent};
  const uint64_t significand = random() >> random() % 64;
  const int exponent = kExponents[random() % kExponents.size()] + static_cast<int>(random() % 90) - 70;
  return std::ldexp(static_cast<long double>(significand), exponent) * (random() % 2 == 0 ? 1 : -1);
}

TEST(ScalarTextTest, FormatsEveryKindOfValue) {
  EXPECT_EQ(FormatHex(Encoding::kBinary32, "3dcccccd"), "0.1");
  EXPECT_EQ(FormatHex(Encoding::kBinary32, "ffc00000"), "-nan");
  EXPECT_EQ(FormatHex(Encoding::kBinary32, "7f800005"), "snan(0x5)");
  EXPECT_EQ(FormatHex(Encoding::kBinary64, "8000000000000000"), "-0");
  EXPECT_EQ(FormatHex(Encoding::kX87, "ffff8000000000000000"), "-inf");
  EXPECT_EQ(FormatHex(Encoding::kX87, "3fff8000000000000001"),
            "1.000000000000000000108420217248550443400745280086994171142578125");
  EXPECT_EQ(FormatHex(Encoding::kX87, "3fff0000000000000001"), "invalid(0x3fff0000000000000001)");
  EXPECT_EQ(FormatHex(Encoding::kBinary128, "40059000000000000000000000000000"), "100");
  EXPECT_EQ(FormatHex(Encoding::kBinary128, "3feb0000000000000000000000000000"), "9.5367431640625e-07");
  EXPECT_EQ(FormatHex(Encoding::kDoubleDouble, "3ff0000000000000bfd0000000000000"), "0.75");
  // 2^130 - 1.
  EXPECT_EQ(FormatHex(Encoding::kDoubleDouble, "4810000000000000bff0000000000000"),
            "1361129467683753853853498429727072845823");
  EXPECT_EQ(FormatScalar({Encoding::kSigned, 8}, ParseHex("8000000000000000").data()),
            "-9223372036854775808");
  EXPECT_EQ(FormatScalar({Encoding::kUnsigned, 2, ByteOrder::kLittle}, ParseHex("feff").data()), "65534");
}

TEST(ScalarTest, ReadsNativeNumbersExactlyOrNotAtAll) {
  const Bytes all_ones(8, 0xff);
  EXPECT_EQ(ReadInt64({Encoding::kSigned, 2}, all_ones.data()), -1);
  EXPECT_EQ(ReadUint64({Encoding::kSigned, 2}, all_ones.data()), std::nullopt);
  EXPECT_EQ(ReadInt64({Encoding::kUnsigned, 8}, all_ones.data()), std::nullopt);
  EXPECT_EQ(ReadUint64({Encoding::kUnsigned, 8}, all_ones.data()), UINT64_MAX);
  EXPECT_EQ(ReadDouble({Encoding::kUnsigned, 8}, all_ones.data()), std::nullopt);
  EXPECT_EQ(ReadDouble({Encoding::kSigned, 8}, all_ones.data()), -1.0);
  EXPECT_EQ(ReadDouble(MakeFloatFormat(Encoding::kX87), ParseHex("3fffc000000000000000").data()), 1.5);
  EXPECT_EQ(ReadDouble(MakeFloatFormat(Encoding::kX87), ParseHex("3fff8000000000000001").data()),
            std::nullopt);
}

TEST(ScalarPropertyTest, NarrowingAndTextAgreeWithTheCompilerAndLibc) {
  const ScalarFormat native_format = GetScalarFormat(CType::kLongDouble, GetNativeAbi());
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 10000; ++trial) {
    const long double value = DrawLongDouble(random);
    const auto* const source = reinterpret_cast<const uint8_t*>(&value);
    const bool is_double = static_cast<double>(value) == value;
    ASSERT_EQ(ReadDouble(native_format, source), is_double ? std::optional<double>(value) : std::nullopt)
        << value;
    float narrow = 0;
    const bool is_float =
        ConvertScalar(native_format, source, MakeFloatFormat(Encoding::kBinary32, kNativeByteOrder),
                      reinterpret_cast<uint8_t*>(&narrow));
    ASSERT_EQ(is_float, static_cast<float>(value) == value) << value;
    ASSERT_EQ(narrow, is_float ? value : 0);
    if (trial % 10 == 0) {
      ASSERT_EQ(std::strtold(FormatScalar(native_format, source).c_str(), nullptr), value);
    }
  }
}

TEST(ScalarPropertyTest, AcceptedFloatsConvertBackToTheSameBits) {
  std::mt19937_64 random(2);
  int accepted_count = 0;
  for (int trial = 0; trial < 200000; ++trial) {
    // Double-double is not drawn as a source, because equal values can have unequal bits.
    const ScalarFormat source_format = MakeFloatFormat(kFloatEncodings[random() % 4]);
    const ScalarFormat other_format =
        MakeFloatFormat(kFloatEncodings[random() % 5], static_cast<ByteOrder>(random() % 2));
    std::array<uint8_t, 16> source{}, converted{}, restored{};
    for (size_t index = 1 + random() % source_format.size; index > 0; --index) source[index - 1] = random();
    if (random() % 2 == 0) source[0] = std::array<uint8_t, 4>{0x3f, 0xc0, 0x7f, 0x00}[random() % 4];
    if (!ConvertScalar(source_format, source.data(), other_format, converted.data())) continue;
    ++accepted_count;
    ASSERT_TRUE(ConvertScalar(other_format, converted.data(), source_format, restored.data()));
    ASSERT_EQ(restored, source);
  }
  EXPECT_GT(accepted_count, 50000);
}

}  // namespace
}  // namespace metacomm
