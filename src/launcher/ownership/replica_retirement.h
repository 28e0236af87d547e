// Marks the replicas that a launch has dropped, so that no reader on their hosts takes their logs for the
// current one (docs/internals/ownership.md).
#pragma once

#include "launcher/takeover/holder_query.h"

namespace metacomm {

// Keeps a copy of the stored job if it has replicas on hosts where `config` has none. Call it after
// ContinueJob.
void RecordDroppedReplicas(const Path& output_directory, const Config& config);
bool HasDroppedReplicas(const Path& output_directory);

// Marks the recorded replicas. They may have the only copy of some results, so call it only if the log is
// known to be the latest, or a master has served the launch with `config`. A host that does not answer is
// asked again only after results were discarded. Errors are logged.
void RetireDroppedReplicas(const Path& output_directory, const Config& config);

}  // namespace metacomm
