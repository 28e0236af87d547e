// Ends the descendants of a process, whichever process group or session they have moved to.
#pragma once

namespace metacomm {

// Makes this process the parent of its orphaned descendants.
void AdoptOrphans();
// Kills and reaps the children of this process, and with AdoptOrphans all its descendants.
void KillChildren();

}  // namespace metacomm
