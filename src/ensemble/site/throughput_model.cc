#include "ensemble/site/throughput_model.h"

#include <algorithm>
#include <cmath>

namespace metacomm {
namespace {

constexpr double kMinBacklogLimit = 2 << 20;
// A backlog below this many seconds of draining may be only the round trip and the master's sync.
constexpr double kPathLatencySeconds = 0.6;
constexpr double kMinBacklogSeconds = 1;
// More than this absorbs no further burst, and would only go through the spool.
constexpr double kMaxBacklogSeconds = 1.6;
constexpr double kBurstSize = 32 << 20;
constexpr double kDrainAveragingSeconds = 1.5;
// The unit time averages over the longer of this time and this number of units.
constexpr double kUnitAveragingSeconds = 5;
constexpr double kUnitAveragingCount = 2000;

}  // namespace

void ThroughputModel::RecordExecutions(uint32_t count, Duration total_time) {
  execution_count_ += count;
  execution_seconds_ += ToSeconds(total_time);
}

void ThroughputModel::RecordBacklogUpdate(const BacklogUpdate& update) {
  if (update.is_snapshot) return;
  result_count_ += static_cast<double>(update.added_units.size());
  result_size_ += static_cast<double>(update.added_size);
  drained_size_ += static_cast<double>(update.removed_size);
}

void ThroughputModel::Advance(TimePoint now, uint64_t backlog_size, std::optional<Duration> remaining_time) {
  const double seconds = std::min(ToSeconds(now - std::exchange(previous_time_, now)), 0.1);
  const double unit_decay = std::exp(-seconds / kUnitAveragingSeconds);
  if (execution_count_ > kUnitAveragingCount) {
    execution_count_ *= unit_decay;
    execution_seconds_ *= unit_decay;
  }
  if (result_count_ > kUnitAveragingCount) {
    result_count_ *= unit_decay;
    result_size_ *= unit_decay;
  }
  const auto backlog = static_cast<double>(backlog_size);
  if (!remaining_time) {
    outage_backlog_size_ = backlog;
    backlog_limit_ = 1e18;
    return;
  }
  if (backlog_size > 0) {
    const double decay = std::exp(-seconds / kDrainAveragingSeconds);
    drained_size_ *= decay;
    drain_seconds_ = drain_seconds_ * decay + seconds;
  }
  const double drain_rate = drained_size_ / std::max(drain_seconds_, 0.01);
  outage_backlog_size_ = std::min(outage_backlog_size_, backlog);
  const double steady_limit = outage_backlog_size_ + std::max(kBurstSize, drain_rate * kMaxBacklogSeconds);
  const double final_limit = drain_rate * std::max(kMinBacklogSeconds, 0.7 * ToSeconds(*remaining_time));
  backlog_limit_ = std::max(kMinBacklogLimit, std::min(steady_limit, final_limit));
  is_path_limited_ = drain_seconds_ > 0.5 * kPathLatencySeconds &&
                     backlog > std::max(kMinBacklogLimit / 2, drain_rate * kPathLatencySeconds);
}

Duration ThroughputModel::GetUnitTime() const {
  return execution_count_ == 0 ? Duration::zero()
                               : std::max(FromSeconds(execution_seconds_ / execution_count_), 1ns);
}

std::optional<double> ThroughputModel::GetTransmitRate() const {
  if (!is_path_limited_ || result_count_ == 0) return std::nullopt;
  return drained_size_ / drain_seconds_ / (result_size_ / result_count_);
}

}  // namespace metacomm
