#include "launcher/process/startup_watchdog.h"

#include <utility>

#include "base/system/process_status.h"

namespace metacomm {

bool StartupWatchdog::IsFrozen(pid_t pid, Duration timeout, TimePoint now) {
  constexpr int kChecksPerTimeout = 16;
  if (now < check_time_) return false;
  check_time_ = now + timeout / kChecksPerTimeout;
  std::optional<uint64_t> activity = ReadBlockedActivity(pid);
  // This is the state of a stopped process under the tracer of a replay.
  if (const ProcessFile status(pid, "status"); status.HasState('t'))
    activity = activity.value_or(0) + status.GetNumber("voluntary_ctxt_switches", 10);
  if (std::exchange(activity_, activity) != activity || !activity) activity_time_ = now;
  return now - activity_time_ >= timeout;
}

}  // namespace metacomm
