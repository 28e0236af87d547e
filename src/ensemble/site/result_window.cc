#include "ensemble/site/result_window.h"

namespace metacomm {
namespace {

// The results that may wait for a path about which nothing is known.
constexpr double kMinResultWindowSize = 2 << 20;
// In bytes per second, the slowest link that is supported. If commits take longer than the round trip, as
// with replica_sites, tiny results measure only their own rate, and a window for that would lower it further.
constexpr double kMinPathRate = 256e3 / 8;

}  // namespace

Duration ResultWindow::JudgeBacklog(uint64_t backlog_size, bool is_outage, TimePoint now) {
  outage_backlog_size_ = is_outage ? backlog_size : std::min(outage_backlog_size_, backlog_size);
  if (is_outage) result_path_.DiscountOutage(timings_.silence_timeout, now);
  // What an outage has left is no sign of a slow path.
  const uint64_t judged_size = result_path_.GetRate().is_capacity
                                   ? backlog_size
                                   : std::min(backlog_size, backlog_size - outage_backlog_size_ + 1);
  return FromSeconds(result_path_.EstimateDelay(judged_size, directive_.input_rate, now));
}

uint64_t ResultWindow::CountStartableUnits(const SiteLoad& load, uint64_t backlog_size,
                                           Duration round_trip_time) const {
  const Duration latency = directive_.unit_time + timings_.GetResponseTime(round_trip_time, window_scale_);
  const double window_size = std::max(
      result_path_.GetWindowSize(std::max(latency, FromSeconds(directive_.durations.finish_seconds / 4))),
      kMinPathRate * ToSeconds(latency));
  const double result_size = std::max(static_cast<double>(directive_.result_size), 1.0);
  // Workers that are slower than the path must not wait for the backlog that an outage has left.
  const PathRate rate = result_path_.GetRate();
  const bool is_link_bound = rate.is_capacity && load.usable_count * result_size >
                                                     rate.bytes_per_second * ToSeconds(directive_.unit_time);
  const double counted_size =
      static_cast<double>(backlog_size) - static_cast<double>(is_link_bound ? 0 : outage_backlog_size_);
  const double free_size =
      rate.is_capacity ? window_size - counted_size - static_cast<double>(load.assigned_count) * result_size
                       : std::max(window_size, window_scale_ * kMinResultWindowSize) - counted_size;
  return static_cast<uint64_t>(std::clamp(std::ceil(free_size / result_size), 0.0, 1e15));
}

}  // namespace metacomm
