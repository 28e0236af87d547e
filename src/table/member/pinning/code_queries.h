// Asks the dynamic loader and Python which files they would load.
#pragma once

#include <filesystem>
#include <set>

#include "table/member/process/code_observer.h"
#include "table/member/process/command_runner.h"

namespace metacomm {

// All paths are absolute. A query that fails, as for a binary of another architecture, finds nothing.
class CodeQueries {
 public:
  // `directories` are searched after those of LD_LIBRARY_PATH.
  std::vector<std::filesystem::path> ListLibraries(const std::string& binary_path,
                                                   const std::vector<std::filesystem::path>& directories);
  std::vector<std::filesystem::path> ListLibraries(const SharedBytes& binary,
                                                   const std::vector<std::filesystem::path>& directories);
  // Returns the file or the directory of each top-level module of `names` that is not part of the
  // interpreter's installation. Imports none of them. `directories` are searched last.
  std::vector<std::filesystem::path> LocateModules(const PythonProcess& python,
                                                   const std::vector<std::filesystem::path>& directories,
                                                   const std::set<std::string>& names);

 private:
  // `arguments` are those of env(1), which other users can read. An empty `environment` is this process's.
  std::string ReadOutput(std::vector<std::string> arguments,
                         const std::vector<std::string>& environment = {});

  CommandRunner runner_{[] {}};
};

}  // namespace metacomm
