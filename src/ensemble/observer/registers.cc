#include "ensemble/observer/registers.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/audit.h>
#include <sys/ptrace.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/user.h>

#include <csignal>
#include <utility>

#include "base/system/process_status.h"

namespace metacomm {

#ifdef __x86_64__
namespace {

constexpr uint64_t kNativeCodeSegment = 0x33;
// The kernel's ERESTARTNOHAND: it makes the call again, unless a signal handler runs.
constexpr int64_t kRestartResult = -514;

constexpr uint64_t kRedZoneSize = 128;  // Below the stack pointer; functions may keep values there.

auto& GetPathArgument(user_regs_struct& registers, size_t index) {
  return *std::array{&registers.rdi, &registers.rsi, &registers.rdx, &registers.r10}.at(index);
}

bool IsIgnored(pid_t thread_id, int signal_number) {
  const ProcessFile status(thread_id, "status");
  const auto has_signal = [&](std::string_view key) {
    return (status.GetNumber(key, 16) >> (signal_number - 1) & 1) != 0;
  };
  const bool is_ignored_by_default =
      signal_number == SIGCHLD || signal_number == SIGWINCH || signal_number == SIGURG;
  return has_signal("SigIgn") || (is_ignored_by_default && !has_signal("SigCgt"));
}

// Whether the call would have waited for the rest of its bytes.
bool IsPartialWrite(pid_t thread_id, const user_regs_struct& registers) {
  const bool is_write = registers.orig_rax == SYS_write ||
                        (registers.orig_rax == SYS_sendto && (registers.r10 & MSG_DONTWAIT) == 0);
  const auto descriptor = static_cast<int>(registers.rdi);
  struct stat status{};
  return is_write && registers.rax > 0 && registers.rax < registers.rdx &&
         stat(fmt::format("/proc/{}/fd/{}", thread_id, descriptor).c_str(), &status) == 0 &&
         !S_ISREG(status.st_mode) &&
         (ProcessFile(thread_id, fmt::format("fdinfo/{}", descriptor)).GetNumber("flags", 8) & O_NONBLOCK) ==
             0;
}

}  // namespace

SystemCallStop ReadStopFromRegisters(pid_t thread_id, SystemCallStop::Phase phase) {
  using Phase = SystemCallStop::Phase;
  user_regs_struct registers{};
  unsigned long filter_data = 0;
  if (ptrace(PTRACE_GETREGS, thread_id, nullptr, &registers) != 0 ||
      ptrace(PTRACE_GETEVENTMSG, thread_id, nullptr, &filter_data) != 0)
    return {};
  // The kernel sets this result before each call.
  if (phase == Phase::kEntry && static_cast<int64_t>(registers.rax) != -ENOSYS) phase = Phase::kExit;
  return {
      .phase = phase,
      .architecture = registers.cs == kNativeCodeSegment ? AUDIT_ARCH_X86_64 : AUDIT_ARCH_I386,
      .number_or_result = phase == Phase::kExit ? registers.rax : registers.orig_rax,
      .arguments = {registers.rdi, registers.rsi, registers.rdx, registers.r10, registers.r8, registers.r9},
      .filter_data = static_cast<uint32_t>(filter_data)};
}

bool PathRedirection::IsSupported() { return true; }

bool PathRedirection::Begin(pid_t thread_id, size_t argument_index, const std::string& path) {
  user_regs_struct registers{};
  if (ptrace(PTRACE_GETREGS, thread_id, nullptr, &registers) != 0) return false;
  const size_t size = path.size() + 1;
  const uint64_t address = registers.rsp - kRedZoneSize - stack_size_ - size;
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the address belongs to another process.
  const iovec local{const_cast<char*>(path.c_str()), size}, remote{reinterpret_cast<void*>(address), size};
  if (std::cmp_not_equal(process_vm_writev(thread_id, &local, 1, &remote, 1, 0), size)) return false;
  stack_size_ += size;
  original_arguments_.try_emplace(argument_index,
                                  std::exchange(GetPathArgument(registers, argument_index), address));
  return ptrace(PTRACE_SETREGS, thread_id, nullptr, &registers) == 0;
}

void PathRedirection::End(pid_t thread_id) {
  const std::map<size_t, uint64_t> arguments = std::exchange(original_arguments_, {});
  stack_size_ = 0;
  user_regs_struct registers{};
  if (arguments.empty() || ptrace(PTRACE_GETREGS, thread_id, nullptr, &registers) != 0) return;
  for (const auto& [index, argument] : arguments) GetPathArgument(registers, index) = argument;
  ptrace(PTRACE_SETREGS, thread_id, nullptr, &registers);
}

void InterruptedCall::HandleSignal(pid_t thread_id, int signal_number, bool restarts_waits) {
  // Another signal has come before the write could go on.
  if (is_writing()) HandleCallExit(thread_id);
  user_regs_struct registers{};
  if (ptrace(PTRACE_GETREGS, thread_id, nullptr, &registers) != 0 || registers.cs != kNativeCodeSegment)
    return;
  const bool is_write = IsPartialWrite(thread_id, registers);
  const bool is_wait = restarts_waits && static_cast<int64_t>(registers.orig_rax) >= 0 &&
                       registers.orig_rax != SYS_close && static_cast<int64_t>(registers.rax) == -EINTR;
  if ((!is_write && !is_wait) || !IsIgnored(thread_id, signal_number)) return;
  if (is_write) {
    written_size_ = registers.rax;
    registers.rsi += written_size_;
    registers.rdx -= written_size_;
  }
  registers.rax = kRestartResult;
  ptrace(PTRACE_SETREGS, thread_id, nullptr, &registers);
}

void InterruptedCall::HandleCallExit(pid_t thread_id) {
  const uint64_t size = std::exchange(written_size_, 0);
  user_regs_struct registers{};
  if (size == 0 || ptrace(PTRACE_GETREGS, thread_id, nullptr, &registers) != 0) return;
  registers.rsi -= size;
  registers.rdx += size;
  registers.rax = size + std::max<int64_t>(static_cast<int64_t>(registers.rax), 0);
  ptrace(PTRACE_SETREGS, thread_id, nullptr, &registers);
}
#else
SystemCallStop ReadStopFromRegisters(pid_t, SystemCallStop::Phase) { return {}; }
bool PathRedirection::IsSupported() { return false; }
bool PathRedirection::Begin(pid_t, size_t, const std::string&) { return false; }
void PathRedirection::End(pid_t) {}
void InterruptedCall::HandleSignal(pid_t, int, bool) {}
void InterruptedCall::HandleCallExit(pid_t) {}
#endif

}  // namespace metacomm
