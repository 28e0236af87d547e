// The requests of `metacomm retry`, which are pending in the log until a master applies them.
#pragma once

#include "result_log/state/log_state.h"

namespace metacomm {

struct RetryPlan {
  GenerationRecord generation;
  RangeSet skipped_units;  // Selected, but later rounds depend on them and may not be discarded.
};

// `state` must have a job.
RetryPlan PlanRetry(const LogState& state, const RetryRequest& request);

// Returns how many saved results among `units` each site has computed, or nothing if the log is unreadable.
// It reads those results or the others, whichever are fewer, which takes too long for a master.
std::map<SiteIndex, uint64_t> CountSiteResults(const std::string& output_directory, const RangeSet& units);

// Returns the record that discards `units` and all units that may have been added in response to them.
GenerationRecord PlanDiscard(const LogState& state, RangeSet units);

}  // namespace metacomm
