// The events for which `notify` runs (docs/status.md). No I/O.
#pragma once

#include "status/job_status.h"

namespace metacomm {

struct JobEvent {
  std::string event, message;
  double time = 0;
  std::string output_directory;
  std::optional<std::string> site;
  METACOMM_JSON_FIELDS(JobEvent, event, message, time, output_directory, site)
};

// Returns the events by which a running job's `status` differs from `notified`, and updates that.
std::vector<JobEvent> DetectEvents(const JobStatus& status, NotifiedConditions& notified);

// The event of a run that has ended by itself.
JobEvent DescribeEnd(const JobStatus& status);

}  // namespace metacomm
