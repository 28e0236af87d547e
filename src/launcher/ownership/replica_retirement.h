// Marks the replicas that a launch has dropped, so that no reader on their hosts takes their logs for the
// current one (docs/internals/ownership.md).
#pragma once

#include "launcher/takeover/holder_query.h"

namespace metacomm {

// Keeps a copy of the stored job if it has replicas on hosts where `config` has none. Call it after
// ContinueJob.
void RecordDroppedReplicas(const Path& output_directory, const Config& config);
bool HasDroppedReplicas(const Path& output_directory);

// Marks the recorded replicas. Call it once the master has accepted a launch with `config`, since a dropped
// replica may have the only copy of some results until then. A host that does not answer is asked again only
// after results were discarded. Errors are logged.
void RetireDroppedReplicas(const Path& output_directory, const Config& config);

}  // namespace metacomm
