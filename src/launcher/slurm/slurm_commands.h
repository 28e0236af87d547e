// The command lines of Slurm, and its environment variables.
#pragma once

#include "launcher/config/config.h"

namespace metacomm {

// The part of a site that one Slurm job runs.
struct AllocationShare {
  std::string job_name;  // Unique to the run and the share, since jobs are released by name.
  uint32_t node_count = 1;
  Rank first_rank = 0;
  uint32_t worker_count = 0;
};

std::string MakeJobName(const SiteConfig& site, uint64_t run_id, Rank first_rank);

// Releases earlier jobs of `share`, then becomes the srun that requests one and runs `rank_command` there.
CommandLine MakeAllocationCommand(const SiteConfig& site, const AllocationShare& share,
                                  const CommandLine& rank_command);
// Releases the running and pending jobs of `share`.
CommandLine MakeReleaseCommand(const SiteConfig& site, const AllocationShare& share);
// Returns the `rank_command` of a result of MakeAllocationCommand.
CommandLine GetAllocationRankCommand(const CommandLine& allocation_command);
// Restores `rank_command` from the arguments that a task receives.
CommandLine UnescapeRankCommand(CommandLine command);

// If this process is in a job step, removes the variables that describe the step and its nodes. An MPI
// library would take them to mean that srun started the model, or that mpirun may use the whole allocation.
void RemoveJobStepVariables();

}  // namespace metacomm
