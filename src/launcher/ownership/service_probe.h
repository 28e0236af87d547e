// Asks the replicas, and the gateways of the master's site, which run they serve.
#pragma once

#include <functional>

#include "launcher/config/config.h"
#include "result_log/reader/stored_runs.h"
#include "wire/identity.h"
#include "wire/job_description.h"

namespace metacomm {

// A run of which a replica that serves none yet has a log.
struct ReplicaRun {
  StoredRun stored;
  bool awaits_origin = false;  // See kAwaitsOriginFile.
  std::string origin_directory;
  CommandLine master_command;  // Empty, like origin_directory, unless a master has sent it.
  METACOMM_FIELDS(stored, awaits_origin, origin_directory, master_command)
};

// `data_directory` is that of a replica.
std::vector<ReplicaRun> ListReplicaRuns(const std::string& data_directory, uint64_t job_id);

struct ServiceAnswer {
  ClientIdentity peer;
  std::vector<ReplicaRun> runs;  // Only from a replica that serves no run yet.
};

// Connects once to each, and returns the answers that arrive within a few seconds. `context` needs only the
// job, the secret and the host. If it has a run, the services that serve none take that one; otherwise
// nothing changes.
std::vector<ServiceAnswer> ProbeServices(const ProcessContext& context,
                                         const std::function<bool()>& is_abandoned = {});

// Whether as many replicas have answered as vote. Any others are spares.
bool HaveVotersAnswered(const std::vector<ServiceAnswer>& answers, const JobDescription& job);

}  // namespace metacomm
