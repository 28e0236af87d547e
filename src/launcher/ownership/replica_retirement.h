// Marks the replicas that a launch has dropped once their results are discarded, so that nothing takes their
// logs for the current one (docs/internals/ownership.md).
#pragma once

#include "launcher/takeover/holder_query.h"

namespace metacomm {

// Keeps a copy of the stored job if it has replicas on hosts where `config` has none. Call it after
// ContinueJob.
void RecordDroppedReplicas(const Path& output_directory, const Config& config);
bool HasDroppedReplicas(const Path& output_directory);

// Sends the outline of the directory's log to the recorded replicas, once for each latest discard. Those that
// it outdates mark themselves. Errors are logged.
void RetireDroppedReplicas(const Path& output_directory);
// Repeats that while any are recorded.
void RunReplicaRetirement(const Path& output_directory);

}  // namespace metacomm
