// The data files that a worker's process has read before, and that later units may use without opening them.
#pragma once

#include <map>

#include "ensemble/observer/observed_files.h"

namespace metacomm {

class RetainedInputs {
 public:
  // Takes the files of a report, with absolute paths.
  void AddFiles(const std::vector<ObservedFile>& files);
  // Counts as read each file that the process has kept open or mapped, and that was edited in place. The
  // observer then reports its new digest.
  void ReopenEditedFiles() const;
  bool empty() const { return inputs_.empty(); }

 private:
  struct Input {
    uint64_t digest = 0, stamp = 0, inode_number = 0;
  };

  std::map<std::string, Input> inputs_;  // By path.
  std::set<std::string> open_paths_;
};

}  // namespace metacomm
