#pragma once

#include <algorithm>
#include <utility>

#include "gateway/link/link_protocol.h"

namespace metacomm {

// The liveness and round-trip time of one session, from probes and their echoes. No I/O. Only an echo proves
// liveness, so a one-way cut silences the session at both ends. `running_time` is on the gateway's
// RunningClock.
class NeighborMonitor {
 public:
  // `round_trip_time` is the estimate until the first echo.
  NeighborMonitor(bool is_own_site, Duration round_trip_time)
      : is_own_site_(is_own_site), round_trip_time_(round_trip_time) {}

  // Between probes while the session carries packets.
  Duration GetHeartbeatInterval() const { return is_own_site_ ? 100ms : 250ms; }
  // Call when a probe is due, whether or not it can be sent.
  void ExpectEcho(TimePoint running_time) { expected_since_ = expected_since_.value_or(running_time); }
  bool IsEchoExpected() const { return expected_since_.has_value(); }
  bool IsEchoLate(TimePoint running_time) const {
    return expected_since_ && running_time - *expected_since_ > round_trip_time_ + GetHeartbeatInterval();
  }
  bool IsSilent(TimePoint running_time) const {
    return expected_since_ &&
           running_time - *expected_since_ > (is_own_site_ ? 850ms : 1s + 2 * round_trip_time_);
  }

  void RecordSent(size_t size) { sent_size_ += size; }
  void RecordReceived(size_t size) { received_size_ += size; }

  LinkProbe CreateProbe(TimePoint now) {
    probed_at_ = now;
    return {now.time_since_epoch(), sent_size_};
  }
  void HandleEcho(const ProbeEcho& echo, TimePoint now, TimePoint running_time) {
    expected_since_ = TimePoint(echo.send_time) < probed_at_ ? std::optional(running_time) : std::nullopt;
    if (echo.is_delayed) return;
    // One echo that waited out a cut must not lengthen the timeout by the length of that cut.
    round_trip_time_ = std::min(now - TimePoint(echo.send_time), 2 * round_trip_time_ + 100ms);
  }

  void HandleProbe(const LinkProbe& probe, TimePoint now) {
    const int32_t missing_size = std::max(static_cast<int32_t>(probe.sent_size - received_size_), 0);
    // Frames that are dropped as the session opens stay missing.
    min_missing_size_ = std::min(min_missing_size_, missing_size);
    pending_echo_ = ProbeEcho{probe.send_time, now.time_since_epoch(), pending_echo_.has_value(),
                              missing_size - min_missing_size_ > kOvertakenSize};
  }
  // One echo answers all probes that arrived in the same round.
  std::optional<ProbeEcho> TakeEcho() { return std::exchange(pending_echo_, std::nullopt); }

  TimePoint probed_at() const { return probed_at_; }
  Duration round_trip_time() const { return round_trip_time_; }

 private:
  static constexpr int32_t kOvertakenSize = 8 << 10;

  bool is_own_site_;
  Duration round_trip_time_;
  std::optional<TimePoint> expected_since_;  // The later of the oldest unanswered probe and the latest echo.
  TimePoint probed_at_;
  std::optional<ProbeEcho> pending_echo_;
  uint32_t sent_size_ = 0;
  uint32_t received_size_ = 0;
  int32_t min_missing_size_ = INT32_MAX;
};

}  // namespace metacomm
