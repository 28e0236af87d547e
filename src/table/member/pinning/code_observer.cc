#include "table/member/pinning/code_observer.h"

#include <fmt/format.h>

#include <filesystem>
#include <fstream>

#include "table/member/process/signal_tracer.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// Each costs a query.
constexpr size_t kMaxPythonProcessCount = 8;

std::vector<std::string> ReadStrings(const fs::path& path, char terminator) {
  std::ifstream file(path);
  std::vector<std::string> strings;
  for (std::string text; std::getline(file, text, terminator);) strings.push_back(text);
  return strings;
}

}  // namespace

void SampleDescendants(ObservedCode& code) {
  std::error_code error;
  const fs::path own_executable = fs::read_symlink("/proc/self/exe", error);
  for (const pid_t pid : ListDescendants()) {
    const fs::path directory = fmt::format("/proc/{}", pid);
    const fs::path executable = fs::read_symlink(directory / "exe", error);
    const std::vector<std::string> arguments = ReadStrings(directory / "cmdline", '\0');
    if (error || executable == own_executable || arguments.empty()) continue;
    code.programs.insert(executable);
    if (arguments.size() > 1 && arguments[1].starts_with('/')) code.programs.insert(arguments[1]);
    // proc_pid_maps(5): "ADDRESS PERMISSIONS OFFSET DEVICE INODE PATH".
    for (const std::string& line : ReadStrings(directory / "maps", '\n')) {
      const size_t path_offset = line.find('/');
      if (path_offset != std::string::npos && line.find(" r-xp ") < path_offset &&
          line.substr(path_offset) != executable)
        code.libraries.insert(line.substr(path_offset));
    }
    if (executable.filename().native().starts_with("python") &&
        fs::path(arguments[0]).filename().native().starts_with("python") &&
        code.python_processes.size() < kMaxPythonProcessCount)
      code.python_processes.insert({arguments, ReadStrings(directory / "environ", '\0')});
  }
}

}  // namespace metacomm
