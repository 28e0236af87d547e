#pragma once

#include "base/clock.h"
#include "codec/result_codec.h"

namespace metacomm {

// Chooses the level and the number of lanes (threads) with which the most data crosses a link. While the
// encoder is the bottleneck it adds lanes, and then lowers the level if the link's unused capacity outweighs
// the lower ratio. While the link is, it raises the level, and then drops lanes. No I/O.
class CompressionControl {
 public:
  struct Sample {
    size_t busy_lane_count = 0;
    size_t link_queue_size = 0;
    uint64_t output_size = 0;  // Bytes encoded so far.
    double link_capacity = 0;  // Bytes per second; 0 if the link has never been full.
    size_t max_lane_count = 1;
    size_t pending_size = SIZE_MAX;  // Bytes that wait for a lane or are being encoded.
    uint64_t input_size = 0;         // From which output_size was encoded.
  };

  // Call it about every 10 ms.
  void AddSample(const Sample& sample, TimePoint now);
  CompressionLevel level() const { return level_; }
  size_t lane_count() const { return lane_count_; }

 private:
  // Sums over about the last ten periods at one level.
  struct LevelHistory {
    double input_size = 0, output_size = 0, seconds = 0;
  };

  void RecordPeriod(const Sample& sample, double seconds);
  bool IsMixingFaster(double link_capacity) const;
  // Returns true if it has added lanes.
  bool ChooseLaneCount(size_t max_lane_count, double link_utilization);
  void ChooseLevel(double link_utilization);

  CompressionLevel level_ = CompressionLevel::kPrediction;
  size_t lane_count_ = 1;
  LevelHistory array_history_, mixing_history_;
  // Of the current period.
  TimePoint start_time_;
  uint64_t start_input_size_ = 0, start_output_size_ = 0;
  int sample_count_ = 0, busy_count_ = 0, starved_count_ = 0, ample_count_ = 0;
  size_t busy_lane_sum_ = 0;

  // In periods.
  static constexpr int kMinRaiseInterval = 2;
  int raise_interval_ = kMinRaiseInterval;
  int periods_since_raise_ = 0;
  int starved_period_count_ = 0, idle_period_count_ = 0, spare_lane_period_count_ = 0;
  bool is_raise_on_trial_ = false;
};

}  // namespace metacomm
