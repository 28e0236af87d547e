// The daemon behind `metacomm run`: it keeps an agent running on each host, and stops them when the job ends.
#pragma once

#include "launcher/host.h"

namespace metacomm {

// Runs the launch plan of `output_directory`, and returns the exit status of the job. The output of the
// program goes to standard output and standard error. SIGINT and SIGTERM interrupt the job.
int RunSupervisor(const Path& output_directory);

}  // namespace metacomm
