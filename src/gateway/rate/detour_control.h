// Flow control of bulk traffic through a relay. No I/O. The sender asks repeatedly, and the relay answers
// with a rate that keeps its queue short, so little data is left there when the route changes.
#pragma once

#include "gateway/rate/link_budget.h"

namespace metacomm {

// The sender's state for one relay and one destination site.
class DetourLease {
 public:
  // Returns whether a DetourRequest is to be sent now.
  bool TakeRequest(TimePoint now);
  void HandleOffer(uint64_t rate, Duration round_trip_time, TimePoint now);
  // Zero once the latest offer has expired.
  double GetRate(TimePoint now) const { return now < expiry_ ? rate_ : 0; }
  // Returns the bucket, refilled up to `now`.
  TokenBucket& RefillBucket(TimePoint now);

 private:
  TokenBucket bucket_;
  double rate_ = 0;
  TimePoint expiry_;
  TimePoint requested_at_;
};

// The relay's state for one destination site.
class DetourOfferer {
 public:
  // `queued_size` is the size of the requester's packets that wait at this relay.
  uint64_t ComputeOffer(GatewayId requester, bool is_required, size_t queued_size, Duration round_trip_time,
                        const LinkBudget& budget, TimePoint now);
  uint16_t GetUserCount(TimePoint now) const;

 private:
  std::map<GatewayId, TimePoint> request_times_;
};

}  // namespace metacomm
