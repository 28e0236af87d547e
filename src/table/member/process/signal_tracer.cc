#include "table/member/process/signal_tracer.h"

#include <fmt/format.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <vector>

namespace metacomm {
namespace {

// Returns the number after `key` in /proc/PID/status, or 0 if the process is gone.
uint64_t ReadStatusField(pid_t pid, std::string_view key, int base) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(key)) return std::strtoull(line.c_str() + key.size(), nullptr, base);
  }
  return 0;
}

void AppendChildren(pid_t pid, std::vector<pid_t>& processes) {
  std::error_code error;
  for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", pid), error), end; task != end;
       task.increment(error)) {
    std::ifstream children(task->path() / "children");
    for (pid_t child = 0; children >> child;) processes.push_back(child);
  }
}

bool IsDescendant(pid_t pid) {
  while (pid > 1 && pid != getpid()) pid = static_cast<pid_t>(ReadStatusField(pid, "PPid:", 10));
  return pid == getpid();
}

}  // namespace

bool IsTerminationSignal(int signal_number) {
  return signal_number == SIGKILL || signal_number == SIGTERM || signal_number == SIGINT ||
         signal_number == SIGHUP;
}

std::vector<pid_t> ListDescendants() {
  std::vector<pid_t> descendants;
  AppendChildren(getpid(), descendants);
  for (size_t index = 0; index < descendants.size(); ++index) AppendChildren(descendants[index], descendants);
  return descendants;
}

void TraceSignalHandlers() {
  for (const pid_t pid : ListDescendants()) {
    const uint64_t handler_mask = ReadStatusField(pid, "SigCgt:", 16);
    const auto has_handler = [&](int number) { return (handler_mask >> (number - 1) & 1) != 0; };
    // The runtime of Go, which preempts with SIGURG, handles every signal. Container launchers are written in
    // it, and they execute setuid programs, which get no privileges under a tracer.
    if (has_handler(SIGTERM) && !has_handler(SIGURG))
      ptrace(PTRACE_SEIZE, pid, nullptr, static_cast<intptr_t>(PTRACE_O_TRACEEXEC));
  }
}

int ResumeTracee(pid_t pid, int wait_status) {
  const int signal_number = WSTOPSIG(wait_status);
  if (const int event = wait_status >> 16; event != 0) {
    // A stop for job control lasts until SIGCONT, which causes another stop with SIGTRAP.
    ptrace(event == PTRACE_EVENT_EXEC ? PTRACE_DETACH
           : signal_number == SIGTRAP ? PTRACE_CONT
                                      : PTRACE_LISTEN,
           pid, nullptr, nullptr);
    return 0;
  }
  siginfo_t signal{};
  // A sender that has already exited counts as outside: that costs an attempt, and never saves a damaged one.
  const bool is_from_outside = IsTerminationSignal(signal_number) &&
                               ptrace(PTRACE_GETSIGINFO, pid, nullptr, &signal) == 0 &&
                               signal.si_code <= SI_USER && !IsDescendant(signal.si_pid);
  ptrace(PTRACE_CONT, pid, nullptr, static_cast<intptr_t>(signal_number));
  return is_from_outside ? signal_number : 0;
}

}  // namespace metacomm
