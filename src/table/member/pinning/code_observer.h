// Samples which code the descendants of this process run.
#pragma once

#include <set>
#include <string>
#include <vector>

namespace metacomm {

struct PythonProcess {
  std::vector<std::string> arguments;  // From argv[0].
  std::vector<std::string> environment;

  auto operator<=>(const PythonProcess&) const = default;
};

// Paths are absolute.
struct ObservedCode {
  std::set<std::string> programs;  // Executables, and the arguments that may be scripts.
  std::set<std::string> libraries;
  std::set<PythonProcess> python_processes;
};

// Adds what the descendants run at this moment, apart from copies of this program.
void SampleDescendants(ObservedCode& code);

}  // namespace metacomm
