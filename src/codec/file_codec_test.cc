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

}  // namespace
}  // namespace metacomm
