// Applies a fault schedule to a running job.
#pragma once

#include "launcher/faults/fault_schedule.h"

namespace metacomm {

// Returns after the last fault has been applied and undone, or on SIGTERM, SIGINT or SIGHUP, in which case
// it first undoes the faults that have a duration and resumes what it paused. Prints each event, and appends
// it to DIR/testbed/events.jsonl. Signals only processes of this job on this host.
void RunFaultSchedule(const FaultSchedule& schedule, const std::string& output_directory);

}  // namespace metacomm
