#pragma once

#include "base/clock.h"
#include "codec/result_codec.h"

namespace metacomm {

// Chooses the level at which the most results cross a link: it rises while the link is the bottleneck, and
// falls while the encoder is, if the link's unused capacity outweighs the lower ratio. No I/O.
class CompressionControl {
 public:
  struct Sample {
    bool is_encoder_busy = false;
    size_t link_queue_size = 0;
    uint64_t output_size = 0;  // Bytes encoded so far.
    double link_capacity = 0;  // Bytes per second; 0 if the link has never been full.
  };

  // Call it about every 10 ms.
  void AddSample(const Sample& sample, TimePoint now);
  CompressionLevel level() const { return level_; }

 private:
  void ChooseLevel(double link_utilization);

  CompressionLevel level_ = CompressionLevel::kPrediction;
  // Of the current period.
  TimePoint start_time_;
  uint64_t start_output_size_ = 0;
  int sample_count_ = 0, busy_count_ = 0, starved_count_ = 0, ample_count_ = 0;

  // In periods.
  static constexpr int kMinRaiseInterval = 2;
  int raise_interval_ = kMinRaiseInterval;
  int periods_since_raise_ = 0;
  int starved_period_count_ = 0, idle_period_count_ = 0;
  bool is_raise_on_trial_ = false;
};

}  // namespace metacomm
