// Before release 0.4.0, job.json had the addresses of gateways and replicas, but not their hosts. The first
// resume stores the hosts.
#pragma once

#include "wire/job_description.h"

namespace metacomm::upgrade {

// These return one host per index of `stored`. Where it has only an address, that is the host, unless it is
// the site's `address` setting: then the host is that of `configured_hosts` at the same index.
std::vector<std::string> ListReplicaHosts(const JobDescription& stored,
                                          const std::vector<std::string>& configured_hosts);
std::vector<std::string> ListGatewayHosts(const SiteDescription& stored,
                                          const std::vector<std::string>& configured_hosts);

}  // namespace metacomm::upgrade
