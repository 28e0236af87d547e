#include "cli/portable_start.h"

#include <fmt/format.h>
#include <sys/utsname.h>

#include <sstream>

#include "base/text.h"
#include "launcher/config/host.h"
#include "launcher/process/child_process.h"

namespace metacomm {
namespace {

void CheckKernelVersion() {
  utsname names{};
  uname(&names);
  std::pair<int, int> version;
  char separator = 0;
  std::istringstream(names.release) >> version.first >> separator >> version.second;
  if (version >= std::pair(3, 10)) return;
  throw Error(
      ErrorCode::kInvalidArgument,
      fmt::format("host {} has Linux {}, and metacomm needs 3.10 or later", names.nodename, names.release));
}

// A program that was copied here names the directory that libmetacomm.so had where it was linked.
[[maybe_unused]] void ExtendLibraryPath() {
  const std::string directory = GetInstallationPrefix() / "lib";
  const std::string search_path = GetEnvironmentVariable("LD_LIBRARY_PATH");
  if (search_path.find(directory) != std::string::npos) return;
  setenv("LD_LIBRARY_PATH", (search_path.empty() ? directory : search_path + ":" + directory).c_str(), 1);
}

[[maybe_unused]] void ExecuteDynamicCommand(char** arguments) {
  const Path path = GetInstallationPrefix() / "libexec/metacomm.dynamic";
  try {
    if (RunCommand({path, "--version"}, "", 60s).exit.IsSuccess()) execv(path.c_str(), arguments);
  } catch (const Error&) {
    return;  // The build has none, or the host has no glibc.
  }
}

}  // namespace

void AdaptToHost([[maybe_unused]] char** arguments) {
  CheckKernelVersion();
#ifdef METACOMM_STATIC
  ExtendLibraryPath();
  ExecuteDynamicCommand(arguments);
#endif
}

}  // namespace metacomm
