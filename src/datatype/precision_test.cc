#include "datatype/precision.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cfenv>
#include <cmath>
#include <random>

namespace metacomm {
namespace {

template <typename Float>
Float RoundOne(Float value, double step, ByteOrder byte_order = kNativeByteOrder,
               std::optional<Float> missing_value = {}) {
  const auto pack = [&](Float number) {
    const auto* first = reinterpret_cast<const uint8_t*>(&number);
    Bytes bytes(first, first + sizeof number);
    if (byte_order != kNativeByteOrder) std::ranges::reverse(bytes);
    return bytes;
  };
  const TypePtr scalar =
      Type::MakeScalar(sizeof(Float) == 4 ? CType::kFloat : CType::kDouble, Abi{.byte_order = byte_order});
  Bytes packed = pack(value);
  RoundToPrecision(
      *Type::MakeRecord({{"x", scalar, "", step, missing_value ? pack(*missing_value) : Bytes()}}), packed);
  if (byte_order != kNativeByteOrder) std::ranges::reverse(packed);
  std::ranges::copy(packed, reinterpret_cast<uint8_t*>(&value));
  return value;
}

TEST(PrecisionTest, RoundsHalfToEvenInEitherByteOrder) {
  for (const ByteOrder byte_order : {ByteOrder::kBig, ByteOrder::kLittle}) {
    EXPECT_EQ(RoundOne(0.375, 0.25, byte_order), 0.5);
    EXPECT_EQ(RoundOne(-0.625F, 0.25, byte_order), -0.5F);
    EXPECT_FALSE(std::signbit(RoundOne(-0.01, 0.25, byte_order)));
  }
}

// std::remainder subtracts the exact multiple.
TEST(PrecisionTest, EqualsExactArithmetic) {
  std::mt19937_64 random(1);
  for (int index = 0; index < 100'000; ++index) {
    const double step = index % 2 == 0 ? 0.001 : 0.3;
    const double value = index % 4 < 2 ? (static_cast<double>(random() % 20'000) + 0.5) * step
                                       : std::ldexp(static_cast<double>(static_cast<int64_t>(random())),
                                                    -static_cast<int>(random() % 80));
    ASSERT_EQ(RoundOne(value, step), value - std::remainder(value, step)) << value;
  }
  // 3 * step rounds to a double halfway between two floats, but is above it.
  const double step = std::nextafter((1 + 0x1p-24) / 3, 1);
  EXPECT_EQ(RoundOne(1.0F, step), 1 + 0x1p-23F);
}

TEST(PrecisionTest, KeepsSpecialValues) {
  EXPECT_TRUE(std::isnan(RoundOne<double>(NAN, 1)));
  EXPECT_EQ(RoundOne<float>(-INFINITY, 1), -INFINITY);
  EXPECT_EQ(RoundOne(1e308, 1e-10), 1e308);
  EXPECT_EQ(RoundOne(3.4e38F, 2e38), 3.4e38F);
  EXPECT_EQ(RoundOne<double>(-9999, 10, kNativeByteOrder, -9999), -9999);
  EXPECT_EQ(RoundOne<double>(-9999.25, 1, kNativeByteOrder, -9999), -9999.25);
}

TEST(PrecisionTest, IgnoresTheRoundingMode) {
  std::fesetround(FE_UPWARD);
  const double rounded = RoundOne(1.25, 1);
  EXPECT_EQ(std::fegetround(), FE_UPWARD);
  std::fesetround(FE_TONEAREST);
  EXPECT_EQ(rounded, 1);
}

TEST(PrecisionTest, IsPartOfTheDescriptionAndTheSignature) {
  const TypePtr series = Type::MakeVariableArray(Type::MakeScalar(CType::kFloat, Abi{}));
  const TypePtr exact = Type::MakeRecord({{"flow", series}});
  const TypePtr rounded = Type::MakeRecord({{"flow", series, "", 0.001, {}, {{"axis", "T"}}}});
  EXPECT_EQ(SerializeType(*exact)[0], 1);
  EXPECT_EQ(ParseType(SerializeType(*Type::MakeVariableArray(rounded)))->element()->fields()[0].precision,
            0.001);
  EXPECT_FALSE(HaveSameSignature(*exact, *rounded));
  EXPECT_EQ(DescribeType(*rounded), "{flow: float[] with precision 0.001}");
  EXPECT_THROW(Type::MakeRecord({{"flow", series, "", -1}}), Error);
  EXPECT_THROW(Type::MakeRecord({{"count", Type::MakeScalar(CType::kInt, Abi{}), "", 1}}), Error);
}

}  // namespace
}  // namespace metacomm
