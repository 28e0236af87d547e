// The files that the units of a C or Fortran program are taken to read when the observer is off.
#pragma once

#include "ensemble/observer/file_watcher.h"
#include "ensemble/observer/input_versions.h"

namespace metacomm {

// They are those that are opened, and not changed, during several successive attempts: in the working
// directory, in its subdirectories, and beside the files that the program's arguments name.
class WatchedInputs {
 public:
  explicit WatchedInputs(const std::string& working_directory);

  // Call after each attempt. Returns each version once. A file that changes is an output from then on, unless
  // an argument names it and units open it only for reading.
  std::vector<ObservedFile> TakeFiles();

 private:
  struct Candidate {
    int64_t attempt_count = 0;
    uint64_t stamp = 0;
    std::optional<uint64_t> digest;  // Once it has been reported.
  };

  const Duration start_time_ = std::chrono::system_clock::now().time_since_epoch();
  FileWatcher watcher_;
  InputVersions versions_;
  std::set<std::string> named_paths_;
  std::map<std::string, Candidate> candidates_;
};

}  // namespace metacomm
