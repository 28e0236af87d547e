#pragma once

#include <string>

namespace metacomm {

// Makes sure that a reader does not take an outdated copy of the log, in a holder's directory, for the
// current one. Waits a few seconds for a copy that is behind a serving master, and then throws kSystem.
// Prints a warning if nothing shows whether the job has gone on elsewhere, since the copy may be the only one
// left.
void CheckCopyIsCurrent(const std::string& holder_directory);

}  // namespace metacomm
