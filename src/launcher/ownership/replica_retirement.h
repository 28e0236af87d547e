#pragma once

#include "launcher/takeover/holder_query.h"

namespace metacomm {

// Marks the stored job's replicas on the hosts where `config` has none, so that no reader there takes their
// logs for the current one. Call it after ContinueJob. It skips a host that does not answer.
void RetireDroppedReplicas(const Path& output_directory, const Config& config);

}  // namespace metacomm
