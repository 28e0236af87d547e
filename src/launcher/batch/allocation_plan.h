#pragma once

#include "launcher/config/config.h"

namespace metacomm {

// For the commands of a batch system, which wait while its controller is busy.
constexpr Duration kBatchCommandTimeout = 1min;

// The part of a site that one batch job runs.
struct AllocationShare {
  std::string job_name;  // Unique to the run and the share, since jobs are released by name.
  uint32_t node_count = 1;
  Rank first_rank = 0;
  uint32_t worker_count = 0;
  bool has_additional_workers = false;  // workers = "auto".
  std::string working_directory;        // Only a task reads it.
  METACOMM_FIELDS(job_name, node_count, first_rank, worker_count, has_additional_workers, working_directory)
};

// What an agent needs to keep the allocations of one share. The command of its ProcessRange is the srun, or
// the site's metacomm command for a pilot.
struct AllocationPlan {
  BatchConfig config;
  AllocationShare share;
  uint32_t cores_per_worker = 1;
  CommandLine rank_command;
  CommandLine release_command, query_command;  // See slurm_commands.h; empty for pilots.
  uint16_t pilot_port = 0;

  uint32_t GetWorkersPerNode() const {
    return (share.worker_count + share.node_count - 1) / share.node_count;
  }
  uint32_t GetCoresPerNode() const { return GetWorkersPerNode() * cores_per_worker; }
  METACOMM_FIELDS(config, share, cores_per_worker, rank_command, release_command, query_command, pilot_port)
};

}  // namespace metacomm
