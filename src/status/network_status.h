#pragma once

#include "launcher/config/host.h"
#include "wire/job_description.h"

namespace metacomm {

// Adds "master_site" and "links" to a result of GetJobStatus, and "abi" to its sites. Each configured link
// has "sites" (two names), "state" (up, detoured, down or unknown) and "round_trip_seconds" (or null). Once
// the job has ended, each site's state is "stopped", and it has no workers.
void AddNetworkStatus(const JobDescription& job, Json& status);

// GetJobStatus without processes, then AddNetworkStatus.
Json GetNetworkStatus(const Path& output_directory);

}  // namespace metacomm
