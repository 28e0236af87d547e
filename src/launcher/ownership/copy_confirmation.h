// Asks the other holders of a log whether they have discarded results that this one has
// (docs/internals/ownership.md).
#pragma once

#include "launcher/config/host.h"
#include "result_log/reader/log_location.h"
#include "result_log/state/log_lineage.h"

namespace metacomm {

// `holder_directory` is an output directory or that of a replica. It changes nothing on any holder.
CopyConfirmation ConfirmCopy(const Path& holder_directory);

// Whether ssh reaches a holder of the run of `holder_directory` that takes part in a launch.
bool IsRunLiveElsewhere(const Path& holder_directory);

// Whether the log in `holder_directory` has every record of its run, as far as this host and ssh can tell. It
// is false if the job runs without this host, or if it was not stopped here and no other holder answers.
bool HasAllRecords(const Path& holder_directory);

// Describes the replicas' log if it has a later launch than that in `output_directory`, which --adopt then
// replaces.
std::optional<LogLineage> FindAdoptedLineage(const Path& output_directory);

}  // namespace metacomm
