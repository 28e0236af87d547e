#include "codec/deflate/deflate_stream.h"

#include <gtest/gtest.h>

#include "codec/deflate/container.h"
#include "codec/deflate/deflate_model.h"
#include "testing/file_samples.h"

namespace metacomm {
namespace {

// A gzip header, and `content` in a block with the fixed code and no matches.
Bytes MakeGzipFile(DeflateStream stream) {
  Bytes file{0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 3};
  stream.blocks = {{.type = DeflateBlock::kFixed, .size = stream.content.size()}};
  WriteDeflate(stream, file);
  file.resize(file.size() + 8);
  return file;
}

// Its matches are those of no known compressor.
DeflateStream MakeRandomStream(std::mt19937_64& random) {
  DeflateStream stream{.content = {0}};
  for (size_t block_start = 0, block_count = 1 + random() % 4; block_count > 0; --block_count) {
    const auto type = random() % 4 == 0 ? DeflateBlock::kStored : DeflateBlock::kFixed;
    for (size_t count = random() % 600; count > 0; --count) {
      Bytes& content = stream.content;
      if (type == DeflateBlock::kStored || random() % 2 == 0) {
        content.push_back(random() % 4);
        continue;
      }
      const DeflateMatch match{
          static_cast<uint32_t>(content.size()), static_cast<uint16_t>(3 + random() % 256),
          static_cast<uint16_t>(1 + random() % std::min<size_t>(content.size(), kMaxMatchDistance))};
      stream.matches.push_back(match);
      for (size_t index = 0; index < match.length; ++index)
        content.push_back(content[content.size() - match.distance]);
    }
    stream.blocks.push_back(
        {type, stream.content.size() - std::exchange(block_start, stream.content.size())});
  }
  return stream;
}

TEST(DeflateTest, ParsesAStreamOfZlib) {
  // zlib.compress(b"abc" * 5 + b"d", 9), without its header and checksum.
  const Bytes input{0x4b, 0x4c, 0x4a, 0x4e, 0x44, 0x42, 0x29, 0x00};
  ByteView rest = input;
  size_t budget = 1000;
  const auto stream = ParseDeflate(rest, budget);
  ASSERT_TRUE(stream && rest.empty());
  EXPECT_EQ(AsText(stream.value_or(DeflateStream{}).content), "abcabcabcabcabcd");
}

TEST(DeflateTest, RestoresTheStreamsOfAnyCompressor) {
  std::mt19937_64 random(1);
  DeflateModel encoding_model, decoding_model;
  for (int trial = 0; trial < 30; ++trial) {
    Bytes original, restored;
    WriteDeflate(MakeRandomStream(random), original);
    ByteView input = original;
    size_t budget = SIZE_MAX;
    DeflateStream stream = ParseDeflate(input, budget).value_or(DeflateStream{});
    ASSERT_TRUE(input.empty());
    RangeEncoder encoder;
    encoding_model.Encode(encoder, stream);
    ByteWriter frame;
    encoder.Finish(frame);
    RangeDecoder decoder(frame.bytes());
    DeflateStream decoded{.content = stream.content};
    decoding_model.Decode(decoder, 4, decoded);
    WriteDeflate(decoded, restored);
    ASSERT_EQ(restored, original);
  }
}

TEST(DeflateTest, AStreamThatExpandsBeyondTheLimitStaysAsItIs) {
  DeflateStream stream{.content = Bytes(1 + 258 * 100000)};
  for (uint32_t offset = 1; offset < stream.content.size(); offset += 258)
    stream.matches.push_back({offset, 258, 1});
  const Bytes file = MakeGzipFile(stream);
  size_t budget = 1 << 20;
  const Container container = SplitContainer(file, budget);
  EXPECT_TRUE(container.inflated.empty() && container.remainder == file);
  EXPECT_EQ(FileDecoder().Decode(FileEncoder().Encode(file, CompressionLevel::kPrediction)), file);
}

TEST(DeflateTest, DeflatedValuesCostLittleMoreThanBareOnes) {
  EXPECT_LT(
      MeasureFiles([](const auto& flows) { return MakeGzipFile({.content = PackValues<float>(flows)}); }),
      MeasureFiles([](const auto& flows) { return PackValues<float>(flows); }) + 0.5);
}

TEST(DeflateTest, DetectsTheValueSizeOfShuffledBytes) {
  ResultGenerator generator(1);
  const std::vector<double> flows = MakeFlows(generator, 4000);
  const std::map<uint8_t, Bytes> arrays{{2, PackValues<int16_t>(flows, ByteOrder::kLittle, 1000)},
                                        {4, PackValues<float>(flows)},
                                        {8, PackValues<double>(flows)}};
  for (const auto& [size, packed] : arrays) {
    EXPECT_EQ(DetectShuffle(packed).kind, ByteFilter::kNone);
    EXPECT_EQ(DetectShuffle(ByteFilter{ByteFilter::kShuffle, size}.Apply(packed)).value_size, size);
  }
}

TEST(DeflateTest, AppliesThePredictorsOfTiff) {
  const Bytes values{1, 2, 4, 8, 16};
  for (const auto& [kind, expected] : {std::pair{ByteFilter::kTiffDifference, Bytes{1, 2, 3, 6, 16}},
                                       {ByteFilter::kTiffFloatingPoint, Bytes{2, 6, 249, 3, 16}}}) {
    const ByteFilter filter{.kind = kind, .value_size = 2, .row_length = 2};
    EXPECT_EQ(filter.Apply(values), expected);
    EXPECT_EQ(filter.Revert(expected), values);
  }
}

}  // namespace
}  // namespace metacomm
