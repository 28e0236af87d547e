// Asks the other holders of a log whether they have discarded results that this one has
// (docs/internals/ownership.md).
#pragma once

#include "launcher/config/host.h"
#include "result_log/reader/log_location.h"

namespace metacomm {

// `holder_directory` is an output directory or that of a replica. It changes nothing on any holder.
CopyConfirmation ConfirmCopy(const Path& holder_directory);

}  // namespace metacomm
