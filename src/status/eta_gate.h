#pragma once

#include <algorithm>
#include <cmath>
#include <deque>

#include "status/job_status.h"

namespace metacomm {

// Withholds the first estimates of a master's remaining time. The first units to end are the short ones, and
// each worker's first unit also fills its caches.
class EtaGate {
 public:
  // Call with each status, and the estimate for it. Returns the ETA to show.
  std::optional<double> FilterEstimate(const JobStatus& status, std::optional<double> seconds) {
    if (!initial_count_) initial_count_ = status.saved_count;
    if (is_open_ || !seconds) return seconds;
    uint64_t worker_count = 0;
    for (const SiteStatus& site : status.sites) worker_count += site.worker_count;
    const uint64_t count = status.saved_count - std::min(status.saved_count, *initial_count_);
    const uint64_t open_count =
        status.unit_count - std::min(status.unit_count, status.saved_count + status.failed_count);
    if (count == 0 || open_count == 0) return std::nullopt;
    const double unit_seconds = *seconds / static_cast<double>(open_count);
    if (count >= worker_count &&
        (samples_.empty() || count > samples_.back().first + samples_.back().first / 16))
      samples_.emplace_back(count, unit_seconds);
    while (samples_.size() > 1 && kCountRatio * samples_[1].first <= count) samples_.pop_front();
    const auto is_close = [&](const auto& sample) {
      return std::abs(sample.second - unit_seconds) <= kMaxChange * unit_seconds;
    };
    const bool is_stable = !samples_.empty() && kCountRatio * samples_.front().first <= count &&
                           std::ranges::all_of(samples_, is_close);
    const bool is_representative = status.saved_count >= std::min(16 * worker_count, status.unit_count / 100);
    is_open_ = (is_representative && is_stable) || count >= open_count ||
               open_count <= kMaxShortWaveCount * worker_count;
    return is_open_ ? seconds : std::nullopt;
  }

 private:
  // A settled estimate per open unit has stayed within kMaxChange while the count grew by kCountRatio.
  static constexpr uint64_t kCountRatio = 4;
  static constexpr double kMaxChange = 0.2;
  // With so few open units per worker, a job would end before its estimate settles.
  static constexpr uint64_t kMaxShortWaveCount = 8;

  std::optional<uint64_t> initial_count_;
  // The units saved under this master, at least one for each worker, and the estimate per open unit then.
  std::deque<std::pair<uint64_t, double>> samples_;
  bool is_open_ = false;
};

}  // namespace metacomm
