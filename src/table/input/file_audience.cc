#include "table/input/file_audience.h"

#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <filesystem>

namespace metacomm {
namespace {

std::filesystem::path ResolveAudiencePath(const std::string& path) {
  std::error_code error;
  const std::filesystem::path resolved_path =
      std::filesystem::weakly_canonical(std::filesystem::absolute(path, error), error);
  return resolved_path.empty() ? std::filesystem::path(path) : resolved_path;
}

// Narrows `audience` to those who have the permission `other_bit` for `path`, if that exists.
void RestrictAudience(const std::filesystem::path& path, mode_t other_bit, Audience& audience) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0 || (status.st_mode & other_bit) != 0) return;
  const Audience group{Audience::Kind::kGroup, status.st_gid};
  const bool admits_group = (status.st_mode & other_bit << 3) != 0 &&
                            getxattr(path.c_str(), "system.posix_acl_access", nullptr, 0) <= 0;
  audience =
      admits_group && (audience == Audience() || audience == group) ? group : Audience{Audience::Kind::kNone};
}

Audience ReadDirectoryAudience(std::filesystem::path directory) {
  Audience audience;
  for (; directory.has_relative_path(); directory = directory.parent_path())
    RestrictAudience(directory, S_IXOTH, audience);
  return audience;
}

}  // namespace

Audience ReadAudience(const std::string& path) {
  Audience audience = ReadDirectoryAudience(ResolveAudiencePath(path).parent_path());
  RestrictAudience(path, S_IROTH, audience);
  return audience;
}

CopyDirectory::CopyDirectory(const std::string& path) {
  std::filesystem::path directory = ResolveAudiencePath(path);
  audience_ = ReadDirectoryAudience(directory);
  struct stat status{};
  while (stat(directory.c_str(), &status) != 0 && directory.has_relative_path())
    directory = directory.parent_path();
  new_group_id_ = (status.st_mode & S_ISGID) != 0 ? status.st_gid : getegid();
}

uint32_t CopyDirectory::GetAllowedMode(const Audience& source) const {
  if (source.kind == Audience::Kind::kAll || source == audience_ || audience_.kind == Audience::Kind::kNone)
    return ACCESSPERMS;
  return source.kind == Audience::Kind::kGroup && source.group_id == new_group_id_ ? S_IRWXU | S_IRWXG
                                                                                   : S_IRWXU;
}

}  // namespace metacomm
