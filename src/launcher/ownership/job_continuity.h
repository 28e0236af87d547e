// Carries a job's identity from one launch to the next, and keeps a copy of an output directory apart from
// its original (docs/internals/ownership.md).
#pragma once

#include "launcher/config/config.h"
#include "launcher/config/host.h"

namespace metacomm {

// Returns the output directory that has the same run and job, if `output_directory` is a copy of it.
std::optional<Path> FindOriginalDirectory(const Path& output_directory);

// Gives `config` the identity and the indices of the earlier launches in `output_directory`, which is locked,
// or else those of `job_directory`, which is that of --job or empty. A copy gets a job of its own. Throws
// kInvalidArgument if a copy cannot, or if `config` lacks the replicas that may have later results.
void ContinueJob(const Path& output_directory, const Path& job_directory, bool adopts_run, Config& config);

}  // namespace metacomm
