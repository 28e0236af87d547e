// Slurm's reasons for a pending job, as squeue(1) lists them under JOB REASON CODES.
#pragma once

#include "status/job_status.h"

namespace metacomm {

// Whether waiting does not help: the request, the account or the partition must be changed.
bool IsBlockingReason(const std::string& reason);
std::string DescribePendingAllocation(const std::string& site_name, const std::string& reason);
// Adds `reasons`, by site, to the sites, the warnings and the cause of a stall.
void AddPendingReasons(const std::map<std::string, std::string>& reasons, JobStatus& status);

}  // namespace metacomm
