// A job's status as text for a terminal.
#pragma once

#include "status/job_status.h"

namespace metacomm {

// One line without a newline: saved count, rate, ETA and the state of each site.
std::string FormatProgress(const JobStatus& status);
// One line without a newline: the counts of an ensemble.
std::string FormatSummary(const JobStatus& status);
// Several lines, with a table of the sites.
std::string FormatStatusReport(const JobStatus& status);
// A table of the running units.
std::string FormatRunningUnits(const JobStatus& status);
// Whether the job would survive the loss of the master's host, in one line.
std::string FormatTakeover(const TakeoverStatus& takeover);

}  // namespace metacomm
