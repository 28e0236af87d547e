// The signals of a batch system: SIGTERM, which drains a worker, and the warnings SIGUSR1 and SIGUSR2.
#pragma once

#include <cstdint>

namespace metacomm {

// Returns a descriptor that becomes readable at SIGTERM, or -1 if the program handles that signal itself.
int InstallDrainHandler();

// Keeps the worker alive through a warning, unless the program handles that signal itself.
void InstallWarningHandlers();
// How many of the three signals have arrived.
uint32_t GetWarningCount();

bool WasTerminated();
// Whether SIGTERM has come from another process than this worker's agent. A batch system sends it to the
// worker's descendants too, so the running unit may have been cut short.
bool WasTerminatedFromOutside();

}  // namespace metacomm
