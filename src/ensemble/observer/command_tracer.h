// Logs the paths that a command and its descendants use: the wrapper of a rank, or a check of saved results.
// It installs no filter, so it can let a process go.
#pragma once

#include <string>
#include <vector>

#include "base/system/file_descriptor.h"

namespace metacomm {

struct PathUse {
  enum class Kind : char {
    kRead = 'r',
    kExecute = 'x',
    kWrite = 'w',  // Also a creation, a rename and a removal.
    kList = 'l',
    kTest = 't',
    kUntraced = 'u',  // `path` is the reason why a process is not traced.
  };
  Kind kind = Kind::kRead;
  uint64_t stamp = 0;  // FileState::stamp before the call.
  std::string path;    // Absolute.
};

// Traces the calling thread and its future descendants, until each exits or calls LeaveCommandTracer. A use
// is in the new file at `log_path` before the kernel performs it. Throws kSystem.
void StartCommandTracer(const std::string& log_path);

class PathLogReader {
 public:
  // Throws kSystem.
  explicit PathLogReader(const std::string& log_path);

  // Returns the uses that were appended since the previous call.
  std::vector<PathUse> ReadNewUses();

 private:
  FileDescriptor file_;
  std::string partial_record_;
};

}  // namespace metacomm
