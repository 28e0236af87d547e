// The process that srun starts on each node of an allocation. It is the agent of that node's workers.
#pragma once

#include "launcher/batch/slurm_commands.h"

namespace metacomm {

// `share.node_count` is not used. Releases the allocation if the job has ended without srun. Returns the exit
// status.
int RunAllocationTask(const AllocationShare& share, const CommandLine& rank_command);

}  // namespace metacomm
