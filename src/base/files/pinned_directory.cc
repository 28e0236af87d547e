#include "base/files/pinned_directory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <map>
#include <mutex>
#include <ranges>

#include "base/error.h"

namespace metacomm {
namespace {

struct PinnedDirectories {
  std::mutex mutex;
  std::map<std::string, int> descriptors;  // A directory sorts before those below it.
};

// Never destroyed, because background threads may use it during exit.
PinnedDirectories& GetPinnedDirectories() {
  static auto* directories = new PinnedDirectories;
  return *directories;
}

}  // namespace

void PinDirectory(const std::string& path) {
  const std::string resolved_path = ResolvePinnedPath(path);
  auto& [mutex, descriptors] = GetPinnedDirectories();
  const std::scoped_lock lock(mutex);
  if (descriptors.contains(path)) return;
  const int descriptor = open(resolved_path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) ThrowSystemError("open the directory " + path);
  descriptors[path] = descriptor;
}

// The descriptor stays open, because another thread may be using a path through it.
void UnpinDirectory(const std::string& path) {
  auto& [mutex, descriptors] = GetPinnedDirectories();
  const std::scoped_lock lock(mutex);
  descriptors.erase(path);
}

std::string ResolvePinnedPath(const std::string& path) {
  auto& [mutex, descriptors] = GetPinnedDirectories();
  const std::scoped_lock lock(mutex);
  for (const auto& [directory, descriptor] : std::views::reverse(descriptors)) {
    if (path.starts_with(directory) && (path.size() == directory.size() || path[directory.size()] == '/')) {
      return "/proc/self/fd/" + std::to_string(descriptor) + "/." + path.substr(directory.size());
    }
  }
  return path;
}

bool HasPinnedDirectoryMoved(const std::string& path) {
  struct stat named{}, pinned{};
  if (stat(path.c_str(), &named) != 0) return errno == ENOENT || errno == ENOTDIR;
  // A stale handle may be temporary, which the directory's lock decides.
  if (stat(ResolvePinnedPath(path).c_str(), &pinned) != 0) return false;
  return named.st_ino != pinned.st_ino || named.st_dev != pinned.st_dev;
}

}  // namespace metacomm
