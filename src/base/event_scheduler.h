#pragma once

#include <cstdint>
#include <functional>

#include "base/clock.h"

namespace metacomm {

// The clock and the timers of one thread, without its descriptors. Code that needs no more runs unchanged on
// an EventLoop and in the simulator.
class EventScheduler {
 public:
  using Callback = std::function<void()>;
  using TimerId = std::pair<TimePoint, uint64_t>;

  virtual ~EventScheduler() = default;

  virtual TimePoint GetTime() const = 0;
  virtual TimerId StartTimer(Duration delay, Callback callback) = 0;
  // Has no effect on a timer that has fired.
  virtual void CancelTimer(const TimerId& timer) = 0;
  // Runs `callback` after the current round of events, before the thread waits. Used to coalesce writes.
  virtual void Defer(Callback callback) = 0;
  // Runs `callback` in a later round. Thread-safe.
  virtual void Post(Callback callback) = 0;

  // Calls `callback` every `interval` for the life of this object. Missed calls are not repeated.
  void StartPeriodicTimer(Duration interval, Callback callback) {
    StartTimer(interval, [this, interval, callback = std::move(callback)]() mutable {
      callback();
      StartPeriodicTimer(interval, std::move(callback));
    });
  }
};

}  // namespace metacomm
