// Whether a job's results are complete under its current revision and checks. Every command and reader that
// reports on that uses this predicate.
#pragma once

#include "result_log/state/log_state.h"

namespace metacomm {

struct Completeness {
  RangeSet missing_units;  // Without an outcome.
  RangeSet failed_units;
  RangeSet
      outdated_units;  // Saved by an earlier revision. A study has discarded those that a change concerns.
  RangeSet disputed_units;  // Saved by a context that has failed its check, or ended a round without it.
  uint64_t saved_count = 0;
  uint32_t revision = 1;
  // One sentence for each context that has failed, or whose results could not be confirmed.
  std::vector<std::string> context_warnings;

  // Whether each unit has a result that may be used, if perhaps of an earlier revision.
  bool HasAllResults() const {
    return missing_units.empty() && failed_units.empty() && disputed_units.empty();
  }
  // One sentence for each reservation about the saved results.
  std::vector<std::string> ListResultWarnings() const;
  // The same, and for the units without a result.
  std::vector<std::string> ListWarnings() const;
};

// A study's unit ids are not those that its users see.
bool IsStudyLog(const LogState& state);

// Assesses those of `units` that the job has, and has not withdrawn.
Completeness AssessCompleteness(const LogState& state, const RangeSet& units = {0, INT64_MAX});

}  // namespace metacomm
