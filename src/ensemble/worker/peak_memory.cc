#include "ensemble/worker/peak_memory.h"

#include <sys/resource.h>
#include <unistd.h>

#include <fstream>
#include <utility>

#include "base/system/process_status.h"

namespace metacomm {

[[gnu::hot]] uint64_t PeakMemoryMeter::TakePeakSize(TimePoint now) {
  constexpr Duration kMinSeparateDuration = 50ms, kSharedInterval = 500ms;
  const bool is_short = now < std::exchange(call_time_, now) + kMinSeparateDuration;
  if (is_short && now < measurement_time_ + kSharedInterval) return peak_size_;
  measurement_time_ = now;
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  // Memory does not grow without a page fault, and the observer stops the process at each open().
  const int64_t fault_count = usage.ru_minflt + usage.ru_majflt;
  peak_size_ = resident_size_;
  if (std::exchange(fault_count_, fault_count) != fault_count) {
    const ProcessFile status(getpid(), "status");
    peak_size_ = status.GetNumber("VmHWM", 10) << 10;
    resident_size_ = status.GetNumber("VmRSS", 10) << 10;
    // This resets VmHWM, from Linux 4.0 on.
    std::ofstream("/proc/self/clear_refs") << 5;
  }
  // The maximum over all children cannot be reset, so only a new one is known to be this unit's.
  getrusage(RUSAGE_CHILDREN, &usage);
  const uint64_t child_peak_size = static_cast<uint64_t>(usage.ru_maxrss) << 10;
  if (std::exchange(child_peak_size_, child_peak_size) < child_peak_size)
    peak_size_ = std::max(peak_size_, child_peak_size);
  return peak_size_;
}

}  // namespace metacomm
