// The one question that a command asks a replica's host over ssh, while no agent of its own can.
#pragma once

#include "launcher/config/config.h"
#include "launcher/config/job_files.h"
#include "result_log/reader/stored_runs.h"
#include "result_log/state/steering.h"

namespace metacomm {

// Fields that are empty or 0 ask nothing.
struct HolderQuery {
  // Asks for the live run with this origin or, with `includes_ended_runs`, for the latest one.
  std::string output_directory;
  bool includes_ended_runs = false;
  uint64_t job_id = 0;  // Asks for the runs of this job.
  uint64_t run_id = 0;  // The holders of this run are to queue `commands`.
  std::vector<SteeringCommand> commands;
  METACOMM_FIELDS(output_directory, includes_ended_runs, job_id, run_id, commands)
};

struct HolderAnswer {
  JobFiles job_files;  // With `run`, for output_directory. Empty if there is none.
  RunIdentity run;
  std::vector<StoredRun> stored_runs;
  bool has_queued_commands = false;
  METACOMM_FIELDS(job_files, run, stored_runs, has_queued_commands)

  std::string error;  // Why the host has not answered.
};

HolderAnswer QueryHolderHost(const SiteConfig& site, const std::string& host, const HolderQuery& query);

// The other end: reads the query from standard input, and writes the answer to standard output.
void AnswerHolderQuery(const Path& site_directory);

}  // namespace metacomm
