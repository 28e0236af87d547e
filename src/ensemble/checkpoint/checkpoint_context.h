// Which attempts may continue each other's checkpoints. A cluster may give each Slurm allocation variables of
// its own, so the environment that the allocations were requested with stands for theirs.
#pragma once

#include "base/text.h"

namespace metacomm {

// The context ids of srun's environment, and of the task that it has started on this node.
constexpr const char* kSubmitContextVariable = "METACOMM_SUBMIT_CONTEXT";
constexpr const char* kTaskContextVariable = "METACOMM_TASK_CONTEXT";

// Returns `context_id`, the worker's own, if it has no such task, or a wrapper has changed that task's
// variables.
inline uint32_t GetCheckpointContextId(uint32_t context_id) {
  if (ParseNumber<uint32_t>(GetEnvironmentVariable(kTaskContextVariable)) != context_id) return context_id;
  return ParseNumber<uint32_t>(GetEnvironmentVariable(kSubmitContextVariable)).value_or(context_id);
}

}  // namespace metacomm
