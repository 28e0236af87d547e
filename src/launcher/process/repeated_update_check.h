// After its last logged event, a dead worker may have updated a file that holds its state. The next process
// repeats that work on the real file, and would apply the update twice.
#pragma once

#include <filesystem>
#include <map>

namespace metacomm {

// Follows a restarted worker from the end of its replay to its first new output.
class RepeatedUpdateCheck {
 public:
  enum class Use : uint8_t {
    kRead,
    kAppend,
    kWrite,  // Before any read, it makes the earlier contents irrelevant.
  };

  // `copies` has, by its real path, each file as the replay has left it. A removed file has no copy there.
  explicit RepeatedUpdateCheck(std::map<std::filesystem::path, std::filesystem::path> copies)
      : copies_(std::move(copies)) {}

  // Precedes the system call. Throws once a file that differs from its copy is both read and changed.
  void RecordUse(const std::filesystem::path& path, Use use);
  bool has_ended() const { return copies_.empty() && first_uses_.empty(); }

 private:
  std::map<std::filesystem::path, std::filesystem::path> copies_;  // Of the files without a use.
  std::map<std::filesystem::path, Use> first_uses_;                // Of those that differed.
};

}  // namespace metacomm
