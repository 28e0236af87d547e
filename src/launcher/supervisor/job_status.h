// The status of a job, during or after a run (docs/running.md).
#pragma once

#include "launcher/config/host.h"

namespace metacomm {

// Returns the document that `metacomm status --json` prints. Every documented key is present, except
// "processes" and "agents" unless `includes_processes`. Throws kInvalidArgument if `output_directory` is not
// the output directory of a job.
Json GetJobStatus(const Path& output_directory, bool includes_processes = true);

// These take the result of GetJobStatus.
// One line without a newline: saved count, rate, ETA and the state of each site.
std::string FormatProgress(const Json& status);
// One line without a newline: the counts of an ensemble.
std::string FormatSummary(const Json& status);
// Several lines, with a table of the sites.
std::string FormatStatusReport(const Json& status);

}  // namespace metacomm
