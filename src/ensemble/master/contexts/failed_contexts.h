// What follows from a context that has failed its check.
#pragma once

#include "result_log/replication/result_log.h"

namespace metacomm {

// The record's message, and what the user can do.
std::string DescribeRemedy(const ContextRecord& record);

// Lets the failed contexts agree whose difference is within `tolerance`.
void ApplyTolerance(ResultLog& log, double tolerance);
// Throws RunStopped if a failed context has results on which the user must decide.
void RefuseDisputedResults(const ContextHistory& history);
// The saved results of the other failed contexts.
RangeSet SelectRejectedResults(const ContextHistory& history);
// The contexts with results whose check was interrupted by the end of an earlier launch, and cannot be
// continued. Their files may have been restored since, or their environment is gone.
std::vector<ContextHistory::Context> ListInterruptedChecks(const LogState& state,
                                                           uint32_t master_environment_id);
// Whether a resume with this environment has failed its check.
bool HasFailedResume(const ContextHistory& history, uint32_t master_environment_id);
// Whether the site has had only failed contexts, and none of their results is left.
bool IsSiteRetried(const ContextHistory& history, const std::string& site_name);

}  // namespace metacomm
