#pragma once

#include <deque>

#include "gateway/link/link_protocol.h"
#include "gateway/rate/echo_window.h"
#include "gateway/rate/rate_meter.h"

namespace metacomm {

// Decides the rate at which a whole site sends on one link, so that the bottleneck's queue is short but not
// empty. No I/O. Probes measure the one-way queueing delay, which traffic in the other direction does not
// affect; the queue at present is predicted from the latest probe and the bytes sent since
// (journal/link-rate-control.md). Rates are in bytes per second.
class RateController {
 public:
  static constexpr double kMaxRate = 2e10;
  // With an MTU of 1500. A full packet has at least two segments.
  static constexpr size_t kSegmentSize = 1448, kMinFullPacketSize = 2 * kSegmentSize;

  // Counts the bytes of any gateway of the site.
  void RecordSent(size_t size, TimePoint now);
  // A gateway of the site has more to send than it can.
  void RecordBacklog(TimePoint now) { backlogged_at_ = now; }
  // A probe has overtaken data of this site, so a delay that does not fall may still be the site's own queue.
  void RecordUndeliveredData(TimePoint now);
  // A process on the path was not scheduled for `duration`. The link idles meanwhile unless its queue is as
  // long.
  void RecordStall(Duration duration, TimePoint now);
  void RecordProbe(TimePoint now);
  // Ignores the echo of a probe that RecordProbe has not seen.
  void HandleEcho(const ProbeEcho& echo, TimePoint now);
  // Call when the probes start to go to another process, whose clock has another offset.
  void ResetBaseDelay();

  // These feed the EchoWindow. They take every probe and echo, of any gateway of the remote site.
  void RecordAnyProbe(TimePoint now) { window_.RecordProbe(sent_size_, now); }
  void HandleAnyEcho(TimePoint send_time, TimePoint now);
  // Call before IsWindowClosed. While the window is closed, only control traffic may be sent.
  void UpdateWindow(TimePoint now);
  bool IsWindowClosed() const { return window_.IsClosed(); }

  RatePhase GetPhase(TimePoint now) const;
  // Joins a phase that another gateway of the site has started.
  void AdoptPhase(const RatePhase& phase, TimePoint now);

  // Takes another gateway's measurement, unless this one has its own.
  void AdoptCapacity(double capacity);

  // The queueing delay to keep: 12 ms, or more for a while after stalls.
  Duration GetTargetDelay(TimePoint now) const;
  void RaiseTargetDelay(Duration target_delay, TimePoint now);

  double GetRate(TimePoint now) const;
  RateMode GetMode(TimePoint now) const { return now < phase_end_ ? phase_mode_ : RateMode::kTracking; }
  // While NeedsSample is true, probes follow each other at this interval.
  Duration GetProbeInterval() const;
  bool NeedsSample(TimePoint now) const;
  double capacity() const { return capacity_; }
  bool is_capacity_measured() const { return is_capacity_measured_; }

 private:
  struct Probe {
    TimePoint send_time;
    uint64_t sent_size = 0;  // The site's total before this probe.
    bool is_backlogged = false;
    bool is_window_closed = false;
    Duration delay{};  // One way, plus the offset between the clocks.

    TimePoint GetArrivalTime() const { return send_time + delay; }
  };
  struct DelayMinimum {
    TimePoint start_time;
    Duration delay;
  };

  double GetTargetSeconds(TimePoint now) const;
  double PredictQueueDelay(TimePoint now) const;
  double AdvanceQueueDelay(double queue_delay, const Probe& from, const Probe& to) const;
  double FilterQueueDelay() const;
  void UpdateBaseDelay(Duration delay, TimePoint now);
  void UpdateCapacity(double queue_delay, TimePoint now);
  void GrowCapacity(double queue_delay, TimePoint now);
  void DetectForeignDelay(TimePoint now);
  void ScheduleDrain(double queue_delay, TimePoint now);
  void StartPhase(RateMode mode, Duration duration, TimePoint now);

  EchoWindow window_;
  uint64_t sent_size_ = 0;
  uint64_t probed_size_ = 0;  // sent_size_ at the latest probe.
  TimePoint backlogged_at_;
  std::deque<Probe> pending_probes_;
  std::deque<Probe> samples_;
  std::deque<DelayMinimum> delay_minima_;
  Duration base_delay_{};

  RateMeter stall_meter_{3s};
  TimePoint stalled_at_;
  Duration target_increase_{};
  TimePoint target_raised_at_;
  Duration round_trip_time_{};  // Of the latest sample; zero before the first.

  double capacity_ = 1.25e6;
  bool is_capacity_measured_ = false;
  double peak_capacity_ = 0;
  TimePoint peak_time_;
  double growth_gain_ = 1;  // As in TCP's slow start.
  TimePoint growth_round_start_;

  double predicted_delay_ = 0;  // Seconds, at predicted_at_.
  TimePoint predicted_at_;

  // A period in which the queueing delay has stayed above the target without falling.
  std::optional<TimePoint> excess_start_;
  Duration excess_peak_{};
  double capacity_before_excess_ = 0;
  bool is_excess_capacity_measured_ = false;
  TimePoint foreign_delay_expiry_;  // Until then, a second such period means a competing flow.

  uint64_t phase_number_ = 0;
  RateMode phase_mode_ = RateMode::kTracking;
  TimePoint phase_end_;
  Duration phase_duration_{};
  Duration base_before_phase_{};
  TimePoint drain_time_;
};

}  // namespace metacomm
