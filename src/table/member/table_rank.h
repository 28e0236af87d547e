#pragma once

#include "table/input/table_job.h"
#include "table/member/checkpoint_options.h"

namespace metacomm {

// Returns the command-line argument of the ranks of `job`, in hexadecimal. It has the output declarations,
// because a worker needs its result type before it connects, and a checksum of the whole job, so that only
// the same table run reattaches to a running job.
std::string FormatTableRankArgument(const TableJob& job, const CheckpointOptions& checkpoint);

// Runs this process as the master or a worker of a table run. The master reads the job that InstallTableJob
// stored, and returns the exit status. A worker gets the job from the master, and exits the process.
int RunTableRank(std::string_view rank_argument);

}  // namespace metacomm
