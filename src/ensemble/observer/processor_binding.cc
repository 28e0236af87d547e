#include "ensemble/observer/processor_binding.h"

#include <utility>

#include "base/system/process_status.h"

namespace metacomm {
namespace {

// The kernel may have moved a thread that has run for longer than this.
constexpr Duration kMaxStopInterval = 1ms;
constexpr size_t kProcessorField = 39;

cpu_set_t MakeAffinity(int processor) {
  cpu_set_t affinity{};
  CPU_SET(processor, &affinity);
  return affinity;
}

}  // namespace

void ProcessorBinding::MoveTracer(int processor) {
  if (processor == processor_) return;
  const cpu_set_t affinity = processor >= 0 ? MakeAffinity(processor) : own_affinity_;
  if (sched_setaffinity(0, sizeof affinity, &affinity) == 0) processor_ = processor;
}

std::optional<cpu_set_t> ProcessorBinding::BindThread(pid_t thread_id, bool is_forced) {
  const TimePoint now = GetMonotonicTime();
  const bool is_recent = now - std::exchange(stop_time_, now) < kMaxStopInterval;
  const bool is_repeated = std::exchange(thread_id_, thread_id) == thread_id || child_id_ == thread_id;
  if (child_id_ == thread_id) child_id_ = 0;
  if (!is_repeated && !is_forced) {
    MoveTracer(-1);
  } else if (!is_repeated || !is_recent || processor_ < 0) {
    MoveTracer(static_cast<int>(ReadStatField(thread_id, kProcessorField)));
  }
  cpu_set_t affinity{};
  if (processor_ < 0 || sched_getaffinity(thread_id, sizeof affinity, &affinity) != 0 ||
      !CPU_ISSET(processor_, &affinity))
    return std::nullopt;
  const cpu_set_t bound_affinity = MakeAffinity(processor_);
  sched_setaffinity(thread_id, sizeof bound_affinity, &bound_affinity);
  return affinity;
}

}  // namespace metacomm
