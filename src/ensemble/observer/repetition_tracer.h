// Gives a process that is no worker the AppendRedirection of a worker, so that it can repeat saved units.
#pragma once

#include "ensemble/observer/file_rules.h"

namespace metacomm {

// Traces the calling process, which has one thread, and its descendants until they have all ended. The
// arguments are those of HostFiles and FileRules. Does nothing where a process cannot be traced.
void StartRepetitionTracer(const std::string& table_directory, uint64_t run_id,
                           const RuleDirectories& directories);

}  // namespace metacomm
