#pragma once

#include <deque>
#include <optional>

#include "gateway/link/link_protocol.h"

namespace metacomm {

// Limits how far a gateway sends ahead of the echoes from one site. No I/O. It depends on no estimate of the
// capacity, so it bounds the bottleneck's queue when RateController's estimate is far too high
// (journal/link-rate-control.md). It takes the probes and echoes of all gateways of that site.
class EchoWindow {
 public:
  // `sent_size` is the site's total on this link so far.
  void RecordProbe(uint64_t sent_size, TimePoint now);
  // Returns the bottleneck's rate in bytes per second, if the echo ends a drain that was much slower than the
  // sending.
  std::optional<double> HandleEcho(TimePoint send_time, TimePoint now);
  // Closes the window while the oldest unanswered probe is overdue: older than twice the base round-trip time
  // plus `tolerance`.
  void Update(Duration tolerance, TimePoint now);
  // While it is closed, the caller must send only control traffic.
  bool IsClosed() const { return closed_at_.has_value(); }
  // Whether the window is closed, and all echoes have stopped for a while since.
  bool HasOutage() const { return has_outage_; }

 private:
  struct Probe {
    TimePoint send_time;
    uint64_t sent_size = 0;
    TimePoint echo_time;
  };
  struct Sample {
    TimePoint send_time;
    Duration round_trip_time;
  };

  static std::optional<double> ComputeDrainRate(const Probe& first, const Probe& last);
  void UpdateBase(const Sample& sample);

  std::deque<Probe> probes_;  // Those after the latest one that was answered.
  std::optional<Duration> base_round_trip_time_;
  TimePoint echo_time_;  // Of the latest echo.
  bool has_outage_ = false;
  std::optional<TimePoint> closed_at_;
  // Of the probes that were sent before closed_at_ and answered after it.
  std::optional<Probe> first_answered_;
  std::optional<Probe> last_answered_;
  std::optional<TimePoint> drained_at_;  // All that was sent before closed_at_ had arrived by then.
  std::optional<Sample> reference_;      // Of a probe sent after drained_at_.
};

}  // namespace metacomm
