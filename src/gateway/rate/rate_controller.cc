#include "gateway/rate/rate_controller.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

namespace metacomm {
namespace {

constexpr Duration kMinTargetDelay = 12ms;
constexpr Duration kMaxTargetDelay = 200ms;
constexpr double kTargetDecaySeconds = 3;
constexpr Duration kMinStallDuration = 20ms;
constexpr double kMinStallsPerSecond = 2;
// The time constant with which the predicted queue approaches the target.
constexpr double kResponseSeconds = 0.05;
constexpr double kMinRateFactor = 0.1;
constexpr double kMinCapacity = 16e3;
// Above this queueing delay the bottleneck counts as busy.
constexpr Duration kBusyDelay = 2ms;

constexpr Duration kCapacityWindow = 250ms;
constexpr Duration kSampleWindow = 300ms;
constexpr Duration kPeakLifetime = 10s;
constexpr size_t kMinSampleCount = 4;
constexpr size_t kMaxProbeCount = 1024;
constexpr uint64_t kMaxUnprobedSize = 16 << 10;

// The base delay is the minimum of 30 s, which follows clock drift and includes at least two drains.
constexpr Duration kMinimumInterval = 5s;
constexpr size_t kMinimumCount = 6;
constexpr Duration kDrainInterval = 10s;
constexpr Duration kMinDrainDuration = 100ms;
constexpr Duration kMaxDrainDuration = 1600ms;
constexpr double kDrainRateFactor = 0.75;
constexpr Duration kCompetitionDuration = 15s;
// High enough to leave the rate to TCP. It limits what enters a deep FIFO before the window closes.
constexpr double kCompetitionRateFactor = 4;
// A few packets of the minimum size. On a slow link they alone exceed the target delay.
constexpr double kMinBurstSize = 12e3;
// With the round trip that EchoWindow adds, this covers a probe that TCP retransmits.
constexpr Duration kEchoTolerance = 125ms;
constexpr Duration kCompetitionEchoTolerance = 1s;

}  // namespace

double RateController::PredictQueueDelay(TimePoint now) const {
  return std::max(0.0, predicted_delay_ - ToSeconds(now - predicted_at_));
}

double RateController::AdvanceQueueDelay(double queue_delay, const Probe& from, const Probe& to) const {
  return std::max(0.0, queue_delay + static_cast<double>(to.sent_size - from.sent_size) / capacity_ -
                           ToSeconds(to.send_time - from.send_time));
}

void RateController::RecordSent(size_t size, TimePoint now) {
  sent_size_ += size;
  // Without the limit, an unpaced period without echoes would hold the rate down for long.
  predicted_delay_ = std::min(1.0, PredictQueueDelay(now) + static_cast<double>(size) / capacity_);
  predicted_at_ = now;
}

void RateController::RecordProbe(TimePoint now) {
  if (pending_probes_.size() == kMaxProbeCount) pending_probes_.pop_front();
  probed_size_ = sent_size_;
  pending_probes_.push_back({now, sent_size_, now - backlogged_at_ < 100ms, window_.IsClosed()});
}

void RateController::HandleAnyEcho(TimePoint send_time, TimePoint now) {
  const std::optional<double> drain_rate = window_.HandleEcho(send_time, now);
  if (!drain_rate || *drain_rate >= capacity_) return;
  capacity_ = peak_capacity_ = capacity_before_excess_ = std::max(*drain_rate, kMinCapacity);
  is_capacity_measured_ = true;
  growth_gain_ = 0;
}

void RateController::UpdateWindow(TimePoint now) {
  window_.Update(GetMode(now) == RateMode::kCompeting ? kCompetitionEchoTolerance
                                                      : kEchoTolerance + 2 * GetTargetDelay(now),
                 now);
}

Duration RateController::GetTargetDelay(TimePoint now) const {
  return kMinTargetDelay + FromSeconds(ToSeconds(target_increase_) *
                                       std::exp(-ToSeconds(now - target_raised_at_) / kTargetDecaySeconds));
}

// A queue of less than one packet would run empty between packets, which lowers the estimate.
double RateController::GetTargetSeconds(TimePoint now) const {
  return std::max(ToSeconds(GetTargetDelay(now)), kMinFullPacketSize / capacity_);
}

void RateController::RaiseTargetDelay(Duration target_delay, TimePoint now) {
  if (target_delay <= GetTargetDelay(now)) return;
  target_increase_ = std::min(target_delay, kMaxTargetDelay) - kMinTargetDelay;
  target_raised_at_ = now;
}

// A few stalls cost less rate than covering them would cost delay, so only frequent ones raise the target.
void RateController::RecordStall(Duration duration, TimePoint now) {
  // The probes that waited out one stall, or a cut, arrive together and count once.
  if (duration < kMinStallDuration || now - std::exchange(stalled_at_, now) < kMinStallDuration) return;
  stall_meter_.AddAmount(1, now);
  const Duration target_delay = GetTargetDelay(now);
  if (stall_meter_.GetRate(now) > kMinStallsPerSecond)
    RaiseTargetDelay(target_delay + (2 * std::min(duration, kMaxTargetDelay) - target_delay) / 5, now);
  // Such delays can be neither measured nor kept from small messages, so the rate is left to TCP.
  if (target_delay > kMaxTargetDelay / 2 && GetMode(now) != RateMode::kCompeting)
    StartPhase(RateMode::kCompeting, kCompetitionDuration, now);
}

void RateController::RecordUndeliveredData(TimePoint now) {
  if (excess_start_) excess_start_ = std::max(*excess_start_, now - round_trip_time_);
}

void RateController::ResetBaseDelay() {
  pending_probes_.clear();
  samples_.clear();
  delay_minima_.clear();
  excess_start_.reset();
}

void RateController::HandleEcho(const ProbeEcho& echo, TimePoint now) {
  // Probes that have waited out a cut say nothing about the capacity or the queue after it. If a deep queue
  // has caused the silence instead, EchoWindow measures its rate.
  if (window_.HasOutage()) {
    pending_probes_.clear();
    samples_.clear();
    excess_start_.reset();
    return;
  }
  const TimePoint send_time(echo.send_time);
  while (!pending_probes_.empty() && pending_probes_.front().send_time < send_time)
    pending_probes_.pop_front();
  if (echo.is_delayed || pending_probes_.empty() || pending_probes_.front().send_time != send_time) return;
  Probe sample = pending_probes_.front();
  pending_probes_.pop_front();
  sample.delay = echo.receive_time - echo.send_time;
  if (round_trip_time_ == 0s && !is_capacity_measured_) {
    // The first estimate is a window of 128 KB, so that a short link needs no ramp.
    capacity_ = std::max(capacity_, 128e3 / ToSeconds(std::max<Duration>(now - send_time, 5ms)));
  }
  // The first base delay may include a queue.
  if (delay_minima_.empty()) drain_time_ = now + 1s;
  round_trip_time_ = std::max<Duration>(now - send_time, 1us);
  const bool is_base_lowered = sample.delay < base_delay_ - kMinTargetDelay;
  UpdateBaseDelay(sample.delay, now);

  // A delay that falls faster than a queue can drain was a stall, unless the path has become shorter.
  if (!samples_.empty() && !is_base_lowered) {
    const Probe& previous = samples_.back();
    const Duration expected_delay =
        FromSeconds(AdvanceQueueDelay(ToSeconds(previous.delay - base_delay_), previous, sample));
    // Data that waits in a socket also makes the delay lower than expected, but does not make it fall.
    if (sample.delay - base_delay_ + kMinTargetDelay < expected_delay)
      RecordStall(previous.delay - sample.delay - (send_time - previous.send_time) / 2, now);
  }
  samples_.push_back(sample);
  while (samples_.size() > kMinSampleCount && send_time - samples_.front().send_time > kSampleWindow) {
    samples_.pop_front();
  }
  DetectForeignDelay(now);
  double queue_delay = FilterQueueDelay();
  UpdateCapacity(queue_delay, now);
  ScheduleDrain(queue_delay, now);

  const Probe* previous = &sample;
  for (const Probe& probe : pending_probes_) {
    queue_delay = AdvanceQueueDelay(queue_delay, *previous, probe);
    previous = &probe;
  }
  predicted_delay_ = AdvanceQueueDelay(queue_delay, *previous, {now, sent_size_});
  predicted_at_ = now;
}

void RateController::UpdateBaseDelay(Duration delay, TimePoint now) {
  if (delay_minima_.empty() || now - delay_minima_.back().start_time > kMinimumInterval) {
    if (delay_minima_.size() == kMinimumCount) delay_minima_.pop_front();
    delay_minima_.push_back({now, delay});
  }
  delay_minima_.back().delay = std::min(delay_minima_.back().delay, delay);
  base_delay_ = std::ranges::min(delay_minima_, {}, &DelayMinimum::delay).delay;
}

// Returns the queueing delay at the latest sample. Scheduling noise only adds delay, so the previous sample,
// advanced by the bytes sent since, is an upper bound.
double RateController::FilterQueueDelay() const {
  const Probe& latest = samples_.back();
  const double queue_delay = ToSeconds(latest.delay - base_delay_);
  if (samples_.size() < 2) return queue_delay;
  const Probe& previous = samples_[samples_.size() - 2];
  return std::min(queue_delay, AdvanceQueueDelay(ToSeconds(previous.delay - base_delay_), previous, latest));
}

// While the bottleneck is busy, the bytes between two probes divided by the time between their arrivals are
// its capacity. TCP retransmissions on the data streams do not disturb this.
void RateController::UpdateCapacity(double queue_delay, TimePoint now) {
  if (queue_delay > GetTargetSeconds(now)) growth_gain_ = 0;
  const Probe& end = samples_.back();
  // Little was sent around such a probe, so it shows nothing about the capacity.
  if (end.is_window_closed) return;
  const Probe* begin = &end;
  size_t busy_count = 0;
  Duration minimum_delay = end.delay;
  for (const Probe& sample : samples_ | std::views::reverse) {
    if (sample.delay - base_delay_ <= kBusyDelay || sample.is_window_closed ||
        (busy_count >= 3 && end.GetArrivalTime() - begin->GetArrivalTime() >= kCapacityWindow))
      break;
    begin = &sample;
    ++busy_count;
    minimum_delay = std::min(minimum_delay, sample.delay);
  }
  const Duration span = end.GetArrivalTime() - begin->GetArrivalTime();
  if (busy_count < 3 || span < 100ms) {
    GrowCapacity(queue_delay, now);
    return;
  }
  growth_round_start_ = now;
  const double rate = static_cast<double>(end.sent_size - begin->sent_size) / ToSeconds(span);
  // Too high an estimate holds the queue above the target while the site has a backlog. Otherwise, a low rate
  // may come from noise or from an idle moment between two probes.
  const bool is_overestimated = ToSeconds(minimum_delay - base_delay_) > GetTargetSeconds(now) / 2 &&
                                queue_delay > GetTargetSeconds(now) && begin->is_backlogged;
  if (rate < capacity_ && !is_overestimated) return;
  // Small differences are mostly noise, which a long round trip would amplify.
  const double weight = queue_delay > 4 * GetTargetSeconds(now) ? 1 : 0.25;
  // A probe that TCP has sent again gives one far too low rate.
  capacity_ =
      std::clamp(capacity_ + weight * (rate - capacity_), std::max(capacity_ / 2, kMinCapacity), kMaxRate);
  is_capacity_measured_ = true;
  if (std::min(rate, capacity_) > peak_capacity_ || now - peak_time_ > kPeakLifetime) {
    peak_capacity_ = std::min(rate, capacity_);
    peak_time_ = now;
  }
}

// The gain doubles with each round trip in which the site sends at the estimated capacity without a queue.
void RateController::GrowCapacity(double queue_delay, TimePoint now) {
  const Probe& end = samples_.back();
  const Duration minimum_span = std::clamp<Duration>(round_trip_time_ / 2, 30ms, 100ms);
  const auto begin = std::find_if(samples_.rbegin(), samples_.rend(), [&](const Probe& sample) {
    return end.send_time - sample.send_time >= minimum_span;
  });
  if (begin == samples_.rend()) return;
  const Duration span = end.send_time - begin->send_time + std::max<Duration>(end.delay - begin->delay, 0s);
  const double rate = static_cast<double>(end.sent_size - begin->sent_size) / ToSeconds(span);
  // A drain empties the queue on purpose.
  const bool is_drained = phase_mode_ == RateMode::kDraining && end.send_time < phase_end_ + minimum_span;
  if (rate < 0.5 * capacity_ || queue_delay > GetTargetSeconds(now) || is_drained) {
    growth_round_start_ = now;
  } else if (now - growth_round_start_ > round_trip_time_ + 2 * minimum_span &&
             rate > 0.8 * capacity_ / (1 + growth_gain_)) {
    // Noise may have lowered the estimate, so the first step goes halfway back to its recent peak.
    const double peak_gain =
        is_capacity_measured_ && now - peak_time_ < kPeakLifetime ? (peak_capacity_ / capacity_ - 1) / 2 : 0;
    growth_gain_ = std::clamp(std::max(2 * growth_gain_, std::min(peak_gain, 0.5)), 0.06, 1.0);
    growth_round_start_ = now;
  }
  capacity_ = std::clamp(rate * (1 + growth_gain_), capacity_, kMaxRate);
}

// A delay that a lower rate does not remove is a longer path or, if that happens twice, a flow that fills the
// queue. Yielding to either would take the rate to zero.
void RateController::DetectForeignDelay(TimePoint now) {
  const Duration delay = samples_.back().delay;
  const Duration burst_duration =
      FromSeconds(kMinBurstSize / (excess_start_ ? capacity_before_excess_ : capacity_));
  if (GetMode(now) == RateMode::kCompeting ||
      delay - base_delay_ < std::max(3 * GetTargetDelay(now) / 2, burst_duration)) {
    excess_start_.reset();
    return;
  }
  // A guess is no capacity to return to.
  if (!excess_start_ || !is_excess_capacity_measured_) capacity_before_excess_ = capacity_;
  is_excess_capacity_measured_ = is_capacity_measured_;
  if (!excess_start_ || delay < excess_peak_ - std::clamp<Duration>((excess_peak_ - base_delay_) / 3,
                                                                    2 * kMinTargetDelay, 100ms)) {
    excess_start_ = now;
    excess_peak_ = delay;
  }
  excess_peak_ = std::max(excess_peak_, delay);
  const bool has_yielded = !samples_.back().is_backlogged || capacity_ < 0.6 * capacity_before_excess_ ||
                           capacity_ <= kMinCapacity;
  if (now - *excess_start_ < round_trip_time_ + 600ms || !has_yielded) return;
  // The site's own data may still be in the queue.
  if (window_.IsClosed()) return;

  const Probe sample = samples_.back();
  samples_ = {sample};
  delay_minima_ = {{now, delay}};
  base_delay_ = delay;
  capacity_ = capacity_before_excess_;
  excess_start_.reset();
  drain_time_ = now + 1s;
  if (now < foreign_delay_expiry_) StartPhase(RateMode::kCompeting, kCompetitionDuration, now);
  foreign_delay_expiry_ = std::max(now, phase_end_) + 5s + 4 * round_trip_time_;
}

// Empties the queue from time to time, to measure the base delay again. If that lowered the base delay, more
// of the queue may be hidden in it, and a longer drain follows.
void RateController::ScheduleDrain(double queue_delay, TimePoint now) {
  if (!is_capacity_measured_ || now < phase_end_ + round_trip_time_ + 100ms ||
      queue_delay < ToSeconds(kBusyDelay))
    return;
  if (phase_mode_ != RateMode::kTracking && base_delay_ < base_before_phase_ - 4ms) {
    StartPhase(RateMode::kDraining, std::clamp(2 * phase_duration_, kMinDrainDuration, kMaxDrainDuration),
               now);
  } else if (now > drain_time_ && queue_delay < 2 * GetTargetSeconds(now)) {
    // A longer queue is being drained already, and would outlast this phase.
    StartPhase(RateMode::kDraining, kMinDrainDuration + 4 * (GetTargetDelay(now) - kMinTargetDelay), now);
  }
}

void RateController::StartPhase(RateMode mode, Duration duration, TimePoint now) {
  AdoptPhase({phase_number_ + 1, mode, duration}, now);
}

void RateController::AdoptPhase(const RatePhase& phase, TimePoint now) {
  if (phase.number <= phase_number_) return;
  phase_number_ = phase.number;
  phase_mode_ = phase.mode;
  phase_duration_ = std::clamp<Duration>(phase.remaining, 0s, kCompetitionDuration);
  phase_end_ = now + phase_duration_;
  base_before_phase_ = base_delay_;
  // A phase that is over was only heard of, for example after a restart.
  if (phase.mode != RateMode::kTracking) drain_time_ = phase_end_ + kDrainInterval;
  if (phase.mode == RateMode::kCompeting) {
    foreign_delay_expiry_ = phase_end_ + 5s + 4 * round_trip_time_;
    if (excess_start_) capacity_ = capacity_before_excess_;
  }
}

void RateController::AdoptCapacity(double capacity) {
  if (std::exchange(is_capacity_measured_, true)) return;
  capacity_ = std::clamp(capacity, kMinCapacity, kMaxRate);
  growth_gain_ = 0;
}

RatePhase RateController::GetPhase(TimePoint now) const {
  return {phase_number_, GetMode(now), std::max<Duration>(phase_end_ - now, 0s)};
}

double RateController::GetRate(TimePoint now) const {
  const RateMode mode = GetMode(now);
  if (mode == RateMode::kCompeting) return std::min(kCompetitionRateFactor * capacity_, kMaxRate);
  const double factor =
      std::max(1 + (GetTargetSeconds(now) - PredictQueueDelay(now)) / kResponseSeconds, kMinRateFactor);
  return capacity_ * (mode == RateMode::kDraining ? std::min(factor, kDrainRateFactor) : factor);
}

// A sample of an empty queue shows something only if the site has sent much since the last one.
bool RateController::NeedsSample(TimePoint now) const {
  return sent_size_ - probed_size_ >= kMaxUnprobedSize || window_.IsClosed() ||
         PredictQueueDelay(now) > ToSeconds(kMinTargetDelay) / 2;
}

Duration RateController::GetProbeInterval() const {
  // The lower bound keeps the probes below 0.5% of the capacity.
  return std::clamp<Duration>(
      std::max<Duration>(std::min<Duration>(round_trip_time_ / 6, 25ms), FromSeconds(20e3 / capacity_)), 10ms,
      250ms);
}

}  // namespace metacomm
