#include "codec/file_codec.h"

#include <gtest/gtest.h>

#include "testing/codec_support.h"

namespace metacomm {
namespace {

TEST(FileCodecTest, RestoresEverySizeAtEveryLevel) {
  FileEncoder encoder;
  FileDecoder decoder;
  ResultGenerator generator(1);
  for (const auto level : {CompressionLevel::kNone, CompressionLevel::kZstd, CompressionLevel::kDelta,
                           CompressionLevel::kPrediction}) {
    for (const size_t size : {size_t{0}, size_t{1}, size_t{5000}, kMaxFilePartSize}) {
      const Bytes content = generator.MakeNoise(size);
      EXPECT_EQ(decoder.Decode(encoder.Encode(content, level, size, size % 3 * kMaxFilePartSize)), content);
    }
  }
}

TEST(FileCodecTest, TheSlowestLevelCompressesWordsBest) {
  std::mt19937_64 random(1);
  const std::vector<std::string> words{"solver ", "converged ", "node ",      "slow ",
                                       "at ",     "wrote\n",    "conveyance "};
  std::string text;
  while (text.size() < 100000) text += words[random() % words.size()];
  const Bytes frame = FileEncoder().Encode(AsBytes(text), CompressionLevel::kSlowPrediction);
  EXPECT_EQ(AsText(FileDecoder().Decode(frame)), text);
  EXPECT_LT(frame.size(),
            FileEncoder().Encode(AsBytes(text), CompressionLevel::kPrediction).size() * 19 / 20);
}

}  // namespace
}  // namespace metacomm
