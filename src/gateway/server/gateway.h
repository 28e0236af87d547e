#pragma once

#include "wire/job_description.h"

namespace metacomm {

// Runs the gateway process until SIGTERM, SIGINT or SIGHUP, and returns its exit status. Call it before any
// other thread has started.
int RunGateway(const ProcessContext& context);

}  // namespace metacomm
