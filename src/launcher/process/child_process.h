// Starting processes, and receiving signals and exits on an event loop.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/system/descriptor_pairs.h"
#include "base/system/event_loop.h"
#include "base/system/orphan_processes.h"
#include "base/system/variables.h"
#include "launcher/config/config.h"

namespace metacomm {

struct SpawnOptions {
  CommandLine command;                 // The first word is looked up in PATH unless it has a slash.
  std::vector<std::string> variables;  // "NAME=value"; replaces the inherited variables of a ProcessContext.
  std::string working_directory;       // Ignored if it does not exist.
  int input = -1, output = -1, error = -1;  // -1 is /dev/null.
  int inherited_descriptor = -1;
  // A daemon leads a new session and outlives its parent. Any other child leads a new process group and is
  // killed when its parent dies.
  bool is_daemon = false;
  std::optional<Variables> inherited_variables;  // In place of those of this process.
};

// Throws kInvalidArgument if the command cannot be executed, and kSystem if no process can be created.
pid_t SpawnProcess(const SpawnOptions& options);

// Applies each "NAME=value" to this process, and so to its later children.
void SetVariables(const CommandLine& assignments);

void SetNonBlocking(int descriptor, bool is_non_blocking = true);

struct ExitCode {
  int status = 0;
  int signal = 0;  // Nonzero if a signal ended the process.
  bool IsSuccess() const { return status == 0 && signal == 0; }
  // "exited with status 3" or "was killed by signal 9 (Killed)".
  std::string Describe() const;
  METACOMM_FIELDS(status, signal)
};

ExitCode DecodeWaitStatus(int status);

// Returns an anonymous file with `content`, positioned at its start.
FileDescriptor CreateMemoryFile(std::string_view content);
std::string ReadMemoryFile(const FileDescriptor& file);

struct CommandResult {
  ExitCode exit;
  std::string output;  // Standard output, then standard error if it failed.
};
// Runs a command to its end, and kills it after `timeout`, or once `is_abandoned` returns true.
CommandResult RunCommand(const CommandLine& command, std::string_view input, Duration timeout,
                         const std::function<bool()>& is_abandoned = {});

// Reports the children of the calling thread that have exited. Orphans belong to the main thread.
void ReapChildren(const std::function<void(pid_t, ExitCode)>& on_child_exit);

// Delivers SIGINT and SIGTERM, and the results of ReapChildren, to callbacks; ignores SIGPIPE, SIGUSR1 and
// SIGUSR2. A process has at most one, created before it starts a thread.
class SignalHandler {
 public:
  SignalHandler(EventLoop& loop, std::function<void()> on_stop_request,
                std::function<void(pid_t, ExitCode)> on_child_exit);

  // The signal of the latest stop request.
  int stop_signal() const { return stop_signal_; }

 private:
  FileDescriptor descriptor_;
  int stop_signal_ = 0;
};

// Returns the first argument of a process that runs this executable, and otherwise an empty string.
std::string ReadMetacommCommand(pid_t pid);

// Closes every descriptor above standard error.
void CloseInheritedDescriptors();

}  // namespace metacomm
