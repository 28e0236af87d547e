// Every duration that the scheduler uses. All are in the process's running time, which excludes its pauses.
#pragma once

#include <algorithm>

#include "base/clock.h"
#include "base/error.h"

namespace metacomm {

struct SchedulerTimings {
  // Between two reports of a site, or two plans of the master, if workers wait for them. Both take time in
  // proportion to the number of workers, so each worker adds `interval_per_worker`.
  Duration min_interval = 2ms;
  Duration interval_per_worker = 4us;
  // A confirmation that is this late, beyond the round trip, shows a queue on its path.
  Duration queue_delay = 50ms;
  // Between other reports of a change. A worker confirms a re-issued unit within this time.
  Duration report_interval = 200ms;
  // Between messages of a site and the master when nothing changes.
  Duration heartbeat_interval = 1s;
  // A delay that load alone can cause. An estimate must exceed another by this much to justify a copy.
  Duration jitter_allowance = 600ms;
  // How long a process takes to start, to restart, or to fail over.
  Duration restart_time = 3s;
  // After this silence, plus two round trips, a site's copies are not expected to arrive. It is independent
  // of reissue_timeout, because several failovers in a row must not pass for a cut.
  Duration silence_timeout = 10s;
  // The assumed duration of a unit is at most this until one has ended.
  Duration max_assumed_unit_time = 10min;

  void Validate() const {
    METACOMM_CHECK(min_interval < queue_delay && queue_delay < report_interval &&
                   report_interval < jitter_allowance);
    METACOMM_CHECK(report_interval < heartbeat_interval && 2 * heartbeat_interval < restart_time);
    METACOMM_CHECK(jitter_allowance < restart_time && 2 * restart_time < silence_timeout);
  }

  // `range_count` is that of the unstarted units, which fall apart when long ones start early.
  Duration GetMinInterval(size_t worker_count, size_t range_count) const {
    return min_interval + interval_per_worker * worker_count +
           std::min<Duration>(interval_per_worker * range_count, heartbeat_interval / 2);
  }
  // Within this time, a worker returns the units that it has prefetched behind a long one, and its site
  // reports that.
  Duration GetPrefetchReturnTime() const { return restart_time / 2; }
  // The longest time in which a request is answered over a path without a queue.
  Duration GetResponseTime(Duration round_trip_time, double allowance_scale = 1) const {
    return 2 * round_trip_time + FromSeconds(allowance_scale * ToSeconds(jitter_allowance));
  }
};

// Once an activity exceeds `expected_seconds` by more than `allowance`, what it still needs grows with its
// age.
inline double EstimateOverdueSeconds(double expected_seconds, Duration age, Duration allowance) {
  constexpr double kOverdueFactor = 3;
  return std::max(0.0, kOverdueFactor * (ToSeconds(age - allowance) - expected_seconds));
}

inline double EstimateRemainingSeconds(double expected_seconds, Duration age, Duration allowance) {
  return std::max(expected_seconds - ToSeconds(age),
                  EstimateOverdueSeconds(expected_seconds, age, allowance));
}

}  // namespace metacomm
