// After its last logged event, a dead worker may have updated a file that holds its state. The next process
// repeats that work on the real file, and would apply the update twice.
#pragma once

#include <filesystem>
#include <map>

#include "base/clock.h"

namespace metacomm {

// Follows a restarted worker from the end of its replay to its first new output.
class RepeatedUpdateCheck {
 public:
  enum class Use : uint8_t {
    kRead,
    kAppend,
    kWrite,    // Before any read, it makes the earlier contents irrelevant.
    kReplace,  // A write of the whole file.
  };

  // `copies` has, by its real path, each file as the replay has left it. A removed file has no copy there.
  // The dead processes have run between the two times, which count from the Unix epoch.
  RepeatedUpdateCheck(std::map<std::filesystem::path, std::filesystem::path> copies, Duration launch_time,
                      Duration restart_time)
      : copies_(std::move(copies)), launch_time_(launch_time), restart_time_(restart_time) {}

  // Precedes the system call. Throws once a file that differs from its copy is both read and changed. A file
  // without a copy may be shared with other ranks, which update their parts in place. It counts if it has
  // changed between the two times, and is read and then replaced.
  void RecordUse(const std::filesystem::path& path, Use use);

 private:
  std::map<std::filesystem::path, std::filesystem::path> copies_;  // Of the files without a use.
  std::map<std::filesystem::path, Use> first_uses_;                // Of those that differed.
  // For the other files that were used: whether the first use has read what a dead process may have written.
  std::map<std::filesystem::path, bool> has_read_change_;
  const Duration launch_time_, restart_time_;
};

}  // namespace metacomm
