#include "gateway/compression/compression_control.h"

#include <algorithm>
#include <array>
#include <utility>

namespace metacomm {
namespace {

constexpr int kSamplesPerPeriod = 10;
constexpr int kMostSamples = 8;
constexpr int kFewSamples = 3;
constexpr size_t kAmpleLinkQueueSize = size_t{64} << 10;
constexpr size_t kMinBacklogSize = size_t{256} << 10;
// The capacity is measured only on a full link, so after this many periods a lower level is tried anyway.
constexpr int kMaxStarvedPeriodCount = 30;
constexpr int kFailedRaisePeriodCount = 2;
constexpr int kMaxRaiseInterval = 40;
// On a fast link a low level leaves the encoder idle at times, and a higher one would only be the limit.
constexpr int kIdlePeriodCount = 20;
// By level: the ratio of the next lower level over its own. Above that link utilization, stepping down loses.
constexpr std::array<double, 7> kBreakEvenUtilization = {0, 0.6, 0.85, 0.5, 0.85, 0.95, 0.95};
// A lane is dropped after this many periods in which the others could have done its work at this load.
constexpr int kSpareLanePeriodCount = 10;
constexpr double kMaxLaneUtilization = 0.7;

}  // namespace

void CompressionControl::AddSample(const Sample& sample, TimePoint now) {
  lane_count_ = std::min(lane_count_, sample.max_lane_count);
  // Parts are delivered in order, so among several lanes one waits at times.
  const bool is_busy = 4 * sample.busy_lane_count >= 3 * lane_count_;
  busy_lane_sum_ += sample.busy_lane_count;
  busy_count_ += is_busy;
  // Context mixing may keep a lane busy with few results, without holding any back.
  const bool is_keeping_up = level_ == CompressionLevel::kPrediction && sample.pending_size < kMinBacklogSize;
  starved_count_ += is_busy && !is_keeping_up && sample.link_queue_size < kAmpleLinkQueueSize / 4;
  ample_count_ += sample.link_queue_size >= kAmpleLinkQueueSize;
  if (++sample_count_ < kSamplesPerPeriod) return;
  const double output_rate =
      static_cast<double>(sample.output_size - start_output_size_) / ToSeconds(now - start_time_);
  const double link_utilization = sample.link_capacity > 0 ? output_rate / sample.link_capacity : 0;
  RecordPeriod(sample, ToSeconds(now - start_time_));
  if (level_ == CompressionLevel::kPrediction && IsMixingFaster(sample.link_capacity)) starved_count_ = 0;
  if (!ChooseLaneCount(sample.max_lane_count, link_utilization)) ChooseLevel(link_utilization);
  busy_lane_sum_ = 0;
  start_time_ = now;
  start_input_size_ = sample.input_size;
  start_output_size_ = sample.output_size;
  sample_count_ = busy_count_ = starved_count_ = ample_count_ = 0;
}

void CompressionControl::RecordPeriod(const Sample& sample, double seconds) {
  constexpr double kDecay = 0.9;
  const bool is_mixing = level_ == CompressionLevel::kPrediction;
  // Only a busy encoder shows its speed.
  if (is_mixing ? busy_count_ < kMostSamples : level_ != CompressionLevel::kArrayPrediction) return;
  LevelHistory& history = is_mixing ? mixing_history_ : array_history_;
  history = {kDecay * history.input_size + static_cast<double>(sample.input_size - start_input_size_),
             kDecay * history.output_size + static_cast<double>(sample.output_size - start_output_size_),
             kDecay * history.seconds + std::min(seconds, 1.0)};
}

// Context mixing can triple the ratio, and then carries more than a full link without it.
bool CompressionControl::IsMixingFaster(double link_capacity) const {
  return link_capacity > 0 && mixing_history_.input_size * array_history_.output_size >
                                  link_capacity * mixing_history_.seconds * array_history_.input_size;
}

bool CompressionControl::ChooseLaneCount(size_t max_lane_count, double link_utilization) {
  const bool has_spare_lane = static_cast<double>(busy_lane_sum_) <
                              kMaxLaneUtilization * kSamplesPerPeriod * static_cast<double>(lane_count_ - 1);
  spare_lane_period_count_ = has_spare_lane ? spare_lane_period_count_ + 1 : 0;
  if (spare_lane_period_count_ == kSpareLanePeriodCount) {
    spare_lane_period_count_ = 0;
    --lane_count_;
  }
  if (starved_count_ < kMostSamples || lane_count_ == max_lane_count ||
      level_ == CompressionLevel::kSlowPrediction) {
    return false;
  }
  lane_count_ = std::min(link_utilization < 0.5 ? 2 * lane_count_ : lane_count_ + 1, max_lane_count);
  level_ = std::min(level_, CompressionLevel::kArrayPrediction);
  return true;
}

void CompressionControl::ChooseLevel(double link_utilization) {
  auto index = static_cast<size_t>(level_);
  ++periods_since_raise_;
  idle_period_count_ = busy_count_ <= 1 ? std::min(idle_period_count_ + 1, kIdlePeriodCount) : 0;
  starved_period_count_ = starved_count_ >= kMostSamples ? starved_period_count_ + 1 : 0;
  const bool is_link_full = ample_count_ >= kMostSamples;
  const bool has_spare_time = busy_count_ <= kFewSamples && lane_count_ == 1;
  const bool may_raise = (is_link_full && level_ < CompressionLevel::kSlowPrediction &&
                          (level_ < CompressionLevel::kArrayPrediction || has_spare_time)) ||
                         (idle_period_count_ >= kIdlePeriodCount && level_ < CompressionLevel::kPrediction);
  if (starved_period_count_ > 0) {
    if (index == 0 ||
        (link_utilization >= kBreakEvenUtilization[index] && starved_period_count_ < kMaxStarvedPeriodCount))
      return;
    --index;
    starved_period_count_ = 0;
    // A raise that had to be undone at once is tried ever more rarely.
    if (std::exchange(is_raise_on_trial_, false))
      raise_interval_ = std::min(4 * raise_interval_, kMaxRaiseInterval);
  } else if (may_raise && periods_since_raise_ >= raise_interval_) {
    ++index;
    periods_since_raise_ = idle_period_count_ = 0;
    is_raise_on_trial_ = true;
  } else if (level_ == CompressionLevel::kSlowPrediction && ample_count_ == 0) {
    // Its small gain is worth the processor time only on a full link.
    --index;
  }
  if (is_raise_on_trial_ && periods_since_raise_ > kFailedRaisePeriodCount) {
    is_raise_on_trial_ = false;
    raise_interval_ = kMinRaiseInterval;
  }
  level_ = static_cast<CompressionLevel>(index);
}

}  // namespace metacomm
