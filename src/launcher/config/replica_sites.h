// The keys replica_sites and site_takeover_timeout (docs/site-outages.md).
#pragma once

#include "launcher/config/config.h"
#include "launcher/config/config_table.h"

namespace metacomm {

// Sets config.settings.remote_replicas, without addresses. The sites have their gateways' hosts and links.
void ParseReplicaSites(const ConfigTable& root, Config& config);
// Gives each of them the holder index that its host has in `stored`, and the others unused ones.
void KeepRemoteReplicaIndices(const JobDescription& stored, Config& config);
// Returns the hosts of the replicas at `site`, which is not the origin's.
std::vector<std::string> ListRemoteReplicaHosts(const Config& config, const SiteConfig& site);

}  // namespace metacomm
