// The intervals of failure detection, all derived from reissue_timeout, and the clock that measures them.
#pragma once

#include <algorithm>

#include "base/clock.h"

namespace metacomm {

struct LivenessTiming {
  explicit LivenessTiming(Duration reissue_timeout)
      : tick_interval(std::clamp<Duration>(reissue_timeout / 40, 1ms, 100ms)),
        client_heartbeat_interval(reissue_timeout / 10),
        gateway_heartbeat_interval(std::min<Duration>(client_heartbeat_interval, 333ms)),
        gateway_timeout(std::min<Duration>(reissue_timeout / 3, 1s)),
        rank_timeout(reissue_timeout * 58 / 100) {}

  Duration tick_interval;               // Between a gateway's checks.
  Duration client_heartbeat_interval;   // From a client to each gateway.
  Duration gateway_heartbeat_interval;  // From a gateway to each client, and between a client's checks.
  Duration gateway_timeout;             // A client leaves a gateway that is silent for this long.
  Duration rank_timeout;                // With two ticks, it stays below two thirds of reissue_timeout.
};

// Measures the time during which this process ran. If the process is paused or starved, its peers only
// appear silent, so a gap between two updates counts as at most `max_step`.
class RunningClock {
 public:
  RunningClock(Duration max_step, TimePoint now) : max_step_(max_step), last_update_(now) {}

  // Returns the time that was not counted.
  Duration Update(TimePoint now) {
    const Duration excess = std::max(now - last_update_ - max_step_, Duration::zero());
    elapsed_ = GetElapsedAt(now);
    last_update_ = now;
    return excess;
  }
  Duration GetElapsedAt(TimePoint now) const { return elapsed_ + std::min(now - last_update_, max_step_); }
  // As of the last update.
  Duration elapsed() const { return elapsed_; }

 private:
  Duration max_step_;
  TimePoint last_update_;
  Duration elapsed_{};
};

}  // namespace metacomm
