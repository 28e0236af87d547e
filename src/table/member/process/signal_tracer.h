// Notices a signal that is sent to a model alone. The model's handler, or a wrapper script that ignores its
// exit status, may turn that into status 0 with partial output (journal/member-isolation.md). The same tracer
// shows which code a command runs (journal/experiment-identity.md).
#pragma once

#include <fcntl.h>
#include <sys/types.h>

#include <map>
#include <optional>
#include <set>
#include <string>

#include "table/member/process/code_observer.h"
#include "table/member/process/written_files.h"

namespace metacomm {

// The command's standard input is opened with this flag, which has no effect on reading. It distinguishes
// that descriptor from the /dev/null that a shell opens for an asynchronous command.
constexpr int kInheritedInputFlag = O_APPEND;

// The signals with which an operator or a batch system ends a process.
bool IsTerminationSignal(int signal_number);

struct TraceReport {
  int outside_signal = 0;              // A termination signal that a descendant got from outside the command.
  bool has_killed_descendant = false;  // SIGKILL, from any sender, ended a descendant.
  // A tracee executed a setuid program, which then has no privileges. The command must be repeated.
  bool has_lost_privileges = false;
  ObservedCode code;                        // Of an observed command.
  std::set<std::string> overwritten_paths;  // Likewise; see ListOverwrittenFiles.
  METACOMM_FIELDS(outside_signal, has_killed_descendant, has_lost_privileges, code, overwritten_paths)
};

// Traces the descendants of this process with ptrace. Does nothing where that is forbidden.
class SignalTracer {
 public:
  // An observed command must not have called exec yet. Its descendants are traced from their creation on.
  void BeginCommand(pid_t command_pid, std::optional<Observation> observation);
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
    bool is_traceable = false;
    // All its ancestors within the command are shells that wait for it, so none of them signals it.
    bool is_foreground = false;
    bool has_known_sender = false;  // Its latest termination signal was seen before delivery.
  };

  const Descendant& SampleProcess(pid_t pid);
  void ObserveDescendant(pid_t pid);
  bool NeedsOwnTracer(pid_t pid);
  void HandleExit(pid_t pid, int wait_status);
  void HandleExec(pid_t pid);
  bool IsFromOutside(pid_t pid, pid_t sender_pid);

  pid_t command_pid_ = 0;
  std::optional<Observation> observation_;
  int remaining_exec_count_ = 0;  // How many more programs of this command stay traced after exec.
  std::map<pid_t, Descendant> descendants_;
  // The names of processes that have executed a setuid program, in any command.
  std::set<std::string> untraced_names_;
  std::map<std::string, bool> ptrace_callers_;  // MayCallPtrace, by the path of the executable.
  TraceReport report_;
};

}  // namespace metacomm
