// What the observer can do only through a stopped tracee's registers. It is implemented for x86-64.
#pragma once

#include <map>

#include "ensemble/observer/system_calls.h"

namespace metacomm {

// ReadSystemCallStop for kernels before Linux 5.3. On another architecture, it returns an empty stop.
SystemCallStop ReadStopFromRegisters(pid_t thread_id, SystemCallStop::Phase phase);

// Makes one thread's system calls use other paths.
class PathRedirection {
 public:
  static bool IsSupported();
  // At a stop of the filter, once for each path to replace. Returns false if that is impossible.
  bool Begin(pid_t thread_id, size_t argument_index, const std::string& path);
  // At the exit of a system call. Callers rely on the kernel to keep their registers.
  void End(pid_t thread_id);
  bool is_active() const { return !original_arguments_.empty(); }

 private:
  std::map<size_t, uint64_t> original_arguments_;  // By index.
  uint64_t stack_size_ = 0;                        // Of the new paths.
};

// The kernel discards an ignored signal unless its receiver is traced. For a tracee, the signal cuts a write
// to a pipe short, and makes some other calls fail with EINTR. This object of one thread undoes that.
class InterruptedCall {
 public:
  // At the stop before the delivery of a signal. With `restarts_waits`, a call that has failed with EINTR
  // begins again, and so does its timeout.
  void HandleSignal(pid_t thread_id, int signal_number, bool restarts_waits);
  // At the exit of a system call.
  void HandleCallExit(pid_t thread_id);
  // Whether the thread must stop at the exit of its call.
  bool is_writing() const { return written_size_ > 0; }

 private:
  uint64_t written_size_ = 0;  // Before the write was continued.
};

}  // namespace metacomm
