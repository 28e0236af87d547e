// A NodeAgent as a daemon, which outlives the ssh connection or supervisor that started it. It listens on the
// Unix socket for its name in <directory>/run, which only its owner can reach.
#pragma once

#include "launcher/config/host.h"

namespace metacomm {

struct AgentOptions {
  std::string name;
  Path directory;
  // If nonzero, `directory` must be the output directory of this run. Otherwise it is created if needed.
  uint64_t output_run_id = 0;
};

// Starts the daemon unless it is running, and copies between it and standard input and output until either
// side closes.
int RunAgentRelay(const AgentOptions& options);

// Returns when the daemon's processes have been stopped.
int RunAgentDaemon(const AgentOptions& options);

// Starts a supervisor as a daemon that is a child of this process. Its output goes to the job's log files.
pid_t StartSupervisor(const Path& output_directory);
// Such a child outlives its parent, to record the outcome.
bool IsSupervisorProcess(pid_t pid);

bool IsAgentRunning(const Path& directory, const std::string& name);

}  // namespace metacomm
