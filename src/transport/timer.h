#pragma once

#include "base/event_loop.h"

namespace metacomm {

// A one-shot timer that is cancelled when it is restarted or destroyed.
class Timer {
 public:
  explicit Timer(EventLoop& loop) : loop_(loop) {}
  Timer(const Timer&) = delete;
  ~Timer() { Cancel(); }

  void Start(Duration delay, EventLoop::Callback callback) {
    Cancel();
    id_ = loop_.StartTimer(delay, [this, callback = std::move(callback)] {
      is_pending_ = false;
      callback();
    });
    is_pending_ = true;
  }
  void Cancel() {
    if (std::exchange(is_pending_, false)) loop_.CancelTimer(id_);
  }
  bool is_pending() const { return is_pending_; }

 private:
  EventLoop& loop_;
  EventLoop::TimerId id_;
  bool is_pending_ = false;
};

}  // namespace metacomm
