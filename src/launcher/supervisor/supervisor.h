// The role behind `metacomm run`: it keeps an agent running on each host, and stops them when the job ends.
#pragma once

#include "launcher/agent/agent_daemon.h"
#include "launcher/plan/launch_plan.h"

namespace metacomm {

// Runs the launch plan of `output_directory`, and returns the exit status of the job. The output of the
// program goes to the directory's log files. In the directory of a replica it runs on a thread of the agent,
// which passes `agent_signals`. Otherwise that is null, and SIGINT interrupts the job, and SIGTERM stops this
// host.
int RunSupervisor(const Path& output_directory, AgentSignals* agent_signals);

// Whether some of the job goes on through a shutdown of the host of its output directory.
bool HasOtherHosts(const LaunchPlan& plan);

// Sends it SIGINT. Returns false if it is not running on this host, or does not handle signals yet.
bool InterruptSupervisor(const Path& output_directory);
// Returns the plan of a launch that still has a supervisor, or agents on this host.
std::optional<LaunchPlan> FindLivePlan(const Path& output_directory);

}  // namespace metacomm
