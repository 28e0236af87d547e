// A NodeAgent as a daemon, which outlives the ssh connection or supervisor that started it. It listens on the
// Unix socket for its name in <directory>/run, which only its owner can reach.
#pragma once

#include "launcher/config/host.h"

namespace metacomm {

// Starts the daemon unless it is running, and copies between it and standard input and output until either
// side closes.
int RunAgentRelay(const Path& directory, const std::string& name);

// Returns when the daemon's processes have been stopped.
int RunAgentDaemon(const Path& directory, const std::string& name);

bool IsAgentRunning(const Path& directory, const std::string& name);

}  // namespace metacomm
