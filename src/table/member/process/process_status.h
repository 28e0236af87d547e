// Reads /proc.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

namespace metacomm {

// The contents of /proc/PID/status, or of a file in its format. All fields are empty or 0 if the process is
// gone.
class ProcessStatus {
 public:
  explicit ProcessStatus(pid_t pid, std::string_view file = "status");

  std::string GetName() const { return text_.substr(0, text_.find('\n')); }
  pid_t GetParentPid() const { return static_cast<pid_t>(GetNumber("PPid", 10)); }
  bool HasSignal(std::string_view mask_key, int number) const {
    return (GetNumber(mask_key, 16) >> (number - 1) & 1) != 0;
  }
  uint64_t GetNumber(std::string_view key, int base) const;

 private:
  std::string text_;
};

// Returns an empty path if the process is gone.
std::filesystem::path ReadProcessLink(pid_t pid, std::string_view name);

// Of this process. A parent precedes its children.
std::vector<pid_t> ListDescendants();

}  // namespace metacomm
