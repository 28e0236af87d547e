// What is true of a job now, given what its master and supervisor last wrote. No I/O.
#pragma once

#include "status/job_status.h"
#include "wire/job_description.h"

namespace metacomm {

// A master rewrites its status several times a second. After this silence it counts as stopped or dead.
constexpr double kMasterSilenceSeconds = 10;

// `status` is master_status.json, or the defaults. `is_supervised` says whether the supervisor of `run`
// lives. The result has every site and link of `job`, and no processes.
JobStatus DeriveJobStatus(const JobDescription& job, JobStatus status, const RunStatus& run,
                          bool is_supervised, double unix_time);

// Returns a count for each site index below `site_count`.
std::vector<uint64_t> ListSiteSavedCounts(const std::map<SiteIndex, uint64_t>& counts, size_t site_count);
// Divides status.saved_count among its sites in proportion to `counts`, so exactly by them if they add up to
// it. They may include results that are not yet durable.
void ApportionSavedCount(const std::vector<uint64_t>& counts, JobStatus& status);

// Sets disk_warning, unless the master has, if the log's file system has too little space for the rest of the
// run.
void CheckDiskSpace(uint64_t available_size, uint64_t capacity, JobStatus& status);

// After a run, `status --json` keeps each site's last state and worker count. Displays show it as stopped.
JobStatus MarkSitesStoppedIfEnded(JobStatus status);

}  // namespace metacomm
