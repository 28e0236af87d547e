// The one way in which a process discounts its own pauses.
#pragma once

#include <algorithm>

#include "base/clock.h"

namespace metacomm {

// Running time: monotonic time without the intervals in which this process was stopped or starved. Its peers
// only appear silent then, so every timeout on a peer's silence is measured on this clock.
class RunningClock {
 public:
  // The owner calls Update well within `max_step`. A longer gap counts as `max_step`.
  RunningClock(Duration max_step, TimePoint now) : max_step_(max_step), update_time_(now) {}

  // Returns the time since the previous call that was discounted; zero unless the process was paused.
  Duration Update(TimePoint now) {
    const Duration pause = GetCurrentPause(now);
    discounted_time_ += pause;
    update_time_ = now;
    return pause;
  }

  // The running time at `now`, which is not before the last Update. It is also right for an event that is
  // handled between a pause and the next Update.
  TimePoint GetTime(TimePoint now) const { return now - discounted_time_ - GetCurrentPause(now); }
  // The running time at the last Update.
  TimePoint GetTime() const { return update_time_ - discounted_time_; }

 private:
  Duration GetCurrentPause(TimePoint now) const {
    return std::max(now - update_time_ - max_step_, Duration::zero());
  }

  Duration max_step_;
  TimePoint update_time_;
  Duration discounted_time_{};
};

}  // namespace metacomm
