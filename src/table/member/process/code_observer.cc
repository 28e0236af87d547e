#include "table/member/process/code_observer.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <optional>

#include "table/input/text.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// Each costs a query.
constexpr size_t kMaxPythonProcessCount = 8;
// The dynamic symbols are at the start of an executable.
constexpr std::streamsize kSymbolSearchSize = 2 << 20;

std::vector<std::string> ReadStrings(const fs::path& path, char terminator) {
  std::ifstream file(path);
  std::vector<std::string> strings;
  for (std::string text; std::getline(file, text, terminator);) strings.push_back(text);
  return strings;
}

// Returns the absolute path by which the process of `directory` was started as `name`. Unlike its `exe`, that
// keeps a symbolic link such as "current", which may later select another version.
std::optional<fs::path> FindInvokedPath(const fs::path& directory, const fs::path& name) {
  std::vector<fs::path> candidates = {name};
  if (!name.has_parent_path()) {
    for (const std::string& variable : ReadStrings(directory / "environ", '\0')) {
      if (!variable.starts_with("PATH=")) continue;
      for (const std::string_view entry : SplitText(std::string_view(variable).substr(5), ':'))
        candidates.push_back(entry / name);
    }
  }
  for (const fs::path& path : candidates) {
    std::error_code error;
    if (path.is_absolute() && fs::equivalent(path, directory / "exe", error)) return path;
  }
  return std::nullopt;
}

}  // namespace

void ObservedCode::Merge(ObservedCode other) {
  programs.merge(other.programs);
  libraries.merge(other.libraries);
  python_processes.merge(other.python_processes);
}

void ObserveProcess(pid_t pid, ObservedCode& code) {
  std::error_code error;
  const fs::path own_executable = fs::read_symlink("/proc/self/exe", error);
  const fs::path directory = fmt::format("/proc/{}", pid);
  const fs::path executable = fs::read_symlink(directory / "exe", error);
  const std::vector<std::string> arguments = ReadStrings(directory / "cmdline", '\0');
  if (error || executable == own_executable || arguments.empty()) return;
  code.programs.insert({executable, FindInvokedPath(directory, arguments[0]).value_or(executable)});
  const auto operand = std::find_if(arguments.begin() + 1, arguments.end(),
                                    [](const std::string& word) { return !word.starts_with('-'); });
  if (operand != arguments.end() && operand->starts_with('/')) {
    code.programs.insert(*operand);
  } else if (operand != arguments.end()) {
    const fs::path path = fs::read_symlink(directory / "cwd", error) / *operand;
    if (!error && fs::is_regular_file(path, error)) code.programs.insert(fs::weakly_canonical(path, error));
  }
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

bool MayCallPtrace(pid_t pid) {
  using namespace std::string_view_literals;
  const fs::path directory = fmt::format("/proc/{}", pid);
  // The symbols that an executable imports or exports, and a sanitizer's library in LD_PRELOAD.
  std::string text(kSymbolSearchSize, '\0');
  text.resize(std::ifstream(directory / "exe").read(text.data(), kSymbolSearchSize).gcount());
  for (const std::string& variable : ReadStrings(directory / "environ", '\0')) {
    if (variable.starts_with("LD_PRELOAD=")) text += variable;
  }
  return std::ranges::any_of(std::array{"ptrace\0"sv, "libasan."sv, "liblsan."sv, "libclang_rt."sv},
                             [&](std::string_view name) { return text.find(name) != std::string::npos; });
}

}  // namespace metacomm
