// The messages about a request that a batch system has not granted.
#pragma once

#include "status/job_status.h"

namespace metacomm {

std::string DescribePendingAllocation(const std::string& site_name, const QueueReason& reason);
// Adds `reasons`, by site, to the sites, the warnings and the cause of a stall.
void AddPendingReasons(const std::map<std::string, QueueReason>& reasons, JobStatus& status);

}  // namespace metacomm
