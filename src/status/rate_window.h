#pragma once

#include <cstdint>
#include <deque>

#include "base/clock.h"

namespace metacomm {

// The recent rate of a counter that is sampled several times a second.
class RateWindow {
 public:
  // Returns the increase per second over the last `window` or more. What accumulated during a gap between two
  // calls arrives in a burst, so the gap stays in the interval until one `window` after it. A counter that
  // decreases has restarted.
  double AddSample(uint64_t count, Duration window, TimePoint now) {
    if (!samples_.empty() && count < samples_.back().second) samples_.clear();
    if (!samples_.empty() && now - call_time_ > window) burst_end_time_ = now + window;
    call_time_ = now;
    if (samples_.empty() || (now >= burst_end_time_ && now - samples_.back().first >= window / kSampleCount))
      samples_.emplace_back(now, count);
    while (samples_.size() > 1 && now - samples_[1].first >= window) samples_.pop_front();
    const auto& [start_time, start_count] = samples_.front();
    return now > start_time ? static_cast<double>(count - start_count) / ToSeconds(now - start_time) : 0;
  }

 private:
  static constexpr int kSampleCount = 20;  // In one window.

  std::deque<std::pair<TimePoint, uint64_t>> samples_;
  TimePoint call_time_, burst_end_time_;
};

}  // namespace metacomm
