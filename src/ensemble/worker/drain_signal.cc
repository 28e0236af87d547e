#include "ensemble/worker/drain_signal.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>

#include "base/error.h"

namespace metacomm {
namespace {

int drain_event_descriptor = -1;
pid_t worker_process_id = 0;
std::atomic<bool> was_terminated = false, was_terminated_from_outside = false, was_handler_replaced = false;
std::atomic<uint32_t> warning_count = 0;
struct sigaction program_action;  // What the program had installed for SIGTERM.
std::atomic<bool> chains_unit_handlers = false, is_unit_action = false;

bool HasProgramHandler() { return program_action.sa_handler != SIG_DFL; }

void RequestDrain(int signal_number, siginfo_t* information, void* context) {
  const int error_number = errno;
  if (getpid() == worker_process_id) {
    // A unit's own processes are in the worker's process group, which a script's `kill 0` signals.
    const pid_t sender_id = information->si_pid;
    const bool is_from_unit =
        sender_id == worker_process_id || (sender_id > 0 && getpgid(sender_id) == worker_process_id);
    if (!is_from_unit && (sender_id != getppid() || HasProgramHandler())) was_terminated_from_outside = true;
    if (!is_from_unit || !is_unit_action || !HasProgramHandler()) {
      // The unit may remove its handler before it returns.
      if (HasProgramHandler()) was_handler_replaced = true;
      was_terminated = true;
      ++warning_count;
      eventfd_write(drain_event_descriptor, 1);
    }
  } else if (!HasProgramHandler()) {
    // A child that the program has forked inherits the handler.
    std::signal(signal_number, SIG_DFL);
    std::raise(signal_number);
  }
  errno = error_number;
  if (!HasProgramHandler()) return;
  if ((program_action.sa_flags & SA_SIGINFO) != 0)
    return program_action.sa_sigaction(signal_number, information, context);
  program_action.sa_handler(signal_number);
}

// Returns the action that drains the worker, and then takes `action`.
struct sigaction ChainAction(struct sigaction action) {
  program_action = action;
  action.sa_sigaction = RequestDrain;
  action.sa_flags =
      SA_SIGINFO | (HasProgramHandler() ? action.sa_flags & (SA_RESTART | SA_ONSTACK) : SA_RESTART);
  return action;
}

void CountWarning(int /*signal_number*/) { ++warning_count; }

}  // namespace

// Unlike SIG_IGN, a handler is not inherited by the programs that a unit starts.
void InstallWarningHandlers() {
  for (const int number : {SIGUSR1, SIGUSR2}) {
    struct sigaction action{};
    sigaction(number, nullptr, &action);
    if (action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN) continue;
    action.sa_handler = CountWarning;
    action.sa_flags = SA_RESTART;
    sigaction(number, &action, nullptr);
  }
}

[[gnu::hot]] uint32_t GetWarningCount() { return warning_count; }

int InstallDrainHandler() {
  struct sigaction action{};
  sigaction(SIGTERM, nullptr, &action);
  if (action.sa_handler == SIG_IGN) return -1;
  drain_event_descriptor = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  if (drain_event_descriptor < 0) ThrowSystemError("eventfd");
  worker_process_id = getpid();
  action = ChainAction(action);
  sigaction(SIGTERM, &action, nullptr);
  return drain_event_descriptor;
}

void ChainUnitHandlers() { chains_unit_handlers = drain_event_descriptor >= 0; }

bool ExchangeUnitAction(const struct sigaction* action, struct sigaction* previous) {
  if (!chains_unit_handlers || getpid() != worker_process_id) return false;
  struct sigaction current{};
  __sigaction(SIGTERM, nullptr, &current);
  if (current.sa_sigaction == RequestDrain) current = program_action;
  if (action != nullptr) {
    is_unit_action = true;
    const struct sigaction chained = action->sa_handler == SIG_IGN || action->sa_sigaction == RequestDrain
                                         ? *action
                                         : ChainAction(*action);
    __sigaction(SIGTERM, &chained, nullptr);
  }
  if (previous != nullptr) *previous = current;
  return true;
}

void RestoreDrainHandler() {
  struct sigaction action{};
  // A handler with SA_SIGINFO, such as a crash reporter's, calls the one that it has replaced.
  if (chains_unit_handlers && __sigaction(SIGTERM, nullptr, &action) == 0 &&
      (action.sa_flags & SA_SIGINFO) == 0)
    ExchangeUnitAction(&action, nullptr);
}

void RecordObservedTermination() {
  struct sigaction action{};
  sigaction(SIGTERM, nullptr, &action);
  if (drain_event_descriptor < 0 || (was_terminated && action.sa_sigaction == RequestDrain)) return;
  was_handler_replaced = was_terminated_from_outside = was_terminated = true;
  eventfd_write(drain_event_descriptor, 1);
}

bool WasTerminated() { return was_terminated; }

[[gnu::hot]] bool HasProgramHandledTermination() {
  return was_terminated && (HasProgramHandler() || was_handler_replaced);
}

[[gnu::hot]] bool WasTerminatedFromOutside() { return was_terminated_from_outside; }

}  // namespace metacomm
