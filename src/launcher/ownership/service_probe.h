// Asks the processes that have fixed addresses which run they serve.
#pragma once

#include "result_log/reader/stored_runs.h"
#include "wire/identity.h"

namespace metacomm {

struct ServiceAnswer {
  ClientIdentity peer;
  std::vector<StoredRun> stored_runs;  // Only from a replica that serves no run yet.
};

// Connects once to each replica and each gateway of the master's site, and returns the answers that arrive
// within a few seconds. It changes nothing there. `context` needs only the job, the secret and the host.
std::vector<ServiceAnswer> ProbeServices(const ProcessContext& context);

}  // namespace metacomm
