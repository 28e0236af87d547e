#pragma once

#include "launcher/agent/allocation_driver.h"

namespace metacomm {

// Keeps each request with an srun, or the testbed's stand-in for it, which waits for the nodes and starts
// `metacomm allocation-task` on each. `plans` has one entry for each share.
std::unique_ptr<AllocationDriver> MakeSrunDriver(EventLoop& loop, const std::vector<AllocationPlan>& plans,
                                                 AllocationDriver::Callbacks callbacks);

}  // namespace metacomm
