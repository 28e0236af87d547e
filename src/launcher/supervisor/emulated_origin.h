// `metacomm run` with emulated hosts. A fault may stop the host of the output directory, but not this
// command.
#pragma once

#include "launcher/supervisor/run.h"

namespace metacomm {

// Calls RunJob in a child on that emulated host, and repeats it when the host has returned, as a user would.
// The host returns at the latest when the job has ended elsewhere, or waits for its Python script.
int RunJobOnEmulatedOrigin(RunOptions options);

}  // namespace metacomm
