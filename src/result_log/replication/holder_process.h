// What a master and a replica have in common as processes that hold a copy of the log.
#pragma once

#include "result_log/storage/log_store.h"

namespace metacomm {

// Connects the copy in context.data_directory to the memory of this process's agent. `default_index` applies
// to a process that has no agent, and so starts with a new token.
LogOptions MakeLogOptions(const ProcessContext& context, HolderIndex default_index);

// Leads the log in options.directory, after its master has exited, until `end` is committed; see
// ResultLog::CommitEnd. Blocks, and returns early once `is_abandoned` returns true.
void CommitRunEnd(const ProcessContext& context, LogOptions options, const RunEnd& end, bool awaits_origin,
                  const std::function<bool()>& is_abandoned);

}  // namespace metacomm
