#include "ensemble/protocol/input_store.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "ensemble/protocol/messages.h"

namespace metacomm {
namespace {

void MakeInput(uint64_t unit_id, Bytes& output) {
  output.insert(output.end(), unit_id % 5, static_cast<uint8_t>(unit_id));
}

void ExpectInputs(const std::vector<InputBlock>& blocks, const RangeSet& expected_units) {
  EXPECT_EQ(GetUnits(blocks), expected_units);
  for (const InputBlock& block : blocks) {
    block.Validate();
    for (uint64_t unit_id = block.first_unit; unit_id < block.GetEndUnit(); ++unit_id) {
      Bytes expected;
      MakeInput(unit_id, expected);
      EXPECT_TRUE(std::ranges::equal(block.GetInput(unit_id), expected)) << "unit " << unit_id;
    }
  }
}

TEST(InputStoreTest, SelectsAcrossOverlappingBlocksAndPrunesWholeOnes) {
  InputStore store;
  for (const RangeSet& units : {RangeSet(10, 20), RangeSet(5, 30), RangeSet(40, 45)}) {
    for (const InputBlock& block : MakeInputBlocks(units, MakeInput)) store.Insert(block);
  }
  RangeSet expected_units(8, 30);
  expected_units.Insert(40, 42);
  ExpectInputs(store.Select({8, 42}), expected_units);
  store.Prune(RangeSet::Of(12));
  ExpectInputs(store.Select({0, 100}), {10, 20});
}

TEST(InputStoreTest, MessageWithInconsistentOffsetsIsRefused) {
  Lease lease{.inputs = MakeInputBlocks({0, 10}, MakeInput)};
  ExpectInputs(std::get<Lease>(DecodeMessage(EncodeMessage(lease).Join())).inputs, {0, 10});
  ++lease.inputs[0].end_offsets.back();
  EXPECT_THROW(DecodeMessage(EncodeMessage(lease).Join()), Error);
}

TEST(InputStoreTest, LargeInputsSurviveEncodingAndASingleOneIsNotCopied) {
  const auto make_block = [](uint64_t unit_id, size_t size) {
    return InputBlock{unit_id, 1, {}, Bytes(size, static_cast<uint8_t>(unit_id))};
  };
  const Assignment single{.inputs = {make_block(1, 5'000'000)}};
  EXPECT_EQ(EncodeMessage(single).tail.data(), single.inputs[0].payload.data());
  const Assignment mixed{.inputs = {make_block(1, 5'000'000), make_block(2, 7), make_block(3, 300'000)}};
  const SharedBytes encoded = EncodeMessage(mixed).Join();
  EXPECT_TRUE(Serialize(std::get<Assignment>(DecodeMessage(encoded))) == Serialize(mixed));
  EXPECT_THROW(DecodeMessage(encoded.Slice(0, encoded.size() - 1)), Error);
}

}  // namespace
}  // namespace metacomm
