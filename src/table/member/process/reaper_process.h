// The parent of a worker's commands. It is a process of its own, so that it can end their descendants also
// after the worker was killed.
#pragma once

#include <array>
#include <functional>
#include <set>

#include "base/serialization.h"
#include "base/system/file_descriptor.h"

namespace metacomm {

struct SpawnRequest {
  std::string executable;              // A path; PATH is not searched.
  std::vector<std::string> arguments;  // From argv[0].
  std::vector<std::string> environment;
  std::string working_directory;
  std::string input_path;  // Empty for /dev/null.
  METACOMM_FIELDS(executable, arguments, environment, working_directory, input_path)
};

struct ExitReport {
  int wait_status = 0;
  bool was_killed = false;  // By KillCommand, before the command itself had ended.
  int error_number = 0;     // If not zero, the command did not start.
  int outside_signal = 0;   // One that the reaper got, which a batch system sends to the command too.
  // What the descendants that outlived a successful command had open for writing when they were killed.
  std::set<std::string> unfinished_paths;
  uint64_t peak_memory_size = 0;  // Resident, of its largest process.
  METACOMM_FIELDS(wait_status, was_killed, error_number, outside_signal, unfinished_paths, peak_memory_size)
};

// Runs one command at a time. A failure to create the process throws kSystem.
class ReaperProcess {
 public:
  // The reaper calls `clean_up` before it exits, which it does when this object or this process ends.
  explicit ReaperProcess(const std::function<void()>& clean_up);
  ReaperProcess(const ReaperProcess&) = delete;
  ReaperProcess& operator=(const ReaperProcess&) = delete;
  ~ReaperProcess();

  void StartCommand(const SpawnRequest& request);
  void KillCommand();
  // Blocks until the command and all its descendants have ended. Returns nullopt if the reaper was killed.
  std::optional<ExitReport> ReadReport();

  // Readable when ReadReport does not block.
  int report_descriptor() const { return socket_.get(); }
  // The non-blocking pipes of the commands' standard output and standard error.
  const std::array<FileDescriptor, 2>& output_pipes() const { return output_pipes_; }

 private:
  FileDescriptor socket_;
  std::array<FileDescriptor, 2> output_pipes_;
  pid_t pid_ = 0;
};

}  // namespace metacomm
