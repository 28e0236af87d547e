// What a master and a replica have in common as processes that hold a copy of the log.
#pragma once

#include "result_log/storage/log_store.h"

namespace metacomm {

// Connects the copy in context.data_directory to the memory of this process's agent. `default_index` applies
// to a process that has no agent, and so starts with a new token.
LogOptions MakeLogOptions(const ProcessContext& context, HolderIndex default_index);

// Throws kInvalidArgument unless `index` is that of a replica.
const SocketAddress& GetHolderAddress(const JobDescription& job, HolderIndex index);

}  // namespace metacomm
