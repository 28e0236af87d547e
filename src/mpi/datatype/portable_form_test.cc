#include "mpi/datatype/portable_form.h"

#include <gmock/gmock.h>

#include <random>

namespace metacomm::mpi {
namespace {

Bytes Encode(const Type& type, const Bytes& packed) {
  Bytes portable(packed.size() / type.size() * GetPortableSize(type));
  EncodePortable(type, packed, portable.data());
  return portable;
}

TypePtr MakeScalar(CType c_type, const char* abi) { return Type::MakeScalar(c_type, ParseAbi(abi)); }

TEST(PortableFormTest, LongIsEightLittleEndianBytesOnEveryAbi) {
  const Bytes expected = {0xfe, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff};
  const Bytes narrow = {0xff, 0xff, 0xff, 0xfe};
  EXPECT_EQ(Encode(*MakeScalar(CType::kLong, "ppc32"), narrow), expected);
  EXPECT_EQ(Encode(*MakeScalar(CType::kLong, "x86_64"), expected), expected);
  EXPECT_EQ(DecodePortable(*MakeScalar(CType::kLong, "ppc32"), expected), narrow);
}

TEST(PortableFormTest, ExactlyTheBytesOfAnotherOriginAreRefused) {
  constexpr size_t kByteCount = 64;
  const TypePtr type = MakeScalar(CType::kByte, "x86_64");
  std::mt19937 generator(1);
  for (int round = 0; round < 200; ++round) {
    Bytes values(kByteCount), marked(2 * kByteCount);
    std::ranges::generate(values, std::ref(generator));
    EncodePortable(*type, values, marked.data(), PortableForm::kMarked);
    const size_t foreign_index = generator() % kByteCount, first = generator() % kByteCount;
    const size_t count = 1 + generator() % (kByteCount - first);
    marked[2 * foreign_index] ^= 1 + generator() % 255;
    const auto decode = [&] {
      return DecodePortable(*type, ByteView(marked).subspan(2 * first, 2 * count), PortableForm::kMarked);
    };
    if (foreign_index >= first && foreign_index < first + count) {
      EXPECT_THROW(decode(), Error);
    } else {
      EXPECT_THAT(decode(), testing::ElementsAreArray(&values[first], count));
    }
  }
}

TEST(PortableFormTest, ChecksumDependsOnValuesAndNotOnTheAbi) {
  const auto compute_checksum = [](CType c_type, const char* abi, const Bytes& packed) {
    return ComputePortableChecksum(MakeScalar(c_type, abi).get(), packed, 1);
  };
  const uint64_t expected = compute_checksum(CType::kLong, "x86_64", {5, 0, 0, 0, 0, 0, 0, 0});
  EXPECT_EQ(compute_checksum(CType::kLong, "ppc32", {0, 0, 0, 5}), expected);
  EXPECT_NE(compute_checksum(CType::kLong, "ppc32", {5, 0, 0, 0}), expected);
  EXPECT_EQ(
      compute_checksum(CType::kLongDouble, "ppc32", {0x3f, 0xf0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}),
      compute_checksum(CType::kLongDouble, "x86_64", {0, 0, 0, 0, 0, 0, 0, 0x80, 0xff, 0x3f}));
}

TEST(PortableFormTest, RefusalNamesTheValue) {
  const Bytes wide = {5, 0, 0, 0, 1, 0, 0, 0};
  EXPECT_THAT([&] { DecodePortable(*MakeScalar(CType::kLong, "ppc32"), wide); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("4294967301")));
}

TEST(PortableFormTest, KeepsADoubleDoubleThatNoOtherFormatHolds) {
  // 1 + 2^-200.
  const Bytes packed = {0x3f, 0xf0, 0, 0, 0, 0, 0, 0, 0x33, 0x70, 0, 0, 0, 0, 0, 0};
  const TypePtr type = MakeScalar(CType::kLongDouble, "ppc32");
  const Bytes portable = Encode(*type, packed);
  EXPECT_EQ(DecodePortable(*type, portable), packed);
  EXPECT_THROW(DecodePortable(*MakeScalar(CType::kLongDouble, "aarch64"), portable), Error);
}

TEST(PortableFormTest, RefusesBytesThatAreNotValuesOfTheType) {
  EXPECT_THROW(DecodePortable(*MakeScalar(CType::kLongDouble, "x86_64"), Bytes(17)), Error);
  EXPECT_THROW(DecodePortable(*MakeScalar(CType::kInt, "x86_64"), Bytes(6)), Error);
}

TEST(PortableFormTest, CountsTheScalarsOfAPartialValue) {
  const TypePtr record = Type::MakeRecord({{"", MakeScalar(CType::kChar, "ppc32")},
                                           {"", Type::MakeArray(MakeScalar(CType::kLong, "ppc32"), {2})}});
  EXPECT_EQ(GetPortableSize(*record), 17);
  EXPECT_EQ(GetPortableSize(*record, 5), 17 + 9);
  EXPECT_EQ(CountScalars(*record, 17 + 9), 5);
  EXPECT_EQ(CountScalars(*record, 17 + 5), std::nullopt);
}

}  // namespace
}  // namespace metacomm::mpi
