#include "ensemble/worker/drain_signal.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <charconv>
#include <csignal>
#include <cstring>
#include <mutex>
#include <optional>

#include "base/error.h"
#include "wire/process_record.h"

namespace metacomm {
namespace {

constexpr std::array kChainedSignals = {SIGTERM, SIGINT, SIGHUP, SIGUSR1, SIGUSR2, SIGXCPU};

int drain_event_descriptor = -1;
pid_t worker_process_id = 0;
std::atomic<bool> was_terminated = false, was_terminated_from_outside = false, was_handled_by_program = false;
std::atomic<uint32_t> warning_count = 0;
std::array<struct sigaction, NSIG> program_actions;  // By signal: what the program has installed.
std::atomic<bool> is_unit_action = false;            // Of SIGTERM.

// A signal that the program has taken before it became a worker.
std::mutex early_signal_mutex;
std::optional<siginfo_t> early_signal;

void CountWarning(int /*signal_number*/) { ++warning_count; }

bool IsProgramHandler(const struct sigaction& action) {
  return action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN && action.sa_handler != CountWarning;
}

// Returns 0 for a process that has ended. Async-signal-safe.
pid_t ReadParentId(pid_t process_id) {
  char path[32] = "/proc/", text[128] = "";
  std::memcpy(std::to_chars(path + 6, path + 20, process_id).ptr, "/stat", 6);
  const int descriptor = open(path, O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return 0;
  const ssize_t size = read(descriptor, text, sizeof text - 1);
  close(descriptor);
  const char* name_end = size > 0 ? std::strrchr(text, ')') : nullptr;  // ") STATE PARENT_ID" follows.
  pid_t parent_id = 0;
  if (name_end != nullptr) std::from_chars(name_end + 4, text + size, parent_id);
  return parent_id;
}

// A unit's own processes descend from the worker, or are in the worker's process group, which a script's
// `kill 0` signals.
bool IsFromUnit(const siginfo_t& information) {
  const int code = information.si_code;
  // The kernel's SIGXCPU reports the unit's own use of the processor.
  if (code == SI_KERNEL) return information.si_signo == SIGXCPU;
  if (code != SI_USER && code != SI_QUEUE && code != SI_TKILL) return true;
  pid_t sender_id = information.si_pid;
  // A wrapper script may lead the group. Its signals are from outside.
  const pid_t group_id = information.si_signo == SIGTERM ? worker_process_id : getpgrp();
  if (sender_id > 0 && sender_id != getppid() && sender_id != group_id && getpgid(sender_id) == group_id)
    return true;
  while (sender_id > 1 && sender_id != worker_process_id) sender_id = ReadParentId(sender_id);
  return sender_id == worker_process_id;
}

// In the worker's own process. `has_handler` is whether the program gets the signal too.
void RecordChainedSignal(const siginfo_t& information, bool has_handler) {
  const bool is_from_unit = IsFromUnit(information);
  if (!is_from_unit && (information.si_pid != getppid() || has_handler)) was_terminated_from_outside = true;
  // The handler may exit with any status.
  ProcessRecord& record = ProcessRecord::Attach();
  if (!is_from_unit && has_handler && record.GetExitReason() == ExitReason::kNone)
    record.SetExitReason(ExitReason::kRestart);
  if (!is_from_unit || (information.si_signo == SIGTERM && (!is_unit_action || !has_handler))) {
    if (has_handler) was_handled_by_program = true;
    was_terminated = true;
    ++warning_count;
    eventfd_write(drain_event_descriptor, 1);
  }
}

void RequestDrain(int signal_number, siginfo_t* information, void* context) {
  const int error_number = errno;
  const struct sigaction action = program_actions[signal_number];
  const bool has_handler = IsProgramHandler(action);
  if (getpid() == worker_process_id) {
    RecordChainedSignal(*information, has_handler);
  } else if (!has_handler) {
    // A child that the program has forked inherits the handler.
    std::signal(signal_number, SIG_DFL);
    std::raise(signal_number);
  }
  errno = error_number;
  if (!has_handler) return;
  if ((action.sa_flags & SA_SIGINFO) != 0) return action.sa_sigaction(signal_number, information, context);
  action.sa_handler(signal_number);
}

// Installs `action`, behind RequestDrain if it is the program's handler or the default action of SIGTERM.
void ChainAction(int signal_number, struct sigaction action) {
  // A handler restores the default action in order to end the process.
  const bool drains_by_default =
      signal_number == SIGTERM && action.sa_handler == SIG_DFL && !was_handled_by_program;
  if (action.sa_sigaction != RequestDrain && (drains_by_default || IsProgramHandler(action))) {
    program_actions[signal_number] = action;
    action.sa_sigaction = RequestDrain;
    action.sa_flags = SA_SIGINFO | (drains_by_default ? SA_RESTART : action.sa_flags);
  }
  __sigaction(signal_number, &action, nullptr);
}

struct sigaction GetAction(int signal_number) {
  struct sigaction action{};
  __sigaction(signal_number, nullptr, &action);
  return action;
}

}  // namespace

// Unlike SIG_IGN, a handler is not inherited by the programs that a unit starts.
void InstallWarningHandlers() {
  for (const int number : {SIGUSR1, SIGUSR2}) {
    struct sigaction action = GetAction(number);
    if (IsProgramHandler(action)) continue;
    action.sa_handler = CountWarning;
    action.sa_flags = SA_RESTART;
    __sigaction(number, &action, nullptr);
  }
}

[[gnu::hot]] uint32_t GetWarningCount() { return warning_count; }

int InstallDrainHandler() {
  drain_event_descriptor = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  if (drain_event_descriptor < 0) ThrowSystemError("eventfd");
  const std::scoped_lock lock(early_signal_mutex);
  worker_process_id = getpid();
  if (early_signal && !IsFromUnit(*early_signal)) RecordChainedSignal(*early_signal, true);
  for (const int number : kChainedSignals) ChainAction(number, GetAction(number));
  return drain_event_descriptor;
}

void RecordAcceptedSignal(const siginfo_t& information) {
  if (std::ranges::count(kChainedSignals, information.si_signo) == 0) return;
  const std::scoped_lock lock(early_signal_mutex);
  if (worker_process_id == 0) {
    early_signal = information;
  } else if (getpid() == worker_process_id && !IsFromUnit(information)) {
    RecordChainedSignal(information, true);
  }
}

bool IsChainedSignal(int signal_number) {
  return std::ranges::count(kChainedSignals, signal_number) > 0 && getpid() == worker_process_id;
}

void ExchangeUnitAction(int signal_number, const struct sigaction* action, struct sigaction* previous) {
  struct sigaction current = GetAction(signal_number);
  if (current.sa_sigaction == RequestDrain) current = program_actions[signal_number];
  if (action != nullptr) {
    if (signal_number == SIGTERM) is_unit_action = true;
    ChainAction(signal_number, *action);
  }
  if (previous != nullptr) *previous = current;
}

void RestoreDrainHandler() {
  for (const int number : kChainedSignals) {
    const struct sigaction action = GetAction(number);
    // A handler with SA_SIGINFO, such as a crash reporter's, calls the one that it has replaced.
    if ((action.sa_flags & SA_SIGINFO) == 0 && (number == SIGTERM || IsProgramHandler(action)))
      ExchangeUnitAction(number, &action, nullptr);
  }
}

void RecordObservedTermination() {
  const struct sigaction action = GetAction(SIGTERM);
  if (action.sa_handler == SIG_IGN || (was_terminated && action.sa_sigaction == RequestDrain)) return;
  was_handled_by_program = was_terminated_from_outside = was_terminated = true;
  eventfd_write(drain_event_descriptor, 1);
}

bool WasTerminated() { return was_terminated; }

[[gnu::hot]] bool HasProgramHandledTermination() { return was_handled_by_program; }

[[gnu::hot]] bool WasTerminatedFromOutside() { return was_terminated_from_outside; }

}  // namespace metacomm
