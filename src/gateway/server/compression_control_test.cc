#include "gateway/server/compression_control.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace metacomm {
namespace {

// Models a sender with unlimited results for a minute. Returns the input bytes per second that cross the
// link.
double MeasureThroughput(double link_rate, double cpu_share) {
  constexpr double kRatios[] = {1, 1.8, 2.1, 4, 4.5, 4.7};
  constexpr double kSpeeds[] = {3e9, 300e6, 200e6, 70e6, 40e6, 15e6};
  constexpr double kQueueLimit = 256 << 10, kStepSeconds = 0.01;
  CompressionControl control;
  double queue_size = 0, output_size = 0, input_size = 0, busy_share = 0, capacity = 0;
  for (int step = 0; step < 6000; ++step) {
    const auto level = static_cast<size_t>(control.level());
    const double possible_size = kSpeeds[level] * cpu_share * kStepSeconds / kRatios[level];
    const double size = std::min(possible_size, kQueueLimit + link_rate * kStepSeconds - queue_size);
    queue_size = std::max(0.0, queue_size + size - link_rate * kStepSeconds);
    output_size += size;
    input_size += size * kRatios[level];
    if (queue_size > 0) capacity = link_rate;
    busy_share += size / possible_size;
    const bool is_busy = busy_share >= 1;
    busy_share -= is_busy;
    control.AddSample(
        {is_busy, static_cast<size_t>(queue_size), static_cast<uint64_t>(output_size), capacity},
        TimePoint(10ms * step));
  }
  return input_size / 60;
}

TEST(CompressionControlTest, SlowLinkGetsTheHighestLevel) {
  EXPECT_GT(MeasureThroughput(1.2e6, 1), 0.99 * 1.2e6 * 4.7);
}

TEST(CompressionControlTest, FastLinkGetsNoCompression) { EXPECT_GT(MeasureThroughput(1e9, 1), 0.95e9); }

TEST(CompressionControlTest, StarvedEncoderKeepsPredictingWhileThatIsFaster) {
  // The fast predictor fills 70% of the link, and still carries a third more than the next level.
  EXPECT_GT(MeasureThroughput(2.5e6, 0.1), 0.95 * 7e6);
}

}  // namespace
}  // namespace metacomm
