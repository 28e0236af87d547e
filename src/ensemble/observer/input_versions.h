// The versions of the files that a worker's units are taken to read when the observer cannot see them.
#pragma once

#include "ensemble/observer/host_files.h"

namespace metacomm {

class InputVersions {
 public:
  // See HostFiles for `table_directory`.
  explicit InputVersions(const std::string& table_directory) : files_(table_directory, 0) {}

  // The result's path has no symbolic links.
  FileState ReadState(const std::string& path) { return files_.ReadState(files_.ResolvePath(path, true)); }
  // Describes the regular file at `path`, which has `state` after an attempt that began at `start_time`,
  // since the Unix epoch. It is an output if it has changed during the first such attempt, or has grown
  // since.
  ObservedFile DescribeFile(const std::string& path, const FileState& state, Duration start_time);

 private:
  struct Entry {
    FileState state;
    uint64_t digest = 0, tail_checksum = 0;
    bool is_output = false;
  };

  HostFiles files_;
  std::map<std::string, Entry> entries_;  // By path.
};

}  // namespace metacomm
