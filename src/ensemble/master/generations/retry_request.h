// The requests of `metacomm retry`, which wait in control.json until a master applies them.
#pragma once

#include "result_log/state/log_state.h"
#include "status/json_fields.h"

namespace metacomm {

struct RetryRequest {
  uint64_t id = 0;  // Unique and nonzero. The log has the ids of the applied requests.
  // It selects the units that meet both conditions or, with neither, the failed units.
  std::optional<std::map<uint64_t, uint64_t>> unit_ranges;
  std::optional<uint32_t> revision;
  bool may_discard_rounds = false;
  std::map<SiteIndex, uint64_t> site_counts;  // Of the results that it would have discarded when it was made.
  METACOMM_JSON_FIELDS(RetryRequest, id, unit_ranges, revision, may_discard_rounds, site_counts)
};

struct RetryPlan {
  GenerationRecord generation;
  RangeSet skipped_units;  // Selected, but later rounds depend on them and may not be discarded.
};

// Returns those of `requests` that no record of `generations` has applied.
std::vector<RetryRequest> SelectPendingRetries(std::vector<RetryRequest> requests,
                                               const GenerationHistory& generations);

// `state` must have a job.
RetryPlan PlanRetry(const LogState& state, const RetryRequest& request);

// Returns how many saved results among `units` each site has computed, or nothing if the log is unreadable.
// It reads those results or the others, whichever are fewer, which takes too long for a master.
std::map<SiteIndex, uint64_t> CountSiteResults(const std::string& output_directory, const RangeSet& units);

// Returns the record that discards `units` and all units that may have been added in response to them.
GenerationRecord PlanDiscard(const LogState& state, RangeSet units);

}  // namespace metacomm
