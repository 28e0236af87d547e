#include "ensemble/protocol/transfer_model.h"

#include <utility>

namespace metacomm {
namespace {

// A capacity is forgotten once the path has been idle for this multiple of its last busy period. That bounds
// the share of time that is spent on measuring a slow path again.
constexpr int kIdleTimeFactor = 50;
// A short sample can exceed the capacity by this factor, since confirmations are batched.
constexpr double kRateTolerance = 1.5;
// A queue behind this many bytes needs no second sample.
constexpr uint64_t kConclusiveSampleSize = 64 << 10;
// The slowest link that is supported, in bytes per second.
constexpr double kMinRate = 256e3 / 8;

}  // namespace

void TransferModel::DiscountOutage(Duration duration, TimePoint now) {
  if (pending_size_ == 0) return;
  progress_time_ = std::min(progress_time_ + duration, now);
  RestartSample(now);
}

void TransferModel::RestartSample(TimePoint now) {
  sample_start_time_ = now;
  sample_size_ = 0;
  sample_target_size_ = pending_size_;
}

void TransferModel::RecordProgress(uint64_t pending_size, uint64_t delivered_size, Duration round_trip_time,
                                   TimePoint now, bool is_prompt) {
  if (std::exchange(pending_size_, pending_size) == 0) {
    if (IsSaturated() && now - progress_time_ > kIdleTimeFactor * (progress_time_ - busy_start_time_))
      late_sample_count_ = 1;
    if (pending_size == 0) return;
    busy_start_time_ = progress_time_ = now;
    RestartSample(now);
  } else if (delivered_size > 0) {
    progress_time_ = now;
    sample_size_ += delivered_size;
    const Duration duration = now - sample_start_time_;
    const Duration max_duration = round_trip_time * 5 / 4 + timings_->queue_delay;
    if (duration > max_duration && !is_prompt) {
      // The first confirmation of a busy period includes the round trip.
      late_sample_ = {sample_size_,
                      sample_start_time_ + (sample_start_time_ == busy_start_time_ ? round_trip_time : 0s),
                      now};
      RecordLateSample(now - late_sample_.start_time);
    } else if (sample_size_ < sample_target_size_) {
      return;
    } else if (now < late_sample_.end_time + max_duration && late_sample_.end_time > busy_start_time_) {
      // Transfers that share the path, as those of a site's gateways do, end together.
      rate_ = std::max(rate_, ComputeRate(late_sample_.size += sample_size_, now - late_sample_.start_time));
    } else {
      const double rate = ComputeRate(sample_size_, duration);
      if (rate > (IsSaturated() ? kRateTolerance : 1) * rate_) late_sample_count_ = 0;
      rate_ = std::max(rate_, rate);
    }
    RestartSample(now);
  }
}

double TransferModel::ComputeRate(uint64_t size, Duration duration) const {
  return static_cast<double>(size) / ToSeconds(std::max(duration, timings_->min_interval));
}

void TransferModel::RecordLateSample(Duration duration) {
  const double rate = ComputeRate(sample_size_, duration);
  if (IsSaturated()) {
    rate_ += (rate - rate_) * ToSeconds(duration) / ToSeconds(duration + timings_->restart_time);
  } else {
    rate_ = std::max(rate, late_sample_count_ > 0 ? rate_ : 0);
    late_sample_count_ += sample_size_ >= kConclusiveSampleSize ? 2 : 1;
  }
}

double TransferModel::EstimateDelay(uint64_t size, const PathRate& opposite, TimePoint now) const {
  if (size == 0) return 0;
  // A path is not trusted with more than the window that it has shown to carry.
  const double seconds =
      IsSaturated() ? static_cast<double>(size) / rate_
                    : std::max(0.0, static_cast<double>(size) - GetWindowSize(timings_->jitter_allowance)) /
                          std::max({rate_, opposite.bytes_per_second, kMinRate});
  return EstimateRemainingSeconds(seconds, now - progress_time_, timings_->restart_time);
}

}  // namespace metacomm
