// Carries a run's sites and stores from one launch to the next (docs/internals/store.md).
#pragma once

#include "launcher/config/host.h"
#include "wire/job_description.h"

namespace metacomm {

// Returns 0 if the file system does not keep it.
uint64_t ReadBirthTime(const Path& path);
// Whether `output_directory` is the very directory of the latest launch of `job`, and no copy or backup of
// it.
bool IsLaunchedDirectory(const Path& output_directory, const JobDescription& job);

// Adds to `job` the sites and stores that `later_job` or the directory's log has, with their indices. Only
// the names of such sites are valid afterwards.
void AddLaterSites(const JobDescription& later_job, JobDescription& job);
void AddLoggedSites(const Path& output_directory, JobDescription& job);
// Gives `job` a store of its own beside each foreign one, for the links that no gateway can make.
void AddOwnedTwins(JobDescription& job);

}  // namespace metacomm
