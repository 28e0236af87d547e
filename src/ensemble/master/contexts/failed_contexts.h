// What follows from a context that has failed its check.
#pragma once

#include "result_log/replication/result_log.h"

namespace metacomm {

// The record's message, and what the user can do.
std::string DescribeRemedy(const ContextHistory::Context& context, bool is_study);

// Lets the failed and the unchecked contexts agree whose difference is within `tolerance`.
void ApplyTolerance(ResultLog& log, double tolerance);
// Throws RunStopped if a failed context has results. The user must decide on them.
void RefuseDisputedResults(const ContextHistory& history, bool is_study = false);
// Likewise for the results that the job's last round has left unchecked. A resume checks them again.
void RefuseUncheckedResults(const ContextHistory& history);
// The saved results of the failed contexts that followed the reference.
RangeSet SelectResultsOfFailedResumes(const ContextHistory& history);
// Makes the results stale that earlier launches held after a change of files or a failure, since the user may
// have corrected the context. `launch_generation` is the first one of this launch.
void InvalidateHeldResults(ResultLog& log, uint64_t launch_generation);
// Lets the contexts fail that have saved results during a check which cannot be continued, because its files
// may have been restored or its environment is gone. Release 0.3.0 has not held such results.
void DisputeInterruptedChecks(ResultLog& log, uint32_t master_environment_id);
// Whether a resume with this environment has failed its check.
bool HasFailedResume(const ContextHistory& history, uint32_t master_environment_id);
// Whether the site has had only failed contexts, and none of their results is left.
bool IsSiteRetried(const ContextHistory& history, const std::string& site_name);

}  // namespace metacomm
