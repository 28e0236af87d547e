#pragma once

#include "result_log/state/log_state.h"

namespace metacomm {

// Returns the units below `unit_count` of the round that contains the last of them.
RangeSet GetRoundUnits(const JobRecord& job, uint64_t unit_count);
// The saved units that a new context must reproduce: those of the ContextHistory or, if a retry has discarded
// them, others of the current revision that are not in doubt.
RangeSet SelectReferenceUnits(const LogState& state);

}  // namespace metacomm
