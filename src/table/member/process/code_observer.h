// Reads from /proc which code a process runs.
#pragma once

#include <sys/types.h>

#include <set>
#include <string>
#include <vector>

#include "base/serialization.h"

namespace metacomm {

struct PythonProcess {
  std::vector<std::string> arguments;  // From argv[0].
  std::vector<std::string> environment;
  METACOMM_FIELDS(arguments, environment)

  auto operator<=>(const PythonProcess&) const = default;
};

// Paths are absolute.
struct ObservedCode {
  std::set<std::string> programs;  // Executables, and the arguments that may be scripts.
  std::set<std::string> libraries;
  std::set<PythonProcess> python_processes;
  METACOMM_FIELDS(programs, libraries, python_processes)

  void Merge(ObservedCode other);
};

// Adds what the process runs at this moment, unless it is a copy of this program.
void ObserveProcess(pid_t pid, ObservedCode& code);

// Whether the process may call ptrace, as a debugger and LeakSanitizer do. That fails under another tracer.
bool MayCallPtrace(pid_t pid);

}  // namespace metacomm
