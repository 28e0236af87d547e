#pragma once

#include "base/serialization.h"
#include "ensemble/protocol/scheduler_timings.h"

namespace metacomm {

// What one direction between a site and the master has carried.
struct PathRate {
  double bytes_per_second = 0;
  bool is_capacity = false;  // The path has had a queue. Otherwise the rate is a lower bound.
  METACOMM_FIELDS(bytes_per_second, is_capacity)

  // Returns how long `size` bytes occupy the path. Until it is measured, it is like the `opposite` direction.
  double EstimateSeconds(double size, const PathRate& opposite) const {
    if (is_capacity) return size / bytes_per_second;
    return opposite.is_capacity ? size / std::max(opposite.bytes_per_second, 2 * bytes_per_second) : 0;
  }
};

// Measures a PathRate from the bytes that the path confirms.
class TransferModel {
 public:
  explicit TransferModel(const SchedulerTimings& timings) : timings_(&timings) {}

  // `delivered_size` bytes were confirmed since the previous call, and `pending_size` are now unconfirmed.
  // `is_prompt` is whether the latest of them are known not to have waited in a queue, so that a long
  // interval between two confirmations shows only that little was sent.
  void RecordProgress(uint64_t pending_size, uint64_t delivered_size, Duration round_trip_time, TimePoint now,
                      bool is_prompt = false);
  // The peer was silent for `duration`, which says nothing about the capacity.
  void DiscountOutage(Duration duration, TimePoint now);

  // Of the latest confirmation, or of the first transfer since the path was idle.
  TimePoint progress_time() const { return progress_time_; }
  PathRate GetRate() const { return {rate_, IsSaturated()}; }
  // Returns the unconfirmed bytes that keep the path busy, and reveal a higher capacity, if a byte is
  // confirmed `latency` after the decision to send it.
  double GetWindowSize(Duration latency) const { return 2 * rate_ * ToSeconds(latency); }
  // Returns the seconds until the first `size` of the unconfirmed bytes have arrived.
  double EstimateDelay(uint64_t size, const PathRate& opposite, TimePoint now) const;

 private:
  // One late confirmation may be a peer's pause.
  bool IsSaturated() const { return late_sample_count_ > 1; }
  void RestartSample(TimePoint now);
  double ComputeRate(uint64_t size, Duration duration) const;
  void RecordLateSample(Duration duration);

  const SchedulerTimings* timings_;
  uint64_t pending_size_ = 0;
  TimePoint busy_start_time_, progress_time_;
  TimePoint sample_start_time_;
  uint64_t sample_size_ = 0;
  uint64_t sample_target_size_ = 0;  // Unconfirmed at sample_start_time_.
  double rate_ = 0;
  struct {
    uint64_t size = 0;
    TimePoint start_time, end_time;
  } late_sample_;  // The latest that has shown a queue.
  // The samples that have shown a queue since a faster one showed none.
  uint32_t late_sample_count_ = 0;
};

}  // namespace metacomm
