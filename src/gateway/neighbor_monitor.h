#pragma once

#include <algorithm>
#include <utility>

#include "gateway/link_protocol.h"

namespace metacomm {

// The liveness and round-trip time of one session, from probes and their echoes. No I/O. Only an echo proves
// liveness, so a one-way cut silences the session at both ends.
class NeighborMonitor {
 public:
  // `round_trip_time` is the estimate until the first echo.
  NeighborMonitor(bool is_own_site, Duration round_trip_time, TimePoint now)
      : is_own_site_(is_own_site), round_trip_time_(round_trip_time), echoed_at_(now) {}

  Duration GetHeartbeatInterval() const { return is_own_site_ ? 100ms : 250ms; }
  bool IsSilent(TimePoint now) const {
    return now - echoed_at_ > (is_own_site_ ? 950ms : 1s + 2 * round_trip_time_);
  }
  // This process did not run for `duration`, which says nothing about the neighbor.
  void HandleOwnPause(Duration duration, TimePoint now) { echoed_at_ = std::min(now, echoed_at_ + duration); }

  void RecordProbe(TimePoint now) { probed_at_ = now; }
  void HandleEcho(const ProbeEcho& echo, TimePoint now) {
    echoed_at_ = now;
    if (echo.is_delayed) return;
    // One echo that waited out a cut must not lengthen the timeout by the length of that cut.
    round_trip_time_ = std::min(now - TimePoint(echo.send_time), 2 * round_trip_time_ + 100ms);
  }

  void HandleProbe(Duration send_time, TimePoint now) {
    pending_echo_ = ProbeEcho{send_time, now.time_since_epoch(), pending_echo_.has_value()};
  }
  // One echo answers all probes that arrived in the same round.
  std::optional<ProbeEcho> TakeEcho() { return std::exchange(pending_echo_, std::nullopt); }

  TimePoint probed_at() const { return probed_at_; }
  Duration round_trip_time() const { return round_trip_time_; }

 private:
  bool is_own_site_;
  Duration round_trip_time_;
  TimePoint echoed_at_;
  TimePoint probed_at_;
  std::optional<ProbeEcho> pending_echo_;
};

}  // namespace metacomm
