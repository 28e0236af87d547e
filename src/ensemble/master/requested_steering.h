// What commands have asked of the job in an output directory, for processes other than its master.
#pragma once

#include "result_log/storage/log_directory.h"

namespace metacomm {

LogDirectory GetLogDirectory(const std::string& output_directory);

// Whether the directory has a control.json of release 0.1.0 or 0.2.0, and not a user's file of that name.
bool HasControlFile(const std::string& output_directory);

// Returns commands with the effect of the control.json of release 0.1.0 or 0.2.0, if the directory has one.
// Their ids are 0. Throws kInvalidArgument if the file is malformed.
std::vector<SteeringCommand> ReadControlFile(const std::string& output_directory);

// Returns the committed state as the queued commands would change it. It reads no record of the log.
SteeringState ReadRequestedSteering(const std::string& output_directory);

// Returns the committed and the queued retries that `state`, which is that of the directory's log, lacks.
std::vector<RetryRequest> ListPendingRetries(const std::string& output_directory, const LogState& state);
// Returns the units whose outcomes those retries will discard.
RangeSet SelectPendingRetryUnits(const std::string& output_directory, const LogState& state);

}  // namespace metacomm
