// Releases what an agent leaves behind, also if the batch system's controller is down until after the job's
// end.
#pragma once

#include "launcher/batch/job_tracker.h"
#include "launcher/process/child_process.h"

namespace metacomm {

// Starts a daemon that calls RunAllocationRelease. `release_command` is from MakeReleaseCommand. `job_id`
// keeps it from cancelling a later allocation, which has the same name. Logs errors.
void StartAllocationRelease(const CommandLine& release_command, const std::string& job_id);
// Returns once the controller has answered, or after a day.
void RunAllocationRelease(const CommandLine& release_command, const std::string& job_id);
// Cancels the listed pilot jobs that have one of `names`, and `job_ids`, which the list may lack. Returns
// whether the controller has answered, and has none of them left or has accepted their cancellation. Each
// command gets `timeout`.
bool CancelPilotJobs(BatchSystemKind system, const JobNames& names, const std::vector<std::string>& job_ids,
                     Duration timeout);
// Starts a daemon that calls RunPilotRelease. Logs errors.
void StartPilotRelease(BatchSystemKind system, const JobNames& names,
                       const std::vector<std::string>& job_ids);
// Repeats CancelPilotJobs until it succeeds, for at most a day.
void RunPilotRelease(BatchSystemKind system, const JobNames& names, const std::vector<std::string>& job_ids);

// Whether the process is one of these daemons.
bool IsAllocationRelease(pid_t pid);

}  // namespace metacomm
