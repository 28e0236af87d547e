// The runs whose logs a replica's host has, from which `--adopt` chooses.
#pragma once

#include <vector>

#include "wire/run_identity.h"

namespace metacomm {

struct StoredRun {
  RunIdentity run;
  uint64_t epoch = 0;  // Of its last master, and so about the Unix time of that start in milliseconds.
  METACOMM_FIELDS(run, epoch)
};

// Lists the runs of the job `job_id` in the subdirectories of `replicas_directory`.
std::vector<StoredRun> ListStoredRuns(const std::string& replicas_directory, uint64_t job_id);

}  // namespace metacomm
