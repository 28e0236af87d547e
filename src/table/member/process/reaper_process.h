// The parent of a worker's commands. It is a process of its own, so that it can end their descendants also
// after the worker was killed.
#pragma once

#include <sys/types.h>

#include <array>
#include <functional>
#include <set>

#include "base/serialization.h"

namespace metacomm {

struct SpawnRequest {
  std::string executable;              // A path; PATH is not searched.
  std::vector<std::string> arguments;  // From argv[0].
  std::vector<std::string> environment;
  std::string working_directory;
  std::string input_path;     // Empty for /dev/null.
  int checkpoint_signal = 0;  // If it ends the command, the descendants that handle it may finish.
  METACOMM_FIELDS(executable, arguments, environment, working_directory, input_path, checkpoint_signal)
};

struct ExitReport {
  int wait_status = 0;
  bool was_killed = false;  // By an empty message, before the command itself had ended.
  int error_number = 0;     // If not zero, the command did not start.
  int outside_signal = 0;   // One that the reaper got, which a batch system sends to the command too.
  bool has_killed_descendants = false;
  // What the descendants that outlived a successful command had open for writing, or kept changing.
  std::set<std::string> unfinished_paths;
  uint64_t peak_memory_size = 0;  // Resident, of its largest process.
  METACOMM_FIELDS(wait_status, was_killed, error_number, outside_signal, has_killed_descendants,
                  unfinished_paths, peak_memory_size)
};

// For a child that has just been forked, with all signals blocked. `descriptors` are the commands' standard
// output and standard error, and a socket. On that, it answers each SpawnRequest with an ExitReport once the
// command and its descendants have ended; an empty message kills them. When the socket is closed, it calls
// `clean_up` and exits.
[[noreturn]] void RunReaper(std::array<int, 3> descriptors, const std::function<void()>& clean_up);

}  // namespace metacomm
