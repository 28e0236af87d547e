#include "gateway/rate/detour_control.h"

namespace metacomm {
namespace {

constexpr Duration kRequestInterval = 100ms;
constexpr Duration kRequestExpiry = 400ms;
// The relay's queue fills a gap of this length in its own traffic.
constexpr double kTargetQueueSeconds = 0.1;

}  // namespace

bool DetourLease::TakeRequest(TimePoint now) {
  if (now - requested_at_ < kRequestInterval) return false;
  requested_at_ = now;
  return true;
}

void DetourLease::HandleOffer(uint64_t rate, Duration round_trip_time, TimePoint now) {
  rate_ = std::min(static_cast<double>(rate), RateController::kMaxRate);
  expiry_ = now + kRequestExpiry + round_trip_time;
}

TokenBucket& DetourLease::RefillBucket(TimePoint now) {
  bucket_.Refill(GetRate(now), 20ms, now);
  return bucket_;
}

uint64_t DetourOfferer::ComputeOffer(GatewayId requester, bool is_required, size_t queued_size,
                                     Duration round_trip_time, const LinkBudget& budget, TimePoint now) {
  request_times_[requester] = now;
  const double capacity = budget.controller().capacity();
  const double site_rate = is_required ? capacity : budget.GetSpareRate(now);
  if (site_rate == 0) return 0;
  const auto user_count = static_cast<double>(GetUserCount(now) + budget.GetSiblingDetourUserCount(now));
  // The correction is stable if its time constant exceeds the feedback delay.
  const double response_seconds = 2 * ToSeconds(round_trip_time + kRequestInterval);
  const double correction =
      (capacity / user_count * kTargetQueueSeconds - static_cast<double>(queued_size)) / response_seconds;
  return static_cast<uint64_t>(std::max(0.0, site_rate / user_count + correction));
}

uint16_t DetourOfferer::GetUserCount(TimePoint now) const {
  return std::ranges::count_if(request_times_,
                               [&](const auto& entry) { return now - entry.second < kRequestExpiry; });
}

}  // namespace metacomm
