// The values of the variables with which a site's workers have started (docs/internals/environment.md).
#pragma once

#include "base/system/variables.h"
#include "launcher/agent/node_agent.h"

namespace metacomm {

// Stores the agent's own settings for later launches, and gives `worker` the recorded ones if the master has
// asked for that. Returns the variables that the worker inherits.
Variables ApplyRecordedEnvironment(const NodeAgentOptions& agent, const JobDescription& job,
                                   SpawnOptions& worker);

}  // namespace metacomm
