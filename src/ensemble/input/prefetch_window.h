#pragma once

#include <algorithm>
#include <deque>

#include "base/clock.h"

namespace metacomm {

// How many bytes a gateway requests in advance: what its link delivers in two round trips. It doubles in each
// round trip until the link is full. No I/O.
class PrefetchWindow {
 public:
  // The minimum fills 400 Mb/s at a round trip of 160 ms, and the maximum 3 Gb/s.
  static constexpr uint64_t kMinSize = 8 << 20, kMaxSize = 128 << 20;

  // `delay` has passed since the request.
  void RecordArrival(uint64_t size, Duration delay, TimePoint now) {
    round_trip_time_ = std::min(round_trip_time_, delay);
    arrivals_.emplace_back(now, size);
    recent_size_ += size;
    for (; now - arrivals_.front().first > 2 * round_trip_time_; arrivals_.pop_front())
      recent_size_ -= arrivals_.front().second;
  }
  uint64_t GetSize() const { return std::clamp(recent_size_, kMinSize, kMaxSize); }

 private:
  // A longer delay is that of a cut, or of a master that is starting.
  Duration round_trip_time_ = 1s;
  std::deque<std::pair<TimePoint, uint64_t>> arrivals_;
  uint64_t recent_size_ = 0;
};

}  // namespace metacomm
