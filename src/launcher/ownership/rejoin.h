// Lets the host of the output directory join a run whose master has moved to another host meanwhile.
#pragma once

#include "launcher/plan/launch_plan.h"

namespace metacomm {

// Returns the plan of the session that the replicas' hosts are running, and stores it in `output_directory`,
// or returns nullopt if there is none. Call it while no supervisor or agent runs in the directory.
std::optional<LaunchPlan> JoinLiveRun(const Path& output_directory);

}  // namespace metacomm
