#include "ensemble/observer/truncation_filter.h"

#include <linux/filter.h>
#include <sys/syscall.h>

#include <cstddef>
#include <utility>

namespace metacomm {
namespace {

// The arguments of seccomp(2), as they lie on the thread's stack.
struct StackedFilter {
  sock_fprog program;
  std::array<sock_filter, 4> instructions;
};

}  // namespace

void TruncationFilter::BeginInstallation(pid_t thread_id, bool covers_process) {
  thread_id_ = thread_id;
  saved_registers_ = Registers::ReadFromThread(thread_id);
  if (!saved_registers_) return;
  Registers registers = *saved_registers_;
  const uint64_t address = (registers.GetUnusedStackEnd() - sizeof(StackedFilter)) & ~uint64_t{15};
  const auto instruction_address = static_cast<uintptr_t>(address + offsetof(StackedFilter, instructions));
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the address belongs to another process.
  const StackedFilter filter{{4, reinterpret_cast<sock_filter*>(instruction_address)},
                             {{{BPF_LD | BPF_W | BPF_ABS, 0, 0, seccomp::kNumberOffset},
                               {BPF_JMP | BPF_JEQ, 0, 1, SYS_ftruncate},
                               {BPF_RET, 0, 0, seccomp::kTraceAction},
                               {BPF_RET, 0, 0, seccomp::kAllowAction}}}};
  const bool is_written = WriteTraceeMemory(thread_id, address, &filter, sizeof filter);
  registers.SetNumber(seccomp::kCall);
  registers.SetArgument(0, seccomp::kSetFilterOperation);
  registers.SetArgument(1, (covers_process ? seccomp::kAllThreadsFlag : 0) | GetSpeculationFlag());
  registers.SetArgument(2, is_written ? address : 0);
  registers.WriteToThread();
}

bool TruncationFilter::EndInstallation() {
  Registers registers = std::exchange(saved_registers_, std::nullopt).value();
  const std::optional<Registers> result = Registers::ReadFromThread(thread_id_);
  registers.RepeatCall();
  registers.WriteToThread();
  is_installed_ = true;
  return !result || result->GetResult() == 0;
}

}  // namespace metacomm
