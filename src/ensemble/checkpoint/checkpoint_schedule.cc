#include "ensemble/checkpoint/checkpoint_schedule.h"

#include <algorithm>

namespace metacomm {
namespace {

// The reserve before the deadline is this fraction of the host's time, within the bounds. All workers of an
// allocation store their final checkpoints at once, which no earlier transfer has shown.
constexpr int kReserveDivisor = 100;
constexpr Duration kMinReserve = 200ms, kMaxReserve = 90s;

}  // namespace

[[gnu::hot]] void CheckpointSchedule::BeginAttempt(uint32_t warning_count, TimePoint now) {
  save_time_ = now;
  opportunity_time_.reset();
  step_time_ = {};
  warning_count_ = warning_count;
  has_final_checkpoint_ = false;
}

bool CheckpointSchedule::IsDeadlineNear(const HostState& host, Duration write_time, TimePoint now) const {
  if (!host.deadline) return false;
  const Duration reserve =
      std::clamp((*host.deadline - start_time_) / kReserveDivisor, kMinReserve, kMaxReserve);
  return *host.deadline - now <= reserve + std::min(2 * transfer_time_, interval_) + write_time;
}

bool CheckpointSchedule::IsDue(const HostState& host, bool is_transferring, TimePoint now) {
  step_time_ = std::max(step_time_, now - opportunity_time_.value_or(now));
  opportunity_time_ = now;
  return IsUrgent(host, now) || (!is_transferring && now - save_time_ >= interval_);
}

bool CheckpointSchedule::IsUrgent(const HostState& host, TimePoint now) const {
  // The next opportunity would be too late.
  return (!has_final_checkpoint_ && IsDeadlineNear(host, step_time_, now)) ||
         host.warning_count != warning_count_;
}

void CheckpointSchedule::RecordSave(const HostState& host, TimePoint now) {
  save_time_ = now;
  warning_count_ = host.warning_count;
  has_final_checkpoint_ = IsDeadlineNear(host, step_time_, now);
}

}  // namespace metacomm
