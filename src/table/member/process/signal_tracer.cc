#include "table/member/process/signal_tracer.h"

#include <fmt/format.h>
#include <sys/ptrace.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <utility>

#include "table/member/process/process_status.h"

namespace metacomm {
namespace {

constexpr std::array<std::string_view, 9> kShellNames = {"sh",    "bash", "dash", "zsh",    "ksh",
                                                         "ksh93", "csh",  "tcsh", "busybox"};
constexpr size_t kMaxCachedExecutableCount = 1000;
// Bounds the time and the memory that the observation of one command costs.
constexpr int kMaxObservedExecCount = 10'000;

// POSIX has a shell start an asynchronous command with SIGINT ignored and a newly opened /dev/null as its
// input. Bash does only the latter for a function or a builtin.
bool IsAsynchronous(pid_t pid, const ProcessStatus& status) {
  if (status.HasSignal("SigIgn", SIGINT)) return true;
  return ReadProcessLink(pid, "fd/0") == "/dev/null" &&
         (ProcessStatus(pid, "fdinfo/0").GetNumber("flags", 8) & kInheritedInputFlag) == 0;
}

}  // namespace

bool IsTerminationSignal(int signal_number) {
  return signal_number == SIGKILL || signal_number == SIGTERM || signal_number == SIGINT ||
         signal_number == SIGHUP;
}

void SignalTracer::BeginCommand(pid_t command_pid, std::optional<Observation> observation) {
  command_pid_ = command_pid;
  observation_ = std::move(observation);
  descendants_ = {{command_pid, {}}};
  report_ = {};
  // A command that has needed a setuid program is only sampled.
  remaining_exec_count_ = observation_ && untraced_names_.empty() ? kMaxObservedExecCount : 0;
  if (remaining_exec_count_ == 0) return;
  constexpr intptr_t kOptions =
      PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK | PTRACE_O_TRACEEXEC | PTRACE_O_TRACEEXIT;
  ptrace(PTRACE_SEIZE, command_pid, nullptr, kOptions);
}

const SignalTracer::Descendant& SignalTracer::SampleProcess(pid_t pid) {
  const ProcessStatus status(pid);
  const auto parent = descendants_.find(status.GetParentPid());
  // Job control and timeout(1) create process groups.
  const bool is_foreground =
      pid == command_pid_ ||
      (parent != descendants_.end() && parent->second.is_shell && parent->second.is_foreground &&
       getpgid(pid) == command_pid_ && !IsAsynchronous(pid, status));
  // An exiting process loses this link before the state that was read above, and keeps its previous sample.
  const std::string executable_name = ReadProcessLink(pid, "exe").filename();
  Descendant& process = descendants_[pid];
  if (executable_name.empty()) return process;
  process.name = status.GetName();
  process.has_handler = status.HasSignal("SigCgt", SIGTERM);
  process.is_shell = std::ranges::count(kShellNames, executable_name) > 0;
  process.is_foreground = is_foreground;
  // The runtime of Go preempts with SIGURG, and each signal stops a tracee.
  process.is_traceable = !status.HasSignal("SigCgt", SIGURG) && !untraced_names_.contains(process.name);
  return process;
}

void SignalTracer::ObserveDescendant(pid_t pid) {
  ObserveProcess(pid, report_.code);
  // At once, so that the member that ends first sees the other writers.
  for (const std::string& path : ListOverwrittenFiles(pid, *observation_)) {
    if (report_.overwritten_paths.insert(path).second) observation_->writers.RecordWriter(path);
  }
}

bool SignalTracer::NeedsOwnTracer(pid_t pid) {
  if (ptrace_callers_.size() >= kMaxCachedExecutableCount) ptrace_callers_.clear();
  const auto [entry, is_new] = ptrace_callers_.try_emplace(ReadProcessLink(pid, "exe"));
  if (is_new) entry->second = MayCallPtrace(pid);
  return entry->second;
}

void SignalTracer::TraceDescendants() {
  for (const pid_t pid : ListDescendants()) {
    if (observation_) ObserveDescendant(pid);
    const Descendant& process = SampleProcess(pid);
    // The wait status of the command itself shows a signal that it does not handle.
    if (process.is_traceable && (pid != command_pid_ || process.has_handler) && !NeedsOwnTracer(pid))
      ptrace(PTRACE_SEIZE, pid, nullptr, static_cast<intptr_t>(PTRACE_O_TRACEEXEC));
  }
}

void SignalTracer::HandleWaitStatus(pid_t pid, int wait_status) {
  const int signal_number = WSTOPSIG(wait_status);
  const int event = wait_status >> 16;
  if (!WIFSTOPPED(wait_status)) {
    HandleExit(pid, wait_status);
  } else if (event == PTRACE_EVENT_EXEC) {
    HandleExec(pid);
  } else if (event == PTRACE_EVENT_FORK || event == PTRACE_EVENT_VFORK) {
    SampleProcess(pid);
    ptrace(PTRACE_CONT, pid, nullptr, nullptr);
  } else if (event == PTRACE_EVENT_EXIT) {
    // By now the process has loaded its libraries.
    if (remaining_exec_count_ > 0) ObserveDescendant(pid);
    // timeout(1) leaves the foreground after exec. A process without a sample may have been about to.
    if (descendants_[pid].is_foreground) SampleProcess(pid);
    ptrace(PTRACE_CONT, pid, nullptr, nullptr);
  } else if (event != 0) {
    // A stop for job control lasts until SIGCONT, which causes another stop with SIGTRAP.
    ptrace(signal_number == SIGTRAP ? PTRACE_CONT : PTRACE_LISTEN, pid, nullptr, nullptr);
  } else {
    if (siginfo_t signal{};
        IsTerminationSignal(signal_number) && ptrace(PTRACE_GETSIGINFO, pid, nullptr, &signal) == 0) {
      descendants_[pid].has_known_sender = true;
      if (signal.si_code <= SI_USER && IsFromOutside(pid, signal.si_pid))
        report_.outside_signal = signal_number;
    }
    ptrace(PTRACE_CONT, pid, nullptr, static_cast<intptr_t>(signal_number));
  }
}

void SignalTracer::HandleExit(pid_t pid, int wait_status) {
  // The entry stays, because a signal that the process has sent may still be pending.
  const Descendant process = std::exchange(descendants_[pid], {});
  if (pid == command_pid_ || !WIFSIGNALED(wait_status)) return;
  const int signal_number = WTERMSIG(wait_status);
  if (signal_number == SIGKILL) report_.has_killed_descendant = true;
  // The kernel reports no sender of SIGKILL, or of a signal that another thread has taken.
  if (IsTerminationSignal(signal_number) && process.is_foreground && !process.has_known_sender)
    report_.outside_signal = signal_number;
}

void SignalTracer::HandleExec(pid_t pid) {
  struct stat executable{};
  // The link of a setuid program that the user may not read gives EACCES.
  if (stat(fmt::format("/proc/{}/exe", pid).c_str(), &executable) == 0
          ? (executable.st_mode & (S_ISUID | S_ISGID)) != 0
          : errno == EACCES) {
    untraced_names_.insert(descendants_[pid].name);
    report_.has_lost_privileges = true;
    kill(pid, SIGKILL);
  } else if (remaining_exec_count_ > 0) {
    --remaining_exec_count_;
    ObserveDescendant(pid);
    SampleProcess(pid);
    if (!NeedsOwnTracer(pid)) return static_cast<void>(ptrace(PTRACE_CONT, pid, nullptr, nullptr));
  }
  ptrace(PTRACE_DETACH, pid, nullptr, nullptr);
}

bool SignalTracer::IsFromOutside(pid_t pid, pid_t sender_pid) {
  // In a container's PID namespace, a sender outside it has the id 0.
  if (ReadProcessLink(pid, "ns/pid") != ReadProcessLink(getpid(), "ns/pid")) return sender_pid == 0;
  const Descendant& process = SampleProcess(pid);
  for (pid_t ancestor = sender_pid; ancestor > 1;) {
    if (ancestor == getpid() || descendants_.contains(ancestor)) return false;
    const ProcessStatus status(ancestor);
    // A sender such as pkill may have exited. Scripts end their background helpers that way too.
    if (status.GetName().empty()) return process.is_foreground || (process.has_handler && !process.is_shell);
    ancestor = status.GetParentPid();
  }
  return true;
}

}  // namespace metacomm
