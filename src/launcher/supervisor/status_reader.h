// Reads the status of a job from its output directory, during or after a run (docs/status.md).
#pragma once

#include "launcher/config/host.h"
#include "status/job_status.h"

namespace metacomm {

// Returns the defaults if the file is missing or damaged.
RunStatus ReadRunStatus(const Path& output_directory);

// Whether no supervisor of `output_directory` has seen the end of a launch that has other hosts. Unless one
// runs now, their workers may be computing without it.
bool MayHaveOrphanedHosts(const Path& output_directory);

// Whether `status`, which is that of `output_directory`, shows a stop only because this host has left the
// job.
bool MayRunElsewhere(const Path& output_directory, const JobStatus& status);

// CheckDiskSpace for the file system of the log in `output_directory`.
void AddDiskWarning(const Path& output_directory, JobStatus& status);

// `processes` and `agents` are empty unless `includes_processes`. Throws kInvalidArgument if
// `output_directory` is not the output directory of a job.
JobStatus ReadJobStatus(const Path& output_directory, bool includes_processes = false);

}  // namespace metacomm
