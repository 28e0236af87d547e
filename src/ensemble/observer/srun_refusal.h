// Slurm puts all tasks of a step on the nodes of SLURM_HOSTFILE, however many it is asked for.
#pragma once

#include <sys/types.h>

#include <optional>
#include <span>
#include <string>

namespace metacomm {

// Returns why srun must not get `arguments` in a member with `node_count` nodes, or nullopt.
std::optional<std::string> FindSrunRefusal(std::span<const std::string> arguments, size_t node_count);
// The same for a process that has just executed srun, with a host file of its worker.
std::optional<std::string> FindSrunRefusal(pid_t pid);

}  // namespace metacomm
