#include "gateway/holders/frame_stream.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace metacomm {
namespace {

TEST(FrameStreamTest, DeliversFramesInOrderWhenChunksOvertakeEachOther) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    FrameChunker chunker(seed % 2 == 0);
    std::vector<std::pair<FrameType, Bytes>> sent_frames, received_frames;
    std::vector<StreamChunk> chunks;
    for (int index = 0; index < 50; ++index) {
      Bytes frame(random() % (size_t{1} << random() % 19));
      if (random() % 2 == 0) std::ranges::generate(frame, std::ref(random));
      sent_frames.emplace_back(static_cast<FrameType>(random() % 32), frame);
      chunker.AddFrame(sent_frames.back().first, std::move(frame));
      if (random() % 2 == 0) chunks.push_back(chunker.TakeChunk());
    }
    while (chunker.queued_size() > 0) chunks.push_back(chunker.TakeChunk());
    std::ranges::shuffle(chunks, random);
    FrameAssembler assembler;
    for (const StreamChunk& chunk : chunks) {
      for (const auto& [type, frame] : assembler.AddChunk(chunk))
        received_frames.emplace_back(type, Bytes(frame.view().begin(), frame.view().end()));
    }
    EXPECT_TRUE(received_frames == sent_frames) << "seed " << seed;
  }
}

TEST(FrameStreamTest, RefusesAChunkThatDoesNotDecompress) {
  EXPECT_THROW(FrameAssembler().AddChunk({0, 100, Bytes(10)}), Error);
}

}  // namespace
}  // namespace metacomm
