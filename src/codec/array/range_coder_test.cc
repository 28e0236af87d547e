#include "codec/array/range_coder.h"

#include <gtest/gtest.h>

#include <random>

namespace metacomm {
namespace {

// Codes a seeded sequence of every kind of value, and checks that each comes back.
template <typename Coder>
void CodeSequence(Coder& coder, uint64_t seed, int length) {
  std::mt19937_64 random(seed);
  BitModel bits;
  SymbolModel symbols;
  IntegerModel integers;
  for (int step = 0; step < length; ++step) {
    const uint64_t value = random() >> random() % 64;
    const uint64_t input = Coder::kIsEncoder ? value : 0;
    const auto width = static_cast<int>(random() % 65);
    switch (random() % (1 + seed % 4)) {
      case 0:
        ASSERT_EQ(coder.CodeBit(bits, input % 50 == 1), value % 50 == 1);
        break;
      case 1:
        ASSERT_EQ(coder.CodeSymbol(symbols, std::countr_one(input) % 16), std::countr_one(value) % 16);
        break;
      case 2:
        ASSERT_EQ(integers.Code(coder, input), value);
        break;
      default:
        ASSERT_EQ(coder.CodeRaw(input, width), width == 0 ? 0 : value << (64 - width) >> (64 - width));
    }
  }
}

TEST(RangeCoderTest, SequencesOfAnyLengthRoundTrip) {
  for (uint64_t seed = 0; seed < 4000; ++seed) {
    const int length = seed % 100 < 4 ? 20000 : static_cast<int>(seed / 4 % 40);
    RangeEncoder encoder;
    CodeSequence(encoder, seed, length);
    ByteWriter writer;
    encoder.Finish(writer);
    RangeDecoder decoder(writer.bytes());
    ASSERT_NO_FATAL_FAILURE(CodeSequence(decoder, seed, length)) << seed;
  }
}

TEST(RangeCoderTest, SkewedSymbolsCostLittleMoreThanTheirEntropy) {
  std::mt19937_64 random(1);
  RangeEncoder encoder;
  SymbolModel model;
  // A geometric distribution has 2 bits of entropy.
  for (int step = 0; step < 40000; ++step) encoder.CodeSymbol(model, std::countr_zero(random() | 1 << 15));
  ByteWriter writer;
  encoder.Finish(writer);
  EXPECT_LT(writer.bytes().size(), 10150U);
}

}  // namespace
}  // namespace metacomm
