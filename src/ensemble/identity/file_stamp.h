#pragma once

#include <string>

#include "base/serialization.h"

namespace metacomm {

// Differs after any change of a file.
struct FileStamp {
  uint64_t inode_number = 0;
  int64_t size = 0;  // -1 for a missing file.
  Duration change_time{};
  METACOMM_FIELDS(inode_number, size, change_time)

  bool exists() const { return size >= 0; }
  bool operator==(const FileStamp&) const = default;
};
FileStamp ReadFileStamp(const std::string& path);

}  // namespace metacomm
