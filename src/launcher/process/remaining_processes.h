// The processes that remain in the group of a child which has exited.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>

namespace metacomm {

enum class RemainingProcesses : uint8_t {
  kNone,
  kFilter,  // At least one has a pipe without writers as its standard input, as after `exec > >(gzip)`.
  kOther,
};

// Identifies the processes that a child has left.
struct ExitedGroup {
  pid_t id = 0;
  // A process with this standard input has inherited that of the child, and is no filter of its output.
  uint64_t input_inode = 0;
  // The child's standard error, as in /proc/PID/fd. A filter under `timeout` holds it, but has its own group.
  std::filesystem::path error_pipe;
};

// Requires AdoptOrphans, and that the group's leader has been reaped.
RemainingProcesses ClassifyRemainingProcesses(const ExitedGroup& group);

// Kills the processes that are in the group, or hold the pipe of one of its filters. It spares each orphan
// that reads a pipe, and its descendants; with `kills_upstream_readers`, only if it holds no other filter's
// pipe. The requirements are those of ClassifyRemainingProcesses.
void KillProcessesExceptFilters(const ExitedGroup& group, bool kills_upstream_readers);

}  // namespace metacomm
