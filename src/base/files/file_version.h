#pragma once

#include <sys/stat.h>

#include <string>

#include "base/serialization.h"

namespace metacomm {

// Differs after a write, but not after a rename. All fields are 0 for a missing file.
struct FileVersion {
  uint64_t inode_number = 0, size = 0;
  Duration modification_time{};
  auto operator<=>(const FileVersion&) const = default;
  METACOMM_FIELDS(inode_number, size, modification_time)
};

inline FileVersion GetFileVersion(const struct stat& status) {
  return {status.st_ino, static_cast<uint64_t>(status.st_size),
          status.st_mtim.tv_sec * 1s + status.st_mtim.tv_nsec * 1ns};
}

inline FileVersion ReadFileVersion(const std::string& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 ? GetFileVersion(status) : FileVersion();
}

}  // namespace metacomm
