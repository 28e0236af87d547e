// The command, environment and directories that an agent gives a process.
#pragma once

#include "launcher/agent/node_agent.h"

namespace metacomm {

// Returns an empty path for a role without data.
Path GetDataDirectory(const NodeAgentOptions& options, ProcessRole role, uint32_t index);

// Keeps the code of a rank, or of an allocation's ranks, as it was when the launch began.
void UsePinnedCode(const NodeAgentOptions& agent, ProcessRole role, SpawnOptions& options);

// `holder_slot` is null except for a master or replica.
SpawnOptions MakeSpawnOptions(const NodeAgentOptions& agent, const JobDescription& job,
                              const ProcessRange& range, const ProcessState& state,
                              const HolderSlot* holder_slot);

}  // namespace metacomm
