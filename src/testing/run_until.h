#pragma once

#include "base/system/event_loop.h"

namespace metacomm {

// Runs `loop` until `condition` holds. Returns false after `timeout`.
inline bool RunUntil(EventLoop& loop, const std::function<bool()>& condition, Duration timeout = 20s) {
  for (const TimePoint deadline = GetMonotonicTime() + timeout; !condition();) {
    if (GetMonotonicTime() > deadline) return false;
    std::unique_lock lock(loop.mutex());
    loop.RunOnce(lock, 1ms);
  }
  return true;
}

}  // namespace metacomm
