#pragma once

#include "launcher/config/config.h"

namespace metacomm {

// The agent of one node of a Slurm allocation (launcher/slurm/allocation.h). It runs that node's share of the
// site's workers until they have ended, or until SIGTERM, a directive or the end of its input stops them.
int RunAllocationTask(const CommandLine& rank_command);

}  // namespace metacomm
