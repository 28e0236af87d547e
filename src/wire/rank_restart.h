// The frames by which gateways have agents restart the workers of a job with [mpi_reissue].
#pragma once

#include "base/range_set.h"
#include "wire/identity.h"

namespace metacomm {

// FrameType::kAgentRanks, from an agent when it connects and after each change.
struct AgentRanks {
  RangeSet ranks;            // The workers that it runs.
  uint32_t spare_count = 0;  // How many more it may take over.
  METACOMM_FIELDS(ranks, spare_count)
};

// FrameType::kRestartRank has a ProcessId. The agent starts a newer process of that rank, unless it already
// has; an older one is killed. Incarnation 0 stands for any.

}  // namespace metacomm
