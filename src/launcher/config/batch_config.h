// The table of a site's batch system (docs/batch-systems.md).
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/serialization.h"

namespace metacomm {

enum class BatchSystemKind : uint8_t { kSlurm, kPbs, kGridEngine, kHtCondor, kLsf, kEmulated };

// The value of `launcher`, and the name of the site's table.
const char* GetBatchTableName(BatchSystemKind system);
// For messages.
const char* GetBatchSystemName(BatchSystemKind system);
// Whether its allocations are pilot jobs, and not children of the agent as srun is.
inline bool UsesPilotJobs(BatchSystemKind system) {
  return system != BatchSystemKind::kSlurm && system != BatchSystemKind::kEmulated;
}

struct BatchConfig {
  BatchSystemKind system = BatchSystemKind::kSlurm;
  std::string submit_host;  // Reached with ssh; empty for the host of `metacomm run`.
  uint32_t node_count = 1;
  uint32_t nodes_per_allocation = UINT32_MAX;
  std::vector<std::string> options;  // Arguments of the submit command, or HTCondor's submit commands.
  Duration idle_timeout = 2min;
  std::optional<Duration> time_limit;
  // The most that a request asks of each node. 0 is no bound for the memory.
  uint64_t memory_size = 0;
  uint32_t gpu_count = 0;
  bool is_torque = false;
  // Names that the administrator of a Grid Engine has chosen.
  std::string parallel_environment = "smp", memory_resource = "mem_free", gpu_resource = "gpu";
  // Without one, HTCondor copies metacomm and `transferred_files` to each node.
  bool has_shared_file_system = true;
  std::vector<std::string> transferred_files;
  METACOMM_FIELDS(system, submit_host, node_count, nodes_per_allocation, options, idle_timeout, time_limit,
                  memory_size, gpu_count, is_torque, parallel_environment, memory_resource, gpu_resource,
                  has_shared_file_system, transferred_files)
};

}  // namespace metacomm
