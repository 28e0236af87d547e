// Sites, gateways and replicas keep the indices of their first launch, by name, however the configuration
// changes: results name a site by its index, and a host keeps its data under that of its process.
#pragma once

#include "launcher/config/config.h"
#include "launcher/config/host.h"

namespace metacomm {

// Gives `config` the job id of `stored`, and each site and host the index that it has there. The index of a
// removed site stays as a retired site, and that of a removed replica host goes to a new host or stays
// unused.
void KeepStoredIndices(const JobDescription& stored, Config& config);

// Returns the configuration of a job directory, with the indices and replicas of its description.
Config LoadStoredConfig(const Path& job_directory);

}  // namespace metacomm
