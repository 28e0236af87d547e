#pragma once

#include <set>

#include "base/serialization.h"

namespace metacomm {

// The input of a table's member that has files of its own, as an array of bytes. Gateways compress each file
// separately.
struct MemberInput {
  struct File {
    std::string target;
    bool is_executable = false;
    SharedBytes contents;
    // Set instead of `contents` for one of the ensemble's shared files.
    std::string sha256;
    uint64_t size = 0;
    METACOMM_FIELDS(target, is_executable, contents, sha256, size)
  };
  SharedBytes packed_row;
  std::set<std::string> directories;
  std::vector<File> files;
  // If it is set, the master could not read the files as they were at the start, and the member fails.
  std::string withholding_reason;
  METACOMM_FIELDS(packed_row, directories, files, withholding_reason)
};

}  // namespace metacomm
