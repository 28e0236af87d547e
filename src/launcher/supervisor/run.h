// `metacomm run`: prepares an output directory, starts or rejoins its supervisor, and shows the job.
#pragma once

#include <functional>

#include "launcher/plan/launch_plan.h"
#include "status/job_status.h"

namespace metacomm {

struct RunOptions : LaunchRequest {
  Path job_directory;  // Optional: a job directory whose id, secret and credentials the run takes over.
  // Optional. Called with the output directory locked, before a launch but not before a reattachment.
  std::function<void(const Path& output_directory)> prepare;
  // Optional. Called before a run, so that a table's rows can be added to a job that is running.
  std::function<void(RunOptions& options)> join_live_run;
  // Optional. Returns `program` without the differences that a job on another host ignores.
  std::function<CommandLine(const Path& output_directory)> match_live_program;
  // Optional. Takes the place of RunPreflight.
  std::function<int(const RunOptions& options, Duration timeout)> run_preflight;
  std::string additional_lock_name;  // If set, it attaches to a running job beside another launcher.
  // Set if the command has added rows to a running job. Whether the log has them.
  std::function<bool()> has_appended_rows;
  // Optional. Called with the job's status several times a second, until it returns true and so interrupts
  // the job. Such a run has no standard input, and shows nothing.
  std::function<bool(const JobStatus& status)> should_stop;
  bool accepts_changes = false;  // A resume that differs continues as the next revision.
  bool recomputes = false;       // With accepts_changes: the outcomes of earlier revisions are discarded.
  bool adopts_run = false;       // --adopt.
  bool overrides_unit_timeout = false;  // config.settings has the value of --unit-timeout.
  bool is_quiet = false;                // No progress and no summary of a successful run.
  bool is_mpiexec = false;  // The ranks need not call the library, and the exit status is a rank's.
};

// Returns LaunchPlan::program_checksum.
uint64_t ComputeProgramChecksum(const CommandLine& program);

// Returns the exit status. Throws kInvalidArgument for invalid usage, before anything is started.
int RunJob(RunOptions options);

}  // namespace metacomm
