#pragma once

#include "gateway/rate/rate_controller.h"
#include "gateway/rate/rate_meter.h"
#include "wire/packet.h"

namespace metacomm {

// One gateway's share of its site's rate on the link to one other site. No I/O. The site's gateways exchange
// LinkUsage reports; those with a backlog divide equally what the others leave. Rates are in bytes per
// second.
class LinkBudget {
 public:
  static constexpr size_t kMaxPacketSize = 65000;

  // Call once in each round of transmission, before CanSend.
  void Refill(TimePoint now);
  // A higher class may borrow more, so it does not wait for the tokens that a lower one has spent.
  bool CanSend(TrafficClass traffic_class) const {
    return !IsWindowClosed(traffic_class) && bucket_.CanSend(GetAllowedDebt(traffic_class));
  }
  TimePoint GetReadyTime(TrafficClass traffic_class) const {
    return IsWindowClosed(traffic_class) ? TimePoint::max()
                                         : bucket_.GetReadyTime(GetAllowedDebt(traffic_class));
  }
  // Bytes handed to the sockets. They count towards the bottleneck's queue only once SetUnsentSize shows that
  // they have left, since TCP holds them back during a slow start and after a loss.
  void RecordSent(size_t size, bool is_spare, TimePoint now);
  void SetUnsentSize(size_t size, TimePoint now);
  bool HasUnsentBytes() const { return unsent_size_ > 0; }
  // Call while a packet waits for tokens or for room in a socket.
  void RecordBacklog(bool is_spare, TimePoint now);

  // Returns a report if one is due. The caller sets its site.
  std::optional<LinkUsage> TakeUsage(uint16_t detour_user_count, TimePoint now);
  // When TakeUsage must be called, or TimePoint::max().
  TimePoint GetUsageDeadline() const;
  void HandleUsage(uint16_t gateway_index, const LinkUsage& usage, TimePoint now);

  // A size that occupies the link for a few milliseconds.
  size_t GetPacketSize() const;
  // This gateway has had a backlog, not of spare traffic, for a while.
  bool IsSaturated(TimePoint now) const;
  // The site sends enough to need frequent probes.
  bool IsInUse(TimePoint now) const;
  // The capacity that the site's traffic, other than spare traffic, leaves unused.
  double GetSpareRate(TimePoint now) const;
  size_t GetSiblingDetourUserCount(TimePoint now) const;
  // This gateway's part of the capacity while it has a backlog.
  double GetCapacityShare(TimePoint now) const { return GetShare(controller_.capacity(), now); }

  RateController& controller() { return controller_; }
  const RateController& controller() const { return controller_; }

 private:
  struct Sibling {
    LinkUsage usage;
    TimePoint reported_at;
    RateMeter meter{40ms};
  };

  bool IsWindowClosed(TrafficClass traffic_class) const {
    return traffic_class != TrafficClass::kControl && controller_.IsWindowClosed();
  }
  double GetAllowedDebt(TrafficClass traffic_class) const;
  bool IsOverloaded(TimePoint now) const;
  double GetShare(double site_rate, TimePoint now) const;

  RateController controller_;
  TokenBucket bucket_;
  size_t unsent_size_ = 0;
  std::map<uint16_t, Sibling> siblings_;
  RateMeter regular_meter_{1s};  // The site's traffic, other than spare traffic.
  TimePoint refilled_at_;
  TimePoint drained_at_;  // The latest round of transmission that left only spare traffic waiting.
  TimePoint last_use_;
  TimePoint last_backlog_;
  TimePoint regular_backlog_start_;
  TimePoint last_regular_backlog_;
  LinkUsage usage_;  // Its sizes are unreported; its other fields are as last reported.
  TimePoint reported_at_;
};

}  // namespace metacomm
