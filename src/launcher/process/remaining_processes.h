// The processes that remain in the group of a child which has exited.
#pragma once

#include <sys/types.h>

#include <cstdint>

namespace metacomm {

enum class RemainingProcesses : uint8_t {
  kNone,
  kFilter,  // At least one has a pipe without writers as its standard input, as after `exec > >(gzip)`.
  kOther,
};

// Requires AdoptOrphans, and that the group's leader has been reaped. A process whose standard input has
// `input_inode` has inherited the input of the child, and is no filter of its output.
RemainingProcesses ClassifyRemainingProcesses(pid_t group_id, uint64_t input_inode);

// Kills the processes that are in the group, or hold the pipe of one of its filters. It spares each orphan
// that reads a pipe, and its descendants. The requirements are those of ClassifyRemainingProcesses.
void KillProcessesExceptFilters(pid_t group_id, uint64_t input_inode);

// Whether the main thread of the process, or of a descendant, waits for the pipe `descriptor` alone.
bool IsWaitingForPipe(pid_t pid, int descriptor);

}  // namespace metacomm
