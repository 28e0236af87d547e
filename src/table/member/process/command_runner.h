// Runs a member's command so that no descendant outlives the command, its timeout or this process.
#pragma once

#include "base/system/file_descriptor.h"
#include "table/member/process/reaper_process.h"

namespace metacomm {

struct Command {
  SpawnRequest process;
  Duration timeout{};  // Zero is unlimited.
  // The command is killed when its standard output exceeds this size. If zero, only the tail is kept.
  uint64_t output_size_limit = 0;
  std::string overflow_path;  // A new file for a long standard output.
  // Called after each get_monitor_interval(); the command is killed if it returns true.
  std::function<bool()> should_abort = [] { return false; };
  std::function<Duration()> get_monitor_interval = [] { return 1s; };
};

struct CommandOutcome {
  enum class Kind : uint8_t { kExited, kSignaled, kTimedOut, kOutputTooLarge, kNotStarted, kAborted };
  Kind kind = Kind::kExited;
  int code = 0;            // The exit status, the signal, or the errno value of kNotStarted.
  int outside_signal = 0;  // A termination signal that its processes or the reaper got from outside.
  bool has_killed_descendants = false;
  std::set<std::string> unfinished_paths;      // See ExitReport.
  bool is_standard_output_unfinished = false;  // It still grew shortly before descendants were killed.
  uint64_t peak_memory_size = 0;
  SharedBytes standard_output;
  SharedBytes standard_error;  // Its last 64 KiB at least.

  bool is_success() const { return kind == Kind::kExited && code == 0; }
};

class CommandRunner {
 public:
  // `clean_up` runs in another process, after this object or this process has ended and no command runs.
  explicit CommandRunner(std::function<void()> clean_up) : clean_up_(std::move(clean_up)) {}
  ~CommandRunner();

  // Blocks until the command and its descendants have ended. Throws kSystem.
  CommandOutcome ExecuteCommand(const Command& command);
  // For Command::should_abort: returns the tail of what the command has written so far. Otherwise empty.
  std::string_view ReadStandardError() const { return read_standard_error_ ? read_standard_error_() : ""; }

  // From then on, the clean-up also follows a kill of this process. ExecuteCommand calls it.
  void StartReaper();

 private:
  // Blocks until the command and all its descendants have ended.
  ExitReport EndCommand(bool should_kill);

  std::function<void()> clean_up_;
  std::function<std::string_view()> read_standard_error_;
  pid_t reaper_id_ = 0;
  FileDescriptor socket_;  // Open while the reaper runs.
  std::array<FileDescriptor, 2> output_pipes_;
  bool has_unread_output_ = false;
};

}  // namespace metacomm
