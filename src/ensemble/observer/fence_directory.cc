#include "ensemble/observer/fence_directory.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <optional>
#include <vector>

#include "base/files/private_directory.h"

namespace metacomm {
namespace {

constexpr size_t kMaxCachedFenceDirectoryCount = 50'000;

bool HasDirectoryEntry(const std::string& path) {
  struct stat status{};
  return lstat(path.c_str(), &status) == 0;
}

// Returns the paths that the fence directory may have, the deepest first.
std::vector<std::string> ListFenceCandidates(const std::string& resolved_path, uint64_t run_id) {
  std::optional<dev_t> device;
  std::vector<std::string> paths;
  for (std::string prefix = resolved_path; prefix.starts_with('/');) {
    prefix.resize(prefix.rfind('/'));
    const std::string directory = prefix + '/';
    struct stat status{};
    if (stat(directory.c_str(), &status) != 0) continue;
    if (status.st_dev != device.value_or(status.st_dev)) break;
    device = status.st_dev;
    if ((!prefix.empty() || paths.empty()) && access(directory.c_str(), W_OK | X_OK) == 0)
      paths.push_back(fmt::format("{}{}{:016x}", directory, kFenceDirectoryPrefix, run_id));
  }
  return paths;
}

}  // namespace

// An existing one comes first, since another user may have released the name above it.
std::string FindFenceDirectory(const std::string& resolved_path, uint64_t run_id) {
  const std::vector<std::string> paths = ListFenceCandidates(resolved_path, run_id);
  if (paths.empty()) return "";
  std::string free_path;
  for (const std::string& path : paths) {
    if (!HasDirectoryEntry(path)) {
      free_path = path;
    } else if (IsOwnEntry(path)) {
      return path;
    }
  }
  for (int number = 1; free_path.empty(); ++number) {
    const std::string path = fmt::format("{}-{}", paths.back(), number);
    if (!HasDirectoryEntry(path) || IsOwnEntry(path)) free_path = path;
  }
  return free_path;
}

const std::string& FenceDirectoryCache::FindDirectory(const std::string& resolved_path, bool creates) {
  if (entries_.size() >= kMaxCachedFenceDirectoryCount) entries_.clear();
  const auto [position, is_new] = entries_.try_emplace(resolved_path.substr(0, resolved_path.rfind('/')));
  Entry& entry = position->second;
  if (!is_new && (entry.is_own || entry.path.empty() || (!creates && !HasDirectoryEntry(entry.path))))
    return entry.path;
  do {
    entry.path = FindFenceDirectory(resolved_path, run_id_);
    if (creates) mkdir(entry.path.c_str(), 0700);
    entry.is_own = IsOwnEntry(entry.path);
  } while (!entry.is_own && HasDirectoryEntry(entry.path) &&
           FindFenceDirectory(resolved_path, run_id_) != entry.path);
  return entry.path;
}

}  // namespace metacomm
