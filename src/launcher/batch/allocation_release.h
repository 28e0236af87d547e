// Releases an allocation whose srun has ended, also if Slurm's controller is down until after the job's end.
#pragma once

#include "launcher/process/child_process.h"

namespace metacomm {

// Starts a daemon that calls RunAllocationRelease. `release_command` is from MakeReleaseCommand. `job_id`
// keeps it from cancelling a later allocation, which has the same name. Logs errors.
void StartAllocationRelease(const CommandLine& release_command, const std::string& job_id);
// Returns once the controller has answered, or after a day.
void RunAllocationRelease(const CommandLine& release_command, const std::string& job_id);
// Whether the process is such a daemon.
bool IsAllocationRelease(pid_t pid);

}  // namespace metacomm
