#include "gateway/rate_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace metacomm {
namespace {

constexpr double kTargetSeconds = std::chrono::duration<double>(RateController::kTargetDelay).count();
// The time constant with which the predicted queue approaches the target.
constexpr double kResponseSeconds = 0.05;
constexpr double kMinRateFactor = 0.25;
constexpr double kMinCapacity = 16e3;
// Above this queueing delay the bottleneck counts as busy.
constexpr Duration kBusyDelay = 2ms;
constexpr Duration kSampleWindow = 300ms;
constexpr size_t kMinSampleCount = 4;
constexpr size_t kMaxProbeCount = 1024;

// The base delay is the minimum of 30 s, which follows clock drift and includes at least two drains.
constexpr Duration kMinimumInterval = 5s;
constexpr size_t kMinimumCount = 6;
constexpr Duration kDrainInterval = 10s;
constexpr Duration kMinDrainDuration = 80ms;
constexpr Duration kMaxDrainDuration = 1280ms;
constexpr double kDrainRateFactor = 0.75;
constexpr Duration kCompetitionDuration = 15s;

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
  pending_probes_.push_back({now, sent_size_});
}

void RateController::ResetBaseDelay() {
  pending_probes_.clear();
  samples_.clear();
  delay_minima_.clear();
  excess_start_.reset();
}

void RateController::HandleEcho(const ProbeEcho& echo, TimePoint now) {
  const TimePoint send_time(echo.send_time);
  while (!pending_probes_.empty() && pending_probes_.front().send_time < send_time)
    pending_probes_.pop_front();
  if (echo.is_delayed || pending_probes_.empty() || pending_probes_.front().send_time != send_time) return;
  Probe sample = pending_probes_.front();
  pending_probes_.pop_front();
  sample.delay = echo.receive_time - echo.send_time;
  if (round_trip_time_ == 0s && !is_capacity_measured_) {
    // The first estimate is a window of 256 KB, so that a short link needs no ramp.
    capacity_ = std::max(capacity_, 256e3 / ToSeconds(std::max<Duration>(now - send_time, 5ms)));
  }
  // The first base delay may include a queue.
  if (delay_minima_.empty()) drain_time_ = now + 1s;
  round_trip_time_ = std::max<Duration>(now - send_time, 1us);
  UpdateBaseDelay(sample.delay, now);

  // Scheduling noise only adds delay, so the previous sample bounds this one.
  double queue_delay = ToSeconds(sample.delay - base_delay_);
  if (!samples_.empty()) {
    const Probe& previous = samples_.back();
    queue_delay =
        std::min(queue_delay, AdvanceQueueDelay(ToSeconds(previous.delay - base_delay_), previous, sample));
  }
  samples_.push_back(sample);
  while (samples_.size() > kMinSampleCount && send_time - samples_.front().send_time > kSampleWindow) {
    samples_.pop_front();
  }
  DetectForeignDelay(queue_delay, now);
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

// While the bottleneck is busy, the bytes between two probes divided by the time between their arrivals are
// its capacity. TCP retransmissions on the data streams do not disturb this.
void RateController::UpdateCapacity(double queue_delay, TimePoint now) {
  size_t first = samples_.size();
  while (first > 0 && samples_[first - 1].delay - base_delay_ > kBusyDelay) --first;
  if (queue_delay > kTargetSeconds / 2) growth_gain_ = 0;
  if (samples_.size() - first >= 3) {
    const Probe& begin = samples_[first];
    const Probe& end = samples_.back();
    const Duration span = (end.send_time + end.delay) - (begin.send_time + begin.delay);
    if (span >= 100ms) {
      const double rate = static_cast<double>(end.sent_size - begin.sent_size) / ToSeconds(span);
      // Too high an estimate holds the queue above the target. Below it, a low rate may come from an idle
      // moment between two probes.
      if (rate > capacity_ || queue_delay > kTargetSeconds) {
        // Small differences are mostly noise, which a long round trip would amplify.
        const double weight = std::abs(rate - capacity_) < 0.05 * capacity_ ? 0.25 : 1;
        capacity_ = std::clamp(capacity_ + weight * (rate - capacity_), kMinCapacity, kMaxRate);
        is_capacity_measured_ = true;
      }
      growth_round_start_ = now;
      return;
    }
  }
  GrowCapacity(queue_delay, now);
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
  if (rate < 0.5 * capacity_ || queue_delay > kTargetSeconds / 2) {
    growth_round_start_ = now;
  } else if (now - growth_round_start_ > round_trip_time_ + 2 * minimum_span &&
             rate > 0.8 * capacity_ / (1 + growth_gain_)) {
    growth_gain_ = std::clamp(2 * growth_gain_, 0.06, 1.0);
    growth_round_start_ = now;
  }
  capacity_ = std::clamp(rate * (1 + growth_gain_), capacity_, kMaxRate);
}

// A delay that a lower rate does not remove is a longer path or, if that happens twice, a flow that fills the
// queue. Yielding to either would take the rate to zero.
void RateController::DetectForeignDelay(double queue_delay, TimePoint now) {
  const Duration delay = samples_.back().delay;
  if (GetMode(now) == RateMode::kCompeting || queue_delay < 1.5 * kTargetSeconds) {
    excess_start_.reset();
    return;
  }
  if (!excess_start_) capacity_before_excess_ = capacity_;
  if (!excess_start_ || delay < excess_peak_ - 100ms) {
    excess_start_ = now;
    excess_peak_ = delay;
  }
  excess_peak_ = std::max(excess_peak_, delay);
  if (now - *excess_start_ < round_trip_time_ + 600ms) return;

  const Probe sample = samples_.back();
  samples_ = {sample};
  delay_minima_ = {{now, delay}};
  base_delay_ = delay;
  capacity_ = capacity_before_excess_;
  excess_start_.reset();
  if (now < foreign_delay_expiry_) StartEpisode(RateMode::kCompeting, kCompetitionDuration, now);
  foreign_delay_expiry_ = std::max(now, episode_end_) + 5s + 4 * round_trip_time_;
}

// Empties the queue from time to time, to measure the base delay again. If that lowered the base delay, more
// of the queue may be hidden in it, and a longer drain follows.
void RateController::ScheduleDrain(double queue_delay, TimePoint now) {
  if (now < episode_end_ + round_trip_time_ + 100ms || queue_delay < ToSeconds(kBusyDelay)) return;
  if (episode_mode_ != RateMode::kTracking && base_delay_ < base_before_episode_ - 5ms) {
    StartEpisode(RateMode::kDraining, std::clamp(2 * episode_duration_, kMinDrainDuration, kMaxDrainDuration),
                 now);
  } else if (now > drain_time_) {
    StartEpisode(RateMode::kDraining, kMinDrainDuration, now);
  }
}

void RateController::StartEpisode(RateMode mode, Duration duration, TimePoint now) {
  AdoptEpisode({episode_number_ + 1, mode, duration}, now);
}

void RateController::AdoptEpisode(const RateEpisode& episode, TimePoint now) {
  if (episode.number <= episode_number_) return;
  episode_number_ = episode.number;
  episode_mode_ = episode.mode;
  episode_duration_ = std::clamp<Duration>(episode.remaining, 0s, kCompetitionDuration);
  episode_end_ = now + episode_duration_;
  base_before_episode_ = base_delay_;
  // An episode that is over was only heard of, for example after a restart.
  if (episode.mode != RateMode::kTracking) drain_time_ = episode_end_ + kDrainInterval;
  if (episode.mode == RateMode::kCompeting) {
    foreign_delay_expiry_ = episode_end_ + 5s + 4 * round_trip_time_;
    if (excess_start_) capacity_ = capacity_before_excess_;
  }
}

void RateController::AdoptCapacity(double capacity) {
  if (std::exchange(is_capacity_measured_, true)) return;
  capacity_ = std::clamp(capacity, kMinCapacity, kMaxRate);
  growth_gain_ = 0;
}

RateEpisode RateController::GetEpisode(TimePoint now) const {
  return {episode_number_, GetMode(now), std::max<Duration>(episode_end_ - now, 0s)};
}

double RateController::GetRate(TimePoint now) const {
  const RateMode mode = GetMode(now);
  if (mode == RateMode::kCompeting) return kMaxRate;
  const double factor =
      std::max(1 + (kTargetSeconds - PredictQueueDelay(now)) / kResponseSeconds, kMinRateFactor);
  return capacity_ * (mode == RateMode::kDraining ? std::min(factor, kDrainRateFactor) : factor);
}

Duration RateController::GetProbeInterval() const {
  // The lower bound keeps the probes below 0.5% of the capacity.
  return std::clamp<Duration>(
      std::max<Duration>(std::min<Duration>(round_trip_time_ / 6, 25ms), FromSeconds(20e3 / capacity_)), 10ms,
      250ms);
}

}  // namespace metacomm
