// What a replica that was started by hand, and serves no run yet, tells a launcher.
#pragma once

#include "launcher/config/host.h"
#include "result_log/reader/stored_runs.h"

namespace metacomm {

struct ReplicaRun {
  StoredRun stored;
  std::string origin_directory;  // Empty if it is unknown.
  // A replica has taken over its master, and the run has not stopped with its origin up to date.
  bool has_outlived_origin = false;
  METACOMM_FIELDS(stored, origin_directory, has_outlived_origin)
};

// Lists the runs of the job `job_id` in the subdirectories of `replicas_directory`.
std::vector<ReplicaRun> ListReplicaRuns(const Path& replicas_directory, uint64_t job_id);

}  // namespace metacomm
