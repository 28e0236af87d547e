#pragma once

#include "base/event_loop.h"

namespace metacomm {

// Runs `loop` until `condition` holds. Returns false after `timeout`.
inline bool RunUntil(EventLoop& loop, const std::function<bool()>& condition, Duration timeout = 20s) {
  std::unique_lock lock(loop.mutex());
  for (const TimePoint deadline = GetMonotonicTime() + timeout; !condition(); loop.RunOnce(lock, 1ms)) {
    if (GetMonotonicTime() > deadline) return false;
  }
  return true;
}

}  // namespace metacomm
