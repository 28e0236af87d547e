#include "gateway/compression/compression_control.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace metacomm {
namespace {

// Models a sender with unlimited results for a minute. Returns the input bytes per second that cross the
// link.
double MeasureThroughput(double link_rate, double cpu_share, size_t max_lane_count = 1) {
  constexpr double kRatios[] = {1, 1.8, 2.1, 4, 4.5, 4.5, 4.7};
  constexpr double kSpeeds[] = {3e9, 300e6, 200e6, 70e6, 40e6, 40e6, 15e6};
  constexpr double kQueueLimit = 256 << 10, kStepSeconds = 0.01;
  CompressionControl control;
  double queue_size = 0, output_size = 0, input_size = 0, busy_share = 0, capacity = 0;
  for (int step = 0; step < 6000; ++step) {
    const auto level = static_cast<size_t>(control.level());
    const double possible_size = kSpeeds[level] * cpu_share * static_cast<double>(control.lane_count()) *
                                 kStepSeconds / kRatios[level];
    const double size = std::min(possible_size, kQueueLimit + link_rate * kStepSeconds - queue_size);
    queue_size = std::max(0.0, queue_size + size - link_rate * kStepSeconds);
    output_size += size;
    input_size += size * kRatios[level];
    if (queue_size > 0) capacity = link_rate;
    busy_share += size / possible_size;
    const bool is_busy = busy_share >= 1;
    busy_share -= is_busy;
    control.AddSample({is_busy ? control.lane_count() : 0, static_cast<size_t>(queue_size),
                       static_cast<uint64_t>(output_size), capacity, max_lane_count},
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

TEST(CompressionControlTest, LanesKeepTheRatioOnALinkThatOneCannotFill) {
  EXPECT_GT(MeasureThroughput(30e6, 1, 4), 0.97 * 30e6 * 4.5);
}

TEST(CompressionControlTest, ContextMixingEndsOnlyWhenResultsWait) {
  CompressionControl control;
  for (int step = 0; step < 200; ++step) control.AddSample({1, 0, 0, 1e6, 4, 50'000}, TimePoint(10ms * step));
  EXPECT_EQ(control.lane_count(), 1);
  EXPECT_EQ(control.level(), CompressionLevel::kPrediction);
  for (int step = 200; step < 210; ++step)
    control.AddSample({1, 0, 0, 1e6, 4, 500'000}, TimePoint(10ms * step));
  EXPECT_EQ(control.level(), CompressionLevel::kArrayPrediction);
}

// Context mixing has a ratio of 30, but cannot fill the link. The next lower level has a ratio of 8.
TEST(CompressionControlTest, ContextMixingContinuesWhileItCarriesMoreThanAFullLinkWithoutIt) {
  for (const uint64_t mixing_rate : {600'000, 1'200'000}) {
    CompressionControl control;
    CompressionControl::Sample sample{.link_capacity = 100e3};
    int mixing_step_count = 0;
    for (int step = 0; step < 1000; ++step) {
      const bool is_mixing = control.level() == CompressionLevel::kPrediction;
      const uint64_t size = (is_mixing ? mixing_rate : 800'000) / 100;
      sample.input_size += size;
      sample.output_size += size / (is_mixing ? 30 : 8);
      sample.busy_lane_count = is_mixing ? 1 : 0;
      sample.link_queue_size = is_mixing ? 0 : 256 << 10;
      control.AddSample(sample, TimePoint(10ms * step));
      mixing_step_count += is_mixing;
    }
    EXPECT_EQ(mixing_step_count > 900, mixing_rate > 800'000) << mixing_step_count;
  }
}

TEST(CompressionControlTest, FullLinkGetsOneLane) {
  CompressionControl control;
  for (int step = 0; step < 20; ++step)
    control.AddSample({control.lane_count(), 0, 0, 1e6, 4}, TimePoint(10ms * step));
  EXPECT_EQ(control.lane_count(), 4);
  for (int step = 20; step < 400; ++step)
    control.AddSample({0, 256 << 10, 0, 1e6, 4}, TimePoint(10ms * step));
  EXPECT_EQ(control.lane_count(), 1);
}

}  // namespace
}  // namespace metacomm
