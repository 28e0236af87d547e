#pragma once

#include "launcher/supervisor/run.h"

namespace metacomm {

// Watches an MPI program with a few workers at each site, and then compares one task's answers from a used
// and a fresh process. Each of the two runs takes at most `timeout`. Prints the [mpi_reissue] table that
// fits, or why none does. Returns 0 unless a run fails, or the configuration has a table and the program does
// not fit it.
int RunMpiPreflight(RunOptions options, Duration timeout);

}  // namespace metacomm
