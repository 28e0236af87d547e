// Puts steering commands into the queues of the log's holders (docs/internals/replication.md).
#pragma once

#include "launcher/config/host.h"
#include "result_log/state/steering.h"

namespace metacomm {

// Adds `command` durably to the queue in a holder's directory, after the commands of a released control.json.
// Returns its id, which is also that of a retry that has none.
uint64_t QueueCommand(const Path& holder_directory, SteeringCommand command);

// Queues the retries of the released control.json in a replica's directory, and removes the file. Its other
// settings may be outdated.
void ImportReplicaControlFile(const Path& holder_directory);

// A cancellation applies only to the launch in which it was requested.
void RemoveCancellations(const Path& holder_directory);

// The body of a kCommands frame, which a kCommandsStored frame answers with the result of
// ApplyCommandTransfer.
struct CommandTransfer {
  std::vector<SteeringCommand> commands;
  uint64_t awaited_id = 0;
  bool is_withdrawal = false;  // The awaited command is to be removed from the queue.
  METACOMM_FIELDS(commands, awaited_id, is_withdrawal)
};

// Changes the queue of a holder, and returns whether the awaited command is committed.
bool ApplyCommandTransfer(const Path& holder_directory, const CommandTransfer& transfer);

// Returns the queue of `output_directory`, without the commands that concern only a launch there.
std::vector<SteeringCommand> ListReplicaCommands(const Path& output_directory);

// Copies those to the replicas of a stopped job over ssh. Returns whether any has stored them.
bool SendCommandsOverSsh(const Path& output_directory);
// Tells them that the job is cancelled, so that a removal of `output_directory` does not count as its loss.
void ReleaseRunOverSsh(const Path& output_directory);

}  // namespace metacomm
