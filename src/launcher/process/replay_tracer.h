// Keeps the replay of a restarted MPI worker from changing files: a tracer gives the worker and its children
// a FileOverlay, and detaches at the replay's end (mpi/reissue/replay_files.h).
#pragma once

#include "launcher/config/config.h"

namespace metacomm {

constexpr const char* kReplayCommand = "replay";

// Starts the tracer, and replaces this process by `program`. Returns an exit status only if that fails.
int ExecuteUnderReplayTracer(const CommandLine& program);

}  // namespace metacomm
