// Traces a worker of a job with [mpi_reissue] and its children, so that its files and its standard output end
// as in a run without a death (rank_files.h). The worker's side is in wire/rank_tracing.h.
#pragma once

#include "launcher/config/config.h"

namespace metacomm {

constexpr const char* kReplayCommand = "replay";

// Starts the tracer, and replaces this process by `program`. Returns an exit status only if that fails.
// `is_restart` is false if the rank is not known to have had a process.
int ExecuteUnderReplayTracer(const CommandLine& program, bool is_restart);

}  // namespace metacomm
