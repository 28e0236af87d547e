// The operator's commands, which become records of the job's log (docs/internals/replication.md).
#pragma once

#include "launcher/takeover/command_queue.h"
#include "status/job_status.h"

namespace metacomm {

// Throws kInvalidArgument if `path` is not the output directory of a job.
void CheckOutputDirectory(const Path& path);

// Returns once `command` is committed or, if the job is known to have no master, durably queued for the next
// one. `holder_directory` is that of any holder. Throws kInvalidArgument for a replica of a stopped job, and
// kSystem if a job that may be running does not commit the command in time; it may then have taken effect or
// not.
void SubmitCommand(const Path& holder_directory, const SteeringCommand& command);

// Throws kSystem, with a remedy, if MayRunElsewhere holds.
void RequireKnownJobState(const Path& holder_directory, const JobStatus& status);

// Before a launch: ends a cancellation, and says whether its master may begin a revision.
void QueueLaunch(const Path& output_directory, bool accepts_changes, bool recomputes, bool adopts_run);

// Stops the job and waits until its processes have exited. Returns false if it was not running. Throws
// kSystem if it may go on elsewhere.
bool CancelJob(const Path& output_directory);

}  // namespace metacomm
