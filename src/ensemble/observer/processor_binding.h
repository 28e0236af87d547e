// Keeps the tracer on the processor of a thread that stops often. Otherwise the kernel wakes each of the two
// on an idle processor, which costs several times as much (journal/observer-cost.md).
#pragma once

#include <sched.h>

#include <optional>

#include "base/clock.h"

namespace metacomm {

// The tracer follows the thread, so the kernel still decides where members run. A failure only costs time.
class ProcessorBinding {
 public:
  ProcessorBinding() { sched_getaffinity(0, sizeof own_affinity_, &own_affinity_); }

  // Call it before the stopped thread is continued. If the thread also had the previous stop, or `is_forced`,
  // this restricts it to its processor, and returns its affinity. The caller restores that before it handles
  // another stop, so no tracee can see or inherit the restriction without a stop.
  std::optional<cpu_set_t> BindThread(pid_t thread_id, bool is_forced);
  // The thread has just been created on the tracer's processor, and takes the place of its suspended parent.
  void FollowChild(pid_t thread_id) { child_id_ = thread_id; }
  bool IsFollowedChild(pid_t thread_id) const { return thread_id == child_id_; }

 private:
  // With a negative `processor`, the tracer gets its own affinity.
  void MoveTracer(int processor);

  cpu_set_t own_affinity_{};
  int processor_ = -1;  // Of the tracer.
  pid_t thread_id_ = 0, child_id_ = 0;
  TimePoint stop_time_;
};

}  // namespace metacomm
