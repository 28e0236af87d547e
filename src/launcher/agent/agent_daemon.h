// A NodeAgent as a daemon, which outlives the ssh connection or supervisor that started it. It listens on the
// Unix socket for its name in <directory>/run, which only its owner can reach.
#pragma once

#include <atomic>
#include <functional>

#include "launcher/config/host.h"

namespace metacomm {

struct AgentOptions {
  std::string name;
  Path directory;
  // If nonzero, `directory` must be the output directory of this run. Otherwise it is created if needed.
  uint64_t output_run_id = 0;
  // If set, the connector refuses a `directory` whose latest launch was on another host.
  std::string origin_host;
};

// Starts the daemon unless it is running, and copies between it and standard input and output until either
// side closes.
int RunAgentConnector(const AgentOptions& options);
// Reads a StartRequest from standard input, and starts the daemon with it unless that serves the launch
// already. It leaves the connection of the job's supervisor alone. Returns 0 or kLaunchEndedExitStatus.
int RunAgentStart(const AgentOptions& options);

// What an agent tells a supervisor that runs on one of its threads.
struct AgentSignals {
  std::atomic<int> interruption_count = 0;  // Of SIGINT. The supervisor resets it.
  std::atomic<bool> has_stopped = false;    // Its processes have exited, and its HolderState is final.
};
using SupervisorFunction = std::function<void(const Path& holder_directory, AgentSignals* signals)>;

// Returns when the daemon's processes have been stopped. Calls `run_supervisor` on a thread, for the
// directory of each replica that may take over the master.
int RunAgentDaemon(const AgentOptions& options, SupervisorFunction run_supervisor);

// Starts a supervisor as a daemon that is a child of this process. Its output goes to the job's log files.
pid_t StartSupervisor(const Path& output_directory);
// Whether the process is a supervisor, an agent or an allocation's release. Such a child outlives its parent.
bool IsDaemonProcess(pid_t pid);

// A supervisor or its agent has got SIGTERM, and stops only this host. The mark keeps a launcher that has got
// the same signal from cancelling the job. The next supervisor clears it.
void MarkHostShutdown(const Path& holder_directory);
bool IsHostShuttingDown(const Path& holder_directory);
void ClearHostShutdown(const Path& holder_directory);

bool IsAgentRunning(const Path& directory, const std::string& name);
// Sends SIGTERM to the agent if it runs on this host.
void TerminateAgent(const Path& directory, const std::string& name);

}  // namespace metacomm
