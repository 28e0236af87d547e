#include "result_log/storage/block_codec.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <cfenv>
#include <cmath>
#include <random>

#include "base/byte_stream.h"

namespace metacomm {
namespace {

// Returns the stored size, after checking the round trip.
size_t RoundTripBlock(ByteView block) {
  std::array<uint8_t, kLogBlockBufferSize> buffer{};
  const size_t size = EncodeLogBlock(block, buffer);
  if (size == 0) return block.size();
  Bytes decoded(block.size());
  DecodeLogBlock(Bytes(buffer.begin(), buffer.begin() + static_cast<ptrdiff_t>(size)), decoded);
  EXPECT_TRUE(std::ranges::equal(decoded, block));
  return size;
}

// A row of a flood map: a rough water surface, and a marker where that is below the ground.
template <typename Number>
Bytes MakeDepthRow(std::mt19937_64& random, const auto& convert_depth, Number marker, bool is_swapped) {
  Bytes row;
  for (size_t index = 0; index < kMaxLogBlockSize / sizeof(Number); ++index) {
    const double depth = 2 * std::sin(static_cast<double>(index * sizeof(Number)) / 650) +
                         static_cast<double>(random() % 1000000) * 1e-9;
    auto bytes = std::bit_cast<std::array<uint8_t, sizeof(Number)>>(
        depth > 0 ? static_cast<Number>(convert_depth(depth)) : marker);
    if (is_swapped) std::ranges::reverse(bytes);
    row.insert(row.end(), bytes.begin(), bytes.end());
  }
  return row;
}

TEST(BlockCodecTest, CompressesGridsOfEachFormatAtAnyAlignment) {
  std::mt19937_64 random(1);
  const auto round_to_decimals = [](double depth) { return std::round(depth * 1000) / 1000; };
  const auto round_to_precision = [](double depth) { return std::round(depth / 0.01) * 0.01; };
  for (const bool is_swapped : {false, true}) {
    const std::pair<Bytes, double> rows[] = {
        {MakeDepthRow<float>(random, std::identity(), -9999, is_swapped), 3},
        {MakeDepthRow<float>(random, round_to_decimals, NAN, is_swapped), 7},
        {MakeDepthRow<double>(random, std::identity(), 0, is_swapped), 2.3},
        {MakeDepthRow<double>(random, round_to_precision, 0, is_swapped), 15},
        {MakeDepthRow<int16_t>(random, [](double depth) { return depth * 1000; }, -1, is_swapped), 6}};
    for (const auto& [row, ratio] : rows) {
      for (size_t offset = 0; offset < 8; ++offset) {
        EXPECT_LT(RoundTripBlock(ByteView(row).subspan(offset)), row.size() / ratio)
            << "ratio " << ratio << ", offset " << offset;
      }
    }
  }
}

TEST(BlockCodecTest, RestoresSeededMixturesAndSurvivesTheirDamage) {
  const uint64_t special_values[] = {0,          UINT64_MAX,        0x80000000, 0x7fc00001,
                                     0x7f800001, 0x7f800000,        1,          0x8000000000000000,
                                     0x3f800000, 0x7ff0000000000001};
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const size_t size = random() % 4 == 0 ? kMaxLogBlockSize : random() % kMaxLogBlockSize + 1;
    Bytes block;
    while (block.size() < size) {
      const size_t word_size = size_t{1} << random() % 4, noise_bit_count = random() % (8 * word_size);
      const uint64_t kind = random() % 4;
      uint64_t word = random();
      for (size_t count = random() % (seed % 2 == 0 ? 3000 : 40); count > 0; --count) {
        word += random() & ((uint64_t{1} << noise_bit_count) - 1);
        const double decimal = static_cast<double>(static_cast<int64_t>(word % 2001) - 1000) / 100;
        uint64_t value = word;
        if (kind == 0) value = special_values[(count / 7 + seed) % std::size(special_values)];
        if (kind == 1 && word_size == 4) value = std::bit_cast<uint32_t>(static_cast<float>(decimal));
        if (kind == 1 && word_size == 8) value = std::bit_cast<uint64_t>(decimal) + random() % 3 - 1;
        for (size_t index = 0; index < word_size; ++index) block.push_back(value >> 8 * index);
      }
    }
    block.resize(size);
    RoundTripBlock(block);
    std::array<uint8_t, kLogBlockBufferSize> buffer{};
    Bytes damaged(buffer.data(), buffer.data() + EncodeLogBlock(block, buffer));
    if (damaged.empty()) continue;
    damaged[random() % std::min<size_t>(damaged.size(), 1 + random() % 100)] = random();
    try {
      DecodeLogBlock(damaged, block);
    } catch (const Error& error) {
      EXPECT_EQ(error.code(), ErrorCode::kProtocol);
    }
  }
}

// The bytes are those of the format's description, so every release must decode them.
TEST(BlockCodecTest, DecodesTheDocumentedFormatInAnyRoundingMode) {
  // Big-endian floats after one byte, with a marker. 3 values of 1 decimal, 2 markers: 0.1, 0.3, 0.2.
  const Bytes encoded = {0x4e, 0xaa, 0x00, 0x3c, 0x1c, 0xc6, 3, 2, 2, 2, 1, 0, 0, 0, 3, 0x0c, 0, 0, 0, 0, 0};
  ByteWriter expected;
  expected.WriteFixed<uint8_t>(0xaa);
  for (const float value : {0.1F, 0.3F, 0.2F, -9999.0F, -9999.0F})
    expected.WriteFixed(std::bit_cast<uint32_t>(value));
  for (const int mode : {FE_DOWNWARD, FE_TONEAREST}) {
    std::fesetround(mode);
    Bytes decoded(expected.bytes().size());
    DecodeLogBlock(encoded, decoded);
    EXPECT_EQ(decoded, expected.bytes());
    EXPECT_EQ(std::fegetround(), mode);
  }
}

}  // namespace
}  // namespace metacomm
