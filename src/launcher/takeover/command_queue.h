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

// Copies the queue of `output_directory` to the replicas, for use while no agent runs there: to those that
// run, over their ports, and otherwise over ssh. Returns whether any has stored it.
bool SendCommandsToReplicas(const Path& output_directory);

}  // namespace metacomm
