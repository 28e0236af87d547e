// Notices a signal that is sent to a model alone. The model's handler, or a wrapper script that ignores its
// exit status, may turn that into status 0 with partial output (journal/member-isolation.md).
#pragma once

#include <fcntl.h>
#include <sys/types.h>

#include <map>
#include <set>
#include <string>
#include <vector>

namespace metacomm {

// The command's standard input is opened with this flag, which has no effect on reading. It distinguishes
// that descriptor from the /dev/null that a shell opens for an asynchronous command.
constexpr int kInheritedInputFlag = O_APPEND;

// The signals with which an operator or a batch system ends a process.
bool IsTerminationSignal(int signal_number);

std::vector<pid_t> ListDescendants();

struct TraceReport {
  int outside_signal = 0;              // A termination signal that a descendant got from outside the command.
  bool has_killed_descendant = false;  // SIGKILL, from any sender, ended a descendant.
  // A tracee executed a setuid program, which then has no privileges. The command must be repeated.
  bool has_lost_privileges = false;
};

// Traces the descendants of this process with ptrace. Does nothing where that is forbidden.
class SignalTracer {
 public:
  void BeginCommand(pid_t command_pid);
  // Becomes the tracer of each descendant until that calls exec.
  void TraceDescendants();
  // Takes each result of waitpid. A stopped tracee continues as if it had no tracer.
  void HandleWaitStatus(pid_t pid, int wait_status);

  const TraceReport& report() const { return report_; }

 private:
  // A descendant as of its latest sample.
  struct Descendant {
    std::string name;
    bool has_handler = false;  // For SIGTERM.
    bool is_shell = false;
    // All its ancestors within the command are shells that wait for it, so none of them signals it.
    bool is_foreground = false;
    bool has_known_sender = false;  // Its latest termination signal was seen before delivery.
  };

  void HandleExit(pid_t pid, int wait_status);
  void HandleExec(pid_t pid);
  bool IsFromOutside(pid_t pid, pid_t sender_pid);

  pid_t command_pid_ = 0;
  std::map<pid_t, Descendant> descendants_;
  // The names of processes that have executed a setuid program, in any command.
  std::set<std::string> untraced_names_;
  TraceReport report_;
};

}  // namespace metacomm
