#include "base/files/private_directory.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>

#include "base/error.h"
#include "base/files/file_system.h"

namespace metacomm {

bool IsOwnEntry(const std::string& path) {
  struct stat status{};
  if (lstat(path.c_str(), &status) != 0) return false;
  if (status.st_uid == geteuid()) return true;
  // A new directory shows the id to which a file server maps this user.
  std::string probe_path = path + "/metacomm-XXXXXX";
  if (!S_ISDIR(status.st_mode) || mkdtemp(probe_path.data()) == nullptr) return false;
  struct stat probe_status{};
  const bool is_own = lstat(probe_path.c_str(), &probe_status) == 0 && probe_status.st_uid == status.st_uid;
  rmdir(probe_path.c_str());
  return is_own;
}

void ClaimPrivateDirectory(const std::string& path, const std::string& setting_name) {
  if (IsOwnEntry(path)) return;
  std::error_code error;
  std::filesystem::create_directories(GetParentDirectory(path), error);
  if (mkdir(path.c_str(), 0700) == 0) return;
  struct stat status{};
  if (errno != EEXIST || lstat(path.c_str(), &status) != 0) ThrowSystemError("cannot create " + path);
  if (IsOwnEntry(path)) return;
  throw Error(ErrorCode::kInvalidArgument, fmt::format("{} belongs to user {}; give the site another `{}`",
                                                       path, status.st_uid, setting_name));
}

}  // namespace metacomm
