// The pipes that a process has open, named or not.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <set>

namespace metacomm {

// A hash of the device and the inode; never 0.
using PipeId = uint64_t;

struct ProcessPipes {
  std::set<PipeId> read_ends, write_ends;
};

// Returns none if the process is gone.
ProcessPipes ListPipes(pid_t pid);

}  // namespace metacomm
