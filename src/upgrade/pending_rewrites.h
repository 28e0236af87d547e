// Release 0.4.0 saved a unit while a second execution was rewriting its files, and logged that until it
// ended.
#pragma once

#include "result_log/state/log_state.h"

namespace metacomm::upgrade {

// Returns the retry that replaces the results of such units, if the log has any.
std::optional<RetryRequest> MakeRewriteRetry(const LogState& state);

}  // namespace metacomm::upgrade
