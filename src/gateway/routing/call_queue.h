#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "base/event_scheduler.h"

namespace metacomm {

// Passes calls, in order, from the thread of one event loop to that of another, with one wake-up per round.
// Calls that have not run when the queue is destroyed are dropped; neither loop may be running at that time.
class CallQueue {
 public:
  CallQueue(EventScheduler& source, EventScheduler& target) : source_(source), target_(target) {}
  CallQueue(const CallQueue&) = delete;

  // On the thread of `source`.
  void Push(EventScheduler::Callback call) {
    calls_.push_back(std::move(call));
    if (calls_.size() > 1) return;
    source_.Defer([this, lifetime = std::weak_ptr(lifetime_)] {
      if (lifetime.expired()) return;
      target_.Post([calls = std::exchange(calls_, {}), lifetime]() mutable {
        for (EventScheduler::Callback& pending : calls) {
          if (!lifetime.expired()) std::exchange(pending, nullptr)();
        }
      });
    });
  }

 private:
  EventScheduler& source_;
  EventScheduler& target_;
  std::vector<EventScheduler::Callback> calls_;
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace metacomm
