#include "codec/transform/binary_layout.h"

#include <gtest/gtest.h>

#include "testing/file_samples.h"

namespace metacomm {
namespace {

// Fortran records of 500 values, each after a record of 13 characters, which shifts the alignment.
template <typename Value>
Bytes MakeRecords(std::span<const double> flows, ByteOrder byte_order, double scale) {
  ByteWriter file;
  const auto write_record = [&](ByteView record) {
    const Bytes marker = PackValues<int32_t>(std::array{static_cast<double>(record.size())}, byte_order);
    for (const ByteView part : {ByteView(marker), record, ByteView(marker)}) file.WriteRaw(part);
  };
  for (; !flows.empty(); flows = flows.subspan(500)) {
    write_record(AsBytes(std::string_view("         HEAD")));
    write_record(PackValues<Value>(flows.first(500), byte_order, scale));
  }
  return file.TakeBytes();
}

template <typename Value>
void ExpectCostOfBareValues(double scale) {
  const double bare_bit_count =
      MeasureFiles([&](const auto& flows) { return PackValues<Value>(flows, ByteOrder::kLittle, scale); });
  EXPECT_LT(bare_bit_count, sizeof(Value) == 8 ? 32 : 4);
  for (const ByteOrder byte_order : {ByteOrder::kLittle, ByteOrder::kBig}) {
    EXPECT_LT(MeasureFiles([&](const auto& flows) { return MakeRecords<Value>(flows, byte_order, scale); }),
              1.1 * bare_bit_count + 1)
        << sizeof(Value) << " bytes, order " << static_cast<int>(byte_order);
  }
}

TEST(BinaryLayoutTest, FindsValuesBetweenHeaders) {
  ExpectCostOfBareValues<float>(1);
  ExpectCostOfBareValues<double>(1);
  ExpectCostOfBareValues<int16_t>(1000);
  ExpectCostOfBareValues<int32_t>(-1e6);
}

TEST(BinaryLayoutTest, FindsValuesThatStartToVaryLater) {
  int member = 0;
  EXPECT_LT(MeasureFiles([&](std::vector<double> flows) {
              if (member++ < 4) std::fill(flows.begin() + 100, flows.end(), 0);
              return PackValues<float>(flows);
            }),
            5);
}

TEST(BinaryLayoutTest, AlignsContentsThatStartAtDifferentOffsets) {
  std::mt19937_64 random(1);
  ResultGenerator generator(2);
  const std::vector<double> coordinates = MakeFlows(generator, 300);
  EXPECT_LT(MeasureFiles([&](std::vector<double> flows) {
              flows.insert(flows.begin() + 1000, coordinates.begin(), coordinates.end());
              const Bytes file = PackValues<float>(flows);
              return Bytes(&file[random() % 64], &file[file.size() - 1 - random() % 64]);
            }),
            8);
}

TEST(BinaryLayoutTest, ReplacesALayoutThatHasBecomeWrong) {
  int member = 0;
  EXPECT_LT(MeasureFiles([&](const auto& flows) {
              Bytes file = PackValues<float>(flows);
              file.insert(member++ < 5 ? file.begin() : file.end(), 0);
              return file;
            }),
            10);
}

TEST(BinaryLayoutTest, TextOfVaryingSizeDoesNotShiftTheValues) {
  size_t line_count = 300;
  EXPECT_LT(MeasureFiles([&](const auto& flows) {
              ByteWriter file;
              for (size_t index = ++line_count; index > 0; --index)
                file.WriteRaw(AsBytes(std::string_view("converged\n")));
              file.WriteFixed(uint8_t{0});
              file.WriteRaw(PackValues<float>(flows));
              return file.TakeBytes();
            }),
            4);
}

}  // namespace
}  // namespace metacomm
