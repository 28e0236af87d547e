// What commands have asked of the job in an output directory, for processes other than its master.
#pragma once

#include "result_log/storage/log_directory.h"

namespace metacomm {

LogDirectory GetLogDirectory(const std::string& output_directory);

// Returns the committed state as the queued commands would change it. It reads no record of the log.
SteeringState ReadRequestedSteering(const std::string& output_directory);

// Returns the committed and the queued retries that `state`, which is that of the directory's log, lacks.
std::vector<RetryRequest> ListPendingRetries(const std::string& output_directory, const LogState& state);
// Returns the units whose outcomes those retries will discard.
RangeSet SelectPendingRetryUnits(const std::string& output_directory, const LogState& state);

}  // namespace metacomm
