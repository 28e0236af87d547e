// Reads /proc.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <set>
#include <string>
#include <vector>

namespace metacomm {

// A file of "KEY: VALUE" lines, such as /proc/PID/status. All numbers are 0 if the process is gone.
class ProcessFile {
 public:
  ProcessFile(pid_t pid, std::string_view name);

  uint64_t GetNumber(std::string_view key, int base) const;

 private:
  std::string text_;
};

// Returns an empty path if the process is gone.
std::filesystem::path ReadProcessLink(pid_t pid, std::string_view name);

std::set<std::string> ListFilesOpenForWriting(pid_t pid);
std::set<std::string> ListOpenOrMappedFiles(pid_t pid);

// Of this process. A parent precedes its children.
std::vector<pid_t> ListDescendants();

}  // namespace metacomm
