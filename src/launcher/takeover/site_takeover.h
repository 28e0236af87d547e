// `metacomm takeover`: moves the master to the site that only follows (docs/site-outages.md).
#pragma once

#include "launcher/config/host.h"

namespace metacomm {

// Returns what the holder in `holder_directory` would continue from, for the user to confirm. Throws
// kInvalidArgument unless its agent runs at a following site, and has heard no master for the holder timeout.
std::string DescribeSiteTakeover(const Path& holder_directory);

// Returns once that holder's master has committed. Throws kSystem if none does.
void TakeOverSite(const Path& holder_directory);

}  // namespace metacomm
