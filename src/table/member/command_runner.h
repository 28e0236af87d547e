// Runs a member's command in a process group that cannot outlive the command, its timeout or this process.
#pragma once

#include <string>
#include <vector>

#include "base/clock.h"

namespace metacomm {

struct Command {
  std::string executable;              // A path; PATH is not searched.
  std::vector<std::string> arguments;  // From argv[0].
  std::vector<std::string> environment;
  std::string working_directory;
  std::string_view standard_input;
  Duration timeout{};  // Zero is unlimited.
  // The command is killed when its standard output exceeds this size. If zero, only the tail is kept.
  uint64_t output_size_limit = 0;
};

struct CommandOutcome {
  enum class Kind : uint8_t { kExited, kSignaled, kTimedOut, kOutputTooLarge, kNotStarted };
  Kind kind = Kind::kExited;
  int code = 0;  // The exit status, the signal, or the errno value of kNotStarted.
  std::string standard_output;
  std::string standard_error;  // Its last 64 KiB at least.

  bool is_success() const { return kind == Kind::kExited && code == 0; }
};

// Blocks until the command has ended, and then kills what remains of its process group. The kernel kills the
// group if this process dies first. Throws kSystem if no process can be created.
CommandOutcome ExecuteCommand(const Command& command);

}  // namespace metacomm
