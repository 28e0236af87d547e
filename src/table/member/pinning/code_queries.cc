#include "table/member/pinning/code_queries.h"

#include <fmt/format.h>
#include <unistd.h>

#include "base/error.h"
#include "table/input/text.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr Duration kQueryTimeout = 5min;

// The arguments are further directories, which are absolute, and names. An installed package counts only if
// it was built from a local directory (PEP 610); conda's packages have that record too.
constexpr const char* kModuleQuery = R"(
import glob, importlib.util, os, sys
sys.path = [path for path in sys.path if path] + [word for word in sys.argv[1:] if word[:1] == "/"]
local_names = set()
for record in (name for path in sys.path for name in glob.glob(glob.escape(path) + "/*-info/direct_url.json")):
    read = lambda name: open(os.path.join(os.path.dirname(record), name)).read()
    try:
        if "dir_info" in read("direct_url.json") and "conda" not in read("INSTALLER"):
            local_names.update(line.split("/")[0].split(".")[0] for line in read("RECORD").splitlines())
    except OSError:
        continue
for name in sys.argv[1:]:
    try:
        spec = importlib.util.find_spec(name) if name.isidentifier() else None
    except (ImportError, ValueError):
        continue
    for path in (spec.submodule_search_locations or [spec.origin or ""]) if spec else []:
        is_installed = "/site-packages/" in path or "/dist-packages/" in path
        is_installed = is_installed or path.startswith(os.path.dirname(os.__file__))
        if os.path.isabs(path) and (name in local_names or not is_installed):
            print(path)
)";

}  // namespace

std::string CodeQueries::ReadOutput(std::vector<std::string> arguments,
                                    const std::vector<std::string>& environment) {
  arguments.insert(arguments.begin(), "env");
  Command command{
      .process = {.executable = "/usr/bin/env", .arguments = std::move(arguments), .working_directory = "/"},
      .timeout = kQueryTimeout};
  command.process.environment = environment;
  for (char** entry = environ; environment.empty() && *entry != nullptr; ++entry)
    command.process.environment.emplace_back(*entry);
  return std::string(AsText(runner_.ExecuteCommand(command).standard_output));
}

// ldd(1) prints "NAME => PATH (ADDRESS)", or "PATH (ADDRESS)" for a library that is named by its path.
std::vector<fs::path> CodeQueries::ListLibraries(const std::string& binary_path,
                                                 const std::vector<fs::path>& directories) {
  const char* inherited_path = std::getenv("LD_LIBRARY_PATH");
  std::string variable = fmt::format("LD_LIBRARY_PATH={}", inherited_path != nullptr ? inherited_path : "");
  for (const fs::path& directory : directories) variable += fmt::format(":{0}:{0}/lib", directory.native());
  const std::string output = ReadOutput({variable, "ldd", binary_path});
  std::vector<fs::path> paths;
  for (std::string_view line : SplitText(output, '\n')) {
    const size_t address = line.rfind(" (0x");
    if (address == std::string_view::npos) continue;
    line = TrimWhitespace(line.substr(0, address));
    if (const size_t arrow = line.find(" => "); arrow != std::string_view::npos)
      line.remove_prefix(arrow + 4);
    if (line.starts_with('/')) paths.emplace_back(line);
  }
  return paths;
}

std::vector<fs::path> CodeQueries::ListLibraries(const SharedBytes& binary,
                                                 const std::vector<fs::path>& directories) {
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::tmpfile(), std::fclose);
  if (!file || std::fwrite(binary.data(), binary.size(), 1, file.get()) != 1 || std::fflush(file.get()) != 0)
    ThrowSystemError("write a temporary file");
  return ListLibraries(fmt::format("/proc/{}/fd/{}", getpid(), fileno(file.get())), directories);
}

std::vector<fs::path> CodeQueries::LocateModules(const PythonProcess& python,
                                                 const std::vector<fs::path>& directories,
                                                 const std::set<std::string>& names) {
  std::vector<std::string> arguments = {python.arguments[0], "-c", kModuleQuery};
  arguments.insert(arguments.end(), directories.begin(), directories.end());
  arguments.insert(arguments.end(), names.begin(), names.end());
  const std::string output = ReadOutput(std::move(arguments), python.environment);
  std::vector<fs::path> paths;
  for (const std::string_view line : SplitText(output, '\n')) {
    if (line.starts_with('/')) paths.emplace_back(line);
  }
  return paths;
}

}  // namespace metacomm
