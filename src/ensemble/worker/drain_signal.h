// SIGTERM, which drains a worker.
#pragma once

namespace metacomm {

// Returns a descriptor that becomes readable at SIGTERM, or -1 if the program handles that signal itself.
int InstallDrainHandler();

// Whether SIGTERM has come from another process than this worker's agent. A batch system sends it to the
// worker's descendants too, so the running unit may have been cut short.
bool WasTerminatedFromOutside();

}  // namespace metacomm
