// Ends the descendants of a process, whichever process group or session they have moved to.
#pragma once

#include <sys/types.h>

#include <vector>

namespace metacomm {

// Makes this process the parent of its orphaned descendants.
void AdoptOrphans();
// Returns the children of the main thread, which include the adopted ones; none if the kernel does not list
// them.
std::vector<pid_t> ListChildren();
// The name of the process that removes a table worker's scratch files once that worker has exited.
inline constexpr char kReaperName[] = "metacomm-reaper";
// Waits for the children with that name, for at most 5 s.
void WaitForReapers();
// Kills and reaps the children of this process, and with AdoptOrphans all its descendants, except for
// those for which `is_spared` is true, and theirs.
void KillChildren(bool (*is_spared)(pid_t) = nullptr);

}  // namespace metacomm
