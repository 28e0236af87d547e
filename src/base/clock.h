// Monotonic time. Protocol state machines take the current time as a parameter and never read a clock.
#pragma once

#include <chrono>

namespace metacomm {

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using namespace std::chrono_literals;

inline TimePoint GetMonotonicTime() { return std::chrono::steady_clock::now(); }
inline double ToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
inline Duration FromSeconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace metacomm
