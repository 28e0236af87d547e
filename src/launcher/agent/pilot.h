// The process that a batch job's script starts on its first node, and that one on the job's other nodes.
#pragma once

#include <cstdint>
#include <string>

namespace metacomm {

struct PilotOptions {
  std::string ticket_path;
  uint64_t agent_id = 0, request_id = 0;  // As in its job's name. The ticket may be a later agent's.
  std::string task;                       // A serialized PilotTask in hexadecimal; empty on the first node.
};

// Returns the exit status, which is 0 also if the agent has no use for this job.
int RunPilot(const PilotOptions& options);

}  // namespace metacomm
