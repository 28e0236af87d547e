#pragma once

#include "launcher/agent/allocation_driver.h"

namespace metacomm {

struct NodeAgentOptions;

// Submits a batch job for each request, whose pilots connect to this process. `plans` has one entry for each
// share. `agent` and `job` must outlive the driver.
std::unique_ptr<AllocationDriver> MakePilotDriver(EventLoop& loop, std::vector<AllocationPlan> plans,
                                                  const NodeAgentOptions& agent, const JobDescription& job,
                                                  AllocationDriver::Callbacks callbacks);

}  // namespace metacomm
