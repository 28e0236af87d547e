// The registers of a stopped tracee on x86-64, PowerPC and AArch64, as far as its system call has them.
#pragma once

#include <array>

#include "ensemble/observer/system_calls.h"

namespace metacomm {

// The setters change a copy, which WriteToThread stores.
class Registers {
 public:
  // Returns nullopt if the thread is gone, and on any other architecture.
  static std::optional<Registers> ReadFromThread(pid_t thread_id);
  bool WriteToThread() const;

  // The AUDIT_ARCH value of this program, or 0 on any other architecture.
  static uint32_t GetNativeArchitecture();
  // The other methods are meaningless for a thread of another word size.
  bool IsNative() const;

  // Whether a stop at a call is that at its exit. `is_expected` is what the order of the stops implies.
  bool IsAtExit(bool is_expected) const;
  // At the stop for a signal, whether the thread returns from a call. AArch64 does not tell.
  bool IsAfterCall() const;
  long GetNumber() const;
  // On AArch64, the result takes the place of argument 0.
  uint64_t GetArgument(size_t index) const;
  void SetArgument(size_t index, uint64_t value);
  // As SetArgument once the call has a result, which this keeps.
  void RestoreArgument(size_t index, uint64_t value);
  // An error is a negative errno value.
  int64_t GetResult() const;
  void SetResult(int64_t result);
  // The end of the stack's memory in which the thread keeps no value.
  uint64_t GetUnusedStackEnd() const;
  uint64_t GetInstructionPointer() const;

  // At the stop for a signal after a call: the thread makes the call again. CancelRestart undoes that.
  void RestartCall(uint64_t first_argument);
  void CancelRestart();
  // These two are only for x86-64. At a stop of the filter, the thread makes another call.
  void SetNumber(long number);
  // For registers of such a stop, which are written at that call's exit: the thread makes its own call.
  void RepeatCall();

 private:
  static constexpr size_t kMaxWordCount = 64;

  pid_t thread_id_ = 0;
  size_t size_ = 0;  // In bytes.
  std::array<unsigned long, kMaxWordCount> words_{};
};

// ReadSystemCallStop for kernels before Linux 5.3.
SystemCallStop ReadStopFromRegisters(pid_t thread_id, SystemCallStop::Phase phase);

}  // namespace metacomm
