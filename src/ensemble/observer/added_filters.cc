#include "ensemble/observer/added_filters.h"

#include <linux/filter.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstddef>
#include <utility>
#include <vector>

#include "base/system/process_status.h"
#include "base/system/system_call_numbers.h"

namespace metacomm {
namespace {

std::vector<long> ListStoppedCalls(AddedFilter::Kind kind) {
  if (kind == AddedFilter::Kind::kTruncation) return {SYS_ftruncate};
#ifdef __x86_64__
  constexpr long kPwritev2Call = 328;
  if (kind == AddedFilter::Kind::kSignalDescriptor) return {SYS_read, SYS_dup, SYS_dup2, SYS_dup3, SYS_fcntl};
  return {SYS_write,    SYS_writev,    SYS_pwrite64, SYS_pwritev,   kPwritev2Call, kCopyFileRangeCall,
          SYS_sendfile, SYS_fallocate, SYS_fsync,    SYS_fdatasync, SYS_ftruncate, SYS_sync_file_range};
#else
  return {};
#endif
}

std::vector<sock_filter> CompileFilter(AddedFilter filter) {
  const std::vector<long> numbers = ListStoppedCalls(filter.kind);
  std::vector<sock_filter> instructions = {{BPF_LD | BPF_W | BPF_ABS, 0, 0, seccomp::kNumberOffset}};
  // Each match jumps to the instruction after the first kAllowAction.
  auto offset = static_cast<uint8_t>(numbers.size());
  for (const long number : numbers)
    instructions.push_back({BPF_JMP | BPF_JEQ, offset--, 0, static_cast<uint32_t>(number)});
  instructions.push_back({BPF_RET, 0, 0, seccomp::kAllowAction});
  if (filter.kind == AddedFilter::Kind::kSignalDescriptor) {
    instructions.push_back({BPF_LD | BPF_W | BPF_ABS, 0, 0, seccomp::kArgumentOffset});
    instructions.push_back({BPF_JMP | BPF_JEQ, 1, 0, static_cast<uint32_t>(filter.descriptor)});
    instructions.push_back({BPF_RET, 0, 0, seccomp::kAllowAction});
  }
  instructions.push_back({BPF_RET, 0, 0, seccomp::kTraceAction});
  return instructions;
}

// It is 0 before Linux 5.9.
uint64_t CountFilters(pid_t thread_id) {
  return ProcessFile(thread_id, "status").GetNumber("Seccomp_filters", 10);
}

}  // namespace

void AddedFilters::BeginInstallation(pid_t thread_id, AddedFilter filter, bool covers_process) {
  thread_id_ = thread_id;
  new_filter_ = filter;
  saved_registers_ = Registers::ReadFromThread(thread_id);
  if (!saved_registers_) return;
  Registers registers = *saved_registers_;
  // The argument of seccomp(2) lies on the thread's stack, followed by its instructions.
  const std::vector<sock_filter> instructions = CompileFilter(filter);
  const size_t size = instructions.size() * sizeof(sock_filter);
  const uint64_t address = (registers.GetUnusedStackEnd() - sizeof(sock_fprog) - size) & ~uint64_t{15};
  const auto instruction_address = static_cast<uintptr_t>(address + sizeof(sock_fprog));
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the address belongs to another process.
  auto* const instruction_pointer = reinterpret_cast<sock_filter*>(instruction_address);
  const sock_fprog program{static_cast<uint16_t>(instructions.size()), instruction_pointer};
  const bool is_written = WriteTraceeMemory(thread_id, address, &program, sizeof program) &&
                          WriteTraceeMemory(thread_id, instruction_address, instructions.data(), size);
  registers.SetNumber(seccomp::kCall);
  registers.SetArgument(0, seccomp::kSetFilterOperation);
  registers.SetArgument(1, (covers_process ? seccomp::kAllThreadsFlag : 0) | GetSpeculationFlag());
  registers.SetArgument(2, is_written ? address : 0);
  registers.WriteToThread();
}

bool AddedFilters::EndInstallation(AddedFilters* main_thread) {
  Registers registers = std::exchange(saved_registers_, std::nullopt).value();
  const std::optional<Registers> result = Registers::ReadFromThread(thread_id_);
  registers.RepeatCall();
  registers.WriteToThread();
  const bool has_failed = result && result->GetResult() != 0;
  if (has_failed && new_filter_.kind != AddedFilter::Kind::kTruncation) {
    refuses_optional_filters_ = true;
    return true;
  }
  filters_.insert(new_filter_);
  if (main_thread != nullptr && !has_failed) main_thread->process_filters_.insert(new_filter_);
  return !has_failed;
}

bool AddedFilters::AcceptsOptionalFilter(pid_t thread_id) {
  // The tracer has the filters of its container, and lacks that of InstallSystemCallFilter.
  refuses_optional_filters_ |= CountFilters(thread_id) != CountFilters(getpid()) + 1 + filters_.size();
  return !refuses_optional_filters_;
}

void AddedFilters::InheritFrom(const AddedFilters& parent) {
  filters_.insert(parent.filters_.begin(), parent.filters_.end());
  // The thread may have run before its parent's stop was handled.
  refuses_optional_filters_ = false;
}

void AddedFilters::InheritFromProcess(const AddedFilters& main_thread) {
  filters_.insert(main_thread.process_filters_.begin(), main_thread.process_filters_.end());
}

}  // namespace metacomm
