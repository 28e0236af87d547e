#include "ensemble/protocol/transfer_model.h"

#include <utility>

#include "wire/result_batch.h"

namespace metacomm {
namespace {

// A capacity is forgotten once the path has been idle for this multiple of its last busy period. That bounds
// the share of time that is spent on measuring a slow path again.
constexpr int kIdleTimeFactor = 16;

}  // namespace

void TransferModel::RestartSample(TimePoint now) {
  sample_start_time_ = progress_time_ = now;
  sample_size_ = 0;
  sample_target_size_ = pending_size_;
}

void TransferModel::Update(uint64_t pending_size, uint64_t delivered_size, Duration round_trip_time,
                           TimePoint now) {
  if (std::exchange(pending_size_, pending_size) == 0) {
    if (now - progress_time_ > kIdleTimeFactor * (progress_time_ - busy_start_time_)) is_saturated_ = false;
    if (pending_size == 0) return;
    busy_start_time_ = now;
    RestartSample(now);
  } else if (delivered_size > 0) {
    progress_time_ = now;
    sample_size_ += delivered_size;
    const Duration duration = now - sample_start_time_;
    const bool had_queue = duration > timings_->GetResponseTime(round_trip_time);
    if (!had_queue && sample_size_ < sample_target_size_) return;
    const bool includes_latency = had_queue && sample_start_time_ == busy_start_time_;
    RecordSample(includes_latency ? duration - round_trip_time : duration, had_queue);
    RestartSample(now);
  }
}

void TransferModel::RecordSample(Duration duration, bool had_queue) {
  const double rate =
      static_cast<double>(sample_size_) / ToSeconds(std::max(duration, timings_->min_interval));
  const std::optional<double> previous_rate = std::exchange(unconfirmed_capacity_, std::nullopt);
  if (had_queue && is_saturated_) {
    rate_ += (rate - rate_) * ToSeconds(duration) / ToSeconds(duration + timings_->restart_time);
  } else if (had_queue && (previous_rate || sample_size_ >= kMaxBatchPayloadSize)) {
    is_saturated_ = true;
    rate_ = std::max(rate, previous_rate.value_or(0));
  } else {
    // One late confirmation of a few bytes may be a peer's pause.
    if (had_queue) unconfirmed_capacity_ = rate;
    if (rate > rate_) is_saturated_ = false;
    rate_ = std::max(rate_, rate);
  }
}

double TransferModel::EstimateDelay(uint64_t size, TimePoint now) const {
  if (size == 0) return 0;
  const double seconds = is_saturated_ ? static_cast<double>(size) / rate_ : 0;
  return EstimateRemainingSeconds(seconds, now - progress_time_, timings_->restart_time);
}

}  // namespace metacomm
