#pragma once

#include "ensemble/observer/system_calls.h"

namespace metacomm {

class Registers;

// The kernel discards an ignored signal unless its receiver is traced. For a tracee, the signal cuts a write
// to a pipe short, and makes some other calls fail with EINTR. This object of one thread undoes that.
class InterruptedCall {
 public:
  // Before the kernel performs a call. On AArch64, only a call that this has seen can be continued.
  void HandleCallEntry(const SystemCallStop& stop);
  // At the stop before the delivery of a signal. With `restarts_waits`, a call that has failed with EINTR
  // begins again, and so does its timeout.
  void HandleSignal(pid_t thread_id, int signal_number, bool restarts_waits);
  // At the exit of a system call.
  void HandleCallExit(pid_t thread_id) { FinishWrite(thread_id); }
  // Whether the thread must stop at the exit of its call.
  bool is_writing() const { return written_size_ > 0; }

 private:
  // Returns argument 0 of the call from which the thread returns, or nullopt if there is none.
  std::optional<uint64_t> FindFirstArgument(const Registers& registers) const;
  void FinishWrite(pid_t thread_id);

  SystemCallStop latest_entry_;
  uint64_t written_size_ = 0;  // Before the write was continued.
  bool awaits_restart_ = false;
};

}  // namespace metacomm
