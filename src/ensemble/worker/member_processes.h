#pragma once

namespace metacomm {

// Kills the descendants of this worker, apart from metacomm's own, and waits up to 3 s until they are gone.
// The reaper would do that only after the worker's exit.
void KillMemberProcesses();

}  // namespace metacomm
