// Reads /proc.
#pragma once

#include <sys/types.h>
#include <unistd.h>

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace metacomm {

// A file of "KEY: VALUE" lines, such as /proc/PID/status. All numbers are 0 if the process is gone.
class ProcessFile {
 public:
  ProcessFile(pid_t pid, std::string_view name);

  uint64_t GetNumber(std::string_view key, int base) const;
  bool HasState(char letter) const {
    return text_.find(std::string("\nState:\t") + letter) != std::string::npos;
  }

 private:
  std::string text_;
};

// Returns the field of the thread's `stat` file that has `number` in proc_pid_stat(5), from 3 on, or 0 if the
// thread is gone.
int64_t ReadStatField(pid_t thread_id, size_t number);

// The name in /proc/PID/comm. Those of a worker's own helper processes start with "metacomm-".
std::string ReadProcessName(pid_t pid);

// Returns an empty string after an error. It takes one system call, and std::filesystem::read_symlink up to
// three.
std::string ReadLinkTarget(const std::string& path);
// Returns an empty path if the process is gone.
std::filesystem::path ReadProcessLink(pid_t pid, std::string_view name);

std::set<std::string> ListFilesOpenForWriting(pid_t pid);
std::set<std::string> ListOpenOrMappedFiles(pid_t pid);

// A parent precedes its children.
std::vector<pid_t> ListDescendants(pid_t pid = getpid());

// Returns nullopt unless the process or a descendant is stopped by a signal or in uninterruptible sleep.
// Otherwise returns a number that changes whenever one of those has run.
std::optional<uint64_t> ReadBlockedActivity(pid_t pid);

bool HasSignalHandler(pid_t process_id, int signal_number);
// Returns the descendants of this process that catch the signal.
std::vector<pid_t> ListDescendantsWithHandler(int signal_number);

}  // namespace metacomm
