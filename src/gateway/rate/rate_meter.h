// Measuring and limiting byte rates. Rates are in bytes per second.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/clock.h"

namespace metacomm {

// An exponentially weighted average of an amount per second.
class RateMeter {
 public:
  explicit RateMeter(Duration time_constant) : time_constant_(ToSeconds(time_constant)) {}

  void AddAmount(double amount, TimePoint now) {
    rate_ = GetRate(now) + amount / time_constant_;
    updated_at_ = now;
  }
  double GetRate(TimePoint now) const {
    return rate_ * std::exp(-ToSeconds(now - updated_at_) / time_constant_);
  }

 private:
  double time_constant_;
  double rate_ = 0;
  TimePoint updated_at_;
};

// A token bucket whose balance may be negative, so that a packet's size need not be known in advance.
class TokenBucket {
 public:
  // Adds the tokens for the time since the previous call, and sets the rate from now on.
  void Refill(double rate, Duration depth, TimePoint now) {
    balance_ = std::min(balance_ + rate_ * ToSeconds(now - refilled_at_), rate * ToSeconds(depth));
    rate_ = rate;
    refilled_at_ = now;
  }
  void Consume(double size) { balance_ -= size; }
  void LimitDebt(double maximum) { balance_ = std::max(balance_, -maximum); }

  bool CanSend(double allowed_debt = 0) const { return rate_ > 0 && balance_ + allowed_debt >= 0; }
  // When CanSend(allowed_debt) becomes true, or TimePoint::max().
  TimePoint GetReadyTime(double allowed_debt = 0) const {
    if (rate_ < 1) return TimePoint::max();
    return refilled_at_ + FromSeconds(std::max(0.0, -balance_ - allowed_debt) / rate_);
  }
  double rate() const { return rate_; }

 private:
  double balance_ = 0;
  double rate_ = 0;
  TimePoint refilled_at_;
};

}  // namespace metacomm
