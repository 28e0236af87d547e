// Finds a rank that is frozen before it has connected, and that no gateway monitors therefore.
#pragma once

#include <sys/types.h>

#include <optional>

#include "base/clock.h"

namespace metacomm {

class StartupWatchdog {
 public:
  // Whether the process or a descendant has been stopped, or in uninterruptible sleep, for `timeout`. A
  // program may take any time to start as long as it runs. Call it often.
  bool IsFrozen(pid_t pid, Duration timeout, TimePoint now);

 private:
  std::optional<uint64_t> activity_;
  TimePoint activity_time_;  // Of its latest change.
  TimePoint check_time_;     // Of the next check.
};

}  // namespace metacomm
