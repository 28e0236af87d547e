#include "ensemble/observer/fence_directory.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <optional>

namespace metacomm {

std::string FindFenceDirectory(const std::string& resolved_path, uint64_t run_id) {
  std::optional<dev_t> device;
  std::optional<std::string> parent;
  for (std::string prefix = resolved_path; prefix.starts_with('/');) {
    prefix.resize(prefix.rfind('/'));
    const std::string directory = prefix + '/';
    struct stat status{};
    if (stat(directory.c_str(), &status) != 0) continue;
    if (status.st_dev != device.value_or(status.st_dev)) break;
    device = status.st_dev;
    if ((!prefix.empty() || !parent) && access(directory.c_str(), W_OK | X_OK) == 0) parent = directory;
  }
  return parent ? fmt::format("{}{}{:016x}", *parent, kFenceDirectoryPrefix, run_id) : "";
}

}  // namespace metacomm
