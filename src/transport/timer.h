#pragma once

#include <utility>

#include "base/event_scheduler.h"

namespace metacomm {

// A one-shot timer that is cancelled when it is restarted or destroyed.
class Timer {
 public:
  explicit Timer(EventScheduler& scheduler) : scheduler_(scheduler) {}
  Timer(const Timer&) = delete;
  ~Timer() { Cancel(); }

  void Start(Duration delay, EventScheduler::Callback callback) {
    Cancel();
    id_ = scheduler_.StartTimer(delay, [this, callback = std::move(callback)] {
      is_pending_ = false;
      callback();
    });
    is_pending_ = true;
  }
  void Cancel() {
    if (std::exchange(is_pending_, false)) scheduler_.CancelTimer(id_);
  }
  TimePoint GetDeadline() const { return is_pending_ ? id_.first : TimePoint::max(); }
  bool is_pending() const { return is_pending_; }

 private:
  EventScheduler& scheduler_;
  EventScheduler::TimerId id_;
  bool is_pending_ = false;
};

}  // namespace metacomm
