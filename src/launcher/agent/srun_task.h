// The process that srun starts on each node of an allocation.
#pragma once

#include "launcher/batch/allocation_plan.h"

namespace metacomm {

// `share.node_count` is not used. Releases the allocation if the job has ended without srun. Returns the exit
// status.
int RunSrunTask(const AllocationShare& share, Duration idle_timeout, const CommandLine& rank_command);

}  // namespace metacomm
