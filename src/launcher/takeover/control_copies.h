// Keeps control.json equal on the holders of a log (docs/internals/replication.md).
#pragma once

#include "launcher/config/host.h"

namespace metacomm {

// Returns 0 for a document that has had no edit.
uint64_t GetControlEditTime(const Json& control);

// Merges another holder's document into the control.json of `directory`.
void MergeControlFile(const Path& directory, const Json& received, bool is_from_master);

// Merges the control.json of `output_directory` into those of the replicas over ssh, for use while no agent
// runs in `output_directory`. Returns whether any replica has stored it.
bool SendControlToReplicas(const Path& output_directory);

// The receiving side, on a replica's host. Returns whether the run has a holder below `site_directory`.
bool MergeControlIntoHolders(const Path& site_directory, uint64_t run_id, const Json& received);

}  // namespace metacomm
