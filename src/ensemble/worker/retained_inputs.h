// The data files that a worker's process has read before, and that later units may use without opening them.
#pragma once

#include <map>

#include "ensemble/observer/observed_files.h"

namespace metacomm {

class RetainedInputs {
 public:
  // With `can_forget`, the caller uses ForgetChangedFiles, and drops what the process has cached.
  explicit RetainedInputs(bool can_forget) : can_forget_(can_forget) {}

  // Takes the files of a report, with absolute paths.
  void AddFiles(const std::vector<ObservedFile>& files);
  // Takes AttemptReport::output_reads. Those files matter only to ForgetChangedFiles.
  void AddOutputReads(const std::map<std::string, uint64_t>& stamps);
  // Counts as read each file that the process has kept open or mapped, and that was edited in place. The
  // observer then reports its new digest.
  void ReopenEditedFiles() const;
  // Returns whether any file has changed, and then forgets all that were not kept open. Call it before
  // a unit.
  bool ForgetChangedFiles();
  bool empty() const { return inputs_.empty(); }

 private:
  struct Input {
    uint64_t digest = 0, stamp = 0, inode_number = 0;
    uint64_t checked_stamp = 0;  // The process has dropped its caches of earlier versions.
    uint32_t function_id = 0;    // Of the Python function that has read it first.
  };

  std::map<std::string, Input> inputs_;  // By path.
  std::set<std::string> open_paths_;
  bool can_forget_;
};

}  // namespace metacomm
