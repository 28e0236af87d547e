#include "ensemble/observer/interrupted_call.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <csignal>
#include <utility>

#include "base/system/process_status.h"
#include "ensemble/observer/registers.h"

namespace metacomm {
namespace {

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
bool IsPartialWrite(pid_t thread_id, const Registers& registers, int descriptor) {
  const bool is_write =
      registers.GetNumber() == SYS_write ||
      (registers.GetNumber() == SYS_sendto && (registers.GetArgument(3) & MSG_DONTWAIT) == 0);
  struct stat status{};
  return is_write && registers.GetResult() > 0 &&
         std::cmp_less(registers.GetResult(), registers.GetArgument(2)) &&
         stat(fmt::format("/proc/{}/fd/{}", thread_id, descriptor).c_str(), &status) == 0 &&
         !S_ISREG(status.st_mode) &&
         (ProcessFile(thread_id, fmt::format("fdinfo/{}", descriptor)).GetNumber("flags", 8) & O_NONBLOCK) ==
             0;
}

}  // namespace

void InterruptedCall::HandleCallEntry(const SystemCallStop& stop) {
  // The rest of a write has other arguments than those which the thread gets back.
  if (!is_writing()) latest_entry_ = stop;
  awaits_restart_ = false;
}

std::optional<uint64_t> InterruptedCall::FindFirstArgument(const Registers& registers) const {
  if (registers.IsAfterCall()) return registers.GetArgument(0);
  const bool is_latest_call = registers.GetInstructionPointer() == latest_entry_.instruction_pointer &&
                              std::cmp_equal(registers.GetNumber(), latest_entry_.number_or_result) &&
                              registers.GetArgument(1) == latest_entry_.arguments[1] &&
                              registers.GetArgument(2) == latest_entry_.arguments[2];
  return is_latest_call ? std::optional(latest_entry_.arguments[0]) : std::nullopt;
}

void InterruptedCall::HandleSignal(pid_t thread_id, int signal_number, bool restarts_waits) {
  // Another signal has come before the write could go on.
  FinishWrite(thread_id);
  std::optional<Registers> registers = Registers::ReadFromThread(thread_id);
  const auto first_argument =
      registers && registers->IsNative() ? FindFirstArgument(*registers) : std::nullopt;
  if (!first_argument) return;
  const bool is_write = IsPartialWrite(thread_id, *registers, static_cast<int>(*first_argument));
  // Only the kernel's own restart gives way to the handler of a further signal.
  const bool is_wait = restarts_waits && registers->IsAfterCall() && registers->GetNumber() != SYS_close &&
                       registers->GetResult() == -EINTR;
  if ((!is_write && !is_wait) || !IsIgnored(thread_id, signal_number)) return;
  if (is_write) {
    written_size_ = registers->GetResult();
    awaits_restart_ = true;
    registers->SetArgument(1, registers->GetArgument(1) + written_size_);
    registers->SetArgument(2, registers->GetArgument(2) - written_size_);
  }
  registers->RestartCall(*first_argument);
  registers->WriteToThread();
}

void InterruptedCall::FinishWrite(pid_t thread_id) {
  const uint64_t size = std::exchange(written_size_, 0);
  std::optional<Registers> registers = size == 0 ? std::nullopt : Registers::ReadFromThread(thread_id);
  if (!registers) return;
  const int64_t further_size = awaits_restart_ ? 0 : std::max<int64_t>(registers->GetResult(), 0);
  if (std::exchange(awaits_restart_, false)) registers->CancelRestart();
  registers->SetArgument(1, registers->GetArgument(1) - size);
  registers->SetArgument(2, registers->GetArgument(2) + size);
  registers->SetResult(static_cast<int64_t>(size) + further_size);
  registers->WriteToThread();
}

}  // namespace metacomm
