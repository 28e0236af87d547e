#include "upgrade/stored_hosts.h"

namespace metacomm::upgrade {
namespace {

using HostList = std::vector<std::string>;

std::string GetHostOfAddress(const SocketAddress& address, const std::string& site_address,
                             const HostList& configured_hosts, size_t index) {
  return address.host == site_address && index < configured_hosts.size() ? configured_hosts[index]
                                                                         : address.host;
}

}  // namespace

HostList ListReplicaHosts(const JobDescription& stored, const HostList& configured_hosts) {
  HostList hosts = stored.replica_hosts;
  for (size_t index = hosts.size(); index < stored.replicas.size(); ++index) {
    hosts.push_back(GetHostOfAddress(stored.replicas[index], stored.sites[stored.origin_site].address,
                                     configured_hosts, index));
  }
  return hosts;
}

HostList ListGatewayHosts(const SiteDescription& stored, const HostList& configured_hosts) {
  HostList hosts = stored.gateway_hosts;
  for (size_t index = hosts.size(); index < stored.gateways.size(); ++index) {
    hosts.push_back(
        GetHostOfAddress(stored.gateways[index].site_address, stored.address, configured_hosts, index));
  }
  return hosts;
}

}  // namespace metacomm::upgrade
