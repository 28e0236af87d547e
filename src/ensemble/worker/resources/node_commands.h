// What a member finds in its node directory: host files, and the commands metacomm-rsh and srun, which are
// links to `metacomm`.
#pragma once

#include "ensemble/worker/resources/node_connection.h"

namespace metacomm {

// Writes the files for an attempt on `table.nodes`, of which this host is the first, and returns the
// variables that name them. `has_host_file` is whether the unit has declared its nodes. Throws.
Variables PrepareNodeDirectory(const std::string& directory, const std::string& metacomm_path,
                               const NodeTable& table, uint32_t core_count, bool has_host_file);

// Returns only if `arguments[0]` names neither command.
void RunIfNodeCommand(int argument_count, char** arguments);

}  // namespace metacomm
