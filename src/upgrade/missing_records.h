// Derives what the logs of releases up to 0.3.0 have not recorded from their other records.
#pragma once

#include "result_log/state/log_state.h"

namespace metacomm::upgrade {

// Whether --recompute has begun the current revision, if the log has no record of that.
bool InferRecomputedRevision(const LogState& state);

// Those releases saved results before the job's result type was decided. If that type is still
// `undetermined_type_id`, returns the type id of the first saved result, which the caller must log.
std::optional<uint64_t> FindUnrecordedResultType(const LogState& state, const std::string& log_directory,
                                                 uint64_t undetermined_type_id);

}  // namespace metacomm::upgrade
