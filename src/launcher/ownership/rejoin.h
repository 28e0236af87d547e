// Lets the host of the output directory join a run whose master has moved to another host meanwhile.
#pragma once

#include "launcher/plan/launch_plan.h"

namespace metacomm {

// Returns the plan of the session that the replicas' hosts are running, and stores it in `output_directory`,
// or returns nullopt if there is none. Call it while no supervisor or agent runs in the directory.
std::optional<LaunchPlan> JoinLiveRun(const Path& output_directory);

// If `output_directory` has no job, and a replica's host is running one that was started with this path,
// copies the job directory and the run's identity from there. Only a host whose port is in use is asked,
// unless `adopts_run`: then the latest run with this path counts too, even if it has ended.
void RestoreJobDirectory(const Path& output_directory, const Config& config, bool adopts_run);

}  // namespace metacomm
