#include "launcher/config/job_directory.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "gateway/link/credentials.h"
#include "launcher/config/replica_sites.h"
#include "launcher/config/store_locations.h"
#include "store/store_location.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr const char* kLoopbackAddress = "127.0.0.1";

// The address of a gateway or replica, whose host is hosts[index] unless the site is local.
SocketAddress AssignAddress(const SiteConfig& site, const std::vector<std::string>& hosts, uint32_t index,
                            uint16_t port_offset, PortReservation& reservation) {
  const bool is_unused = !hosts.empty() && hosts[index].empty();
  // A replica on another host cannot listen on the address of a head node.
  const bool has_address = !is_unused && !site.address.empty() &&
                           (hosts.empty() || site.address.starts_with("127.") ||
                            std::ranges::count(site.gateway_hosts, hosts[index]) != 0);
  const std::string host = has_address ? site.address : hosts.empty() ? kLoopbackAddress : hosts[index];
  if (site.first_port == 0 && port_offset == kReplicaPortOffset && !hosts.empty())
    return {host, reservation.ReserveFreePortPair(kTakeoverPortOffset - kReplicaPortOffset)};
  if (site.first_port == 0) return {host, reservation.ReserveFreePort()};
  return {host, static_cast<uint16_t>(site.first_port + port_offset + index)};
}

SiteDescription DescribeSite(const SiteConfig& site, Rank first_rank, PortReservation& reservation) {
  SiteDescription description{site.name,      first_rank, site.worker_count,
                              site.transport, site.abi,   site.address};
  description.cores_per_worker = site.cores_per_worker;
  description.store_directory = site.store_directory;
  description.store_size = site.store_size;
  description.unobserved = site.unobserved;
  description.program_word_count = site.program.size();
  description.starts_at_launch = site.launcher == LauncherKind::kSsh;
  description.spare_gateway_count = site.spare_gateway_hosts.size();
  std::vector<std::string> hosts = site.gateway_hosts;
  hosts.insert(hosts.end(), site.spare_gateway_hosts.begin(), site.spare_gateway_hosts.end());
  for (uint32_t index = 0; index < site.gateway_count + description.spare_gateway_count; ++index) {
    GatewayDescription gateway{AssignAddress(site, hosts, index, kSitePortOffset, reservation),
                               AssignAddress(site, hosts, index, kLinkPortOffset, reservation)};
    if (!site.link_listen_address.empty()) gateway.link_address.host = site.link_listen_address;
    description.gateways.push_back(gateway);
  }
  description.gateway_hosts = hosts;
  return description;
}

// Without a manual site, concurrent runs may share a job directory, and only the first gets its ports.
void KeepGatewayPorts(const Config& config, const SiteDescription& given_site, PortReservation& reservation,
                      SiteDescription& site) {
  const bool has_manual_site =
      std::ranges::count(config.sites, LauncherKind::kManual, &SiteConfig::launcher) != 0;
  for (size_t index = 0; index < std::min(site.gateways.size(), given_site.gateways.size()); ++index) {
    for (const auto address : {&GatewayDescription::site_address, &GatewayDescription::link_address}) {
      const uint16_t port = (given_site.gateways[index].*address).port;
      if (reservation.TryReservePort(port) || has_manual_site) (site.gateways[index].*address).port = port;
    }
  }
}

void DescribeLink(const Config& config, const LinkConfig& link, PortReservation& reservation,
                  PreparedJob& prepared) {
  const SiteConfig& site = config.sites[link.listening_site];
  LinkDescription description{link.dialing_site, link.listening_site};
  const std::vector<GatewayDescription>& gateways = prepared.job.sites[link.listening_site].gateways;
  for (size_t index = 0; index < gateways.size(); ++index) {
    const GatewayDescription& gateway = gateways[index];
    description.dial_addresses.push_back(
        {index < site.public_addresses.size() ? site.public_addresses[index] : gateway.site_address.host,
         gateway.link_address.port});
  }
  if (link.emulation) {
    EmulatedLink emulated{config.sites[link.dialing_site].name, site.name, *link.emulation};
    for (SocketAddress& address : description.dial_addresses) {
      emulated.routes.push_back({{kLoopbackAddress, reservation.ReserveFreePort()}, address});
      address = emulated.routes.back().listen_address;
    }
    prepared.emulated_links.push_back(std::move(emulated));
  }
  prepared.job.links.push_back(std::move(description));
}

}  // namespace

void DescribeNewSites(const Config& config, PortReservation& reservation, PreparedJob& prepared,
                      std::span<const SiteDescription> given_sites) {
  JobDescription& job = prepared.job;
  job.sites.resize(config.sites.size());
  std::map<SiteIndex, SiteIndex> new_indices;  // By position.
  for (size_t index = 0; index < config.sites.size(); ++index) {
    const SiteConfig& site = config.sites[index];
    job.sites[index].name = site.name;
    if (site.is_retired) job.sites[index].cores_per_worker = site.cores_per_worker;
    if (job.sites[index].IsRetired() && !site.is_retired) new_indices[site.position] = index;
  }
  for (const auto& [position, index] : new_indices) {
    const SiteConfig& site = config.sites[index];
    const std::vector<StoreLocation> earlier_stores = job.stores;
    job.sites[index] = DescribeSite(site, job.GetWorldSize(), reservation);
    const auto given_site = std::ranges::find(given_sites, site.name, &SiteDescription::name);
    if (site.first_port == 0 && given_site != given_sites.end())
      KeepGatewayPorts(config, *given_site, reservation, job.sites[index]);
    MergeStoreLocations(job.stores = DescribeSiteStores(site, job, index), earlier_stores);
  }
  for (const LinkConfig& link : config.links) {
    if (new_indices.contains(config.sites[link.dialing_site].position) ||
        new_indices.contains(config.sites[link.listening_site].position))
      DescribeLink(config, link, reservation, prepared);
  }
}

PreparedJob DescribeJob(const Config& config, uint64_t job_id, PortReservation& reservation,
                        std::span<const SiteDescription> given_sites) {
  PreparedJob prepared{.job = config.settings};
  JobDescription& job = prepared.job;
  job.job_id = job_id;
  job.master_site = job.origin_site = config.master_site;
  job.metacomm_path = config.sites[config.master_site].metacomm_path;
  job.replica_hosts = config.replica_hosts;
  job.origin_host = GetHostName();
  job.master_host = config.master_host.empty() ? GetHostName() : config.master_host;
  DescribeNewSites(config, reservation, prepared, given_sites);
  for (uint32_t index = 0; index < config.replica_count; ++index) {
    job.replicas.push_back(AssignAddress(config.sites[config.master_site], config.replica_hosts, index,
                                         kReplicaPortOffset, reservation));
  }
  for (RemoteReplica& replica : job.remote_replicas) {
    const SiteConfig& site = config.sites[job.GetSiteIndex(replica.site)];
    const std::vector<std::string> hosts = ListRemoteReplicaHosts(config, site);
    replica.metacomm_path = site.metacomm_path;
    replica.address = AssignAddress(site, hosts, std::ranges::find(hosts, replica.host) - hosts.begin(),
                                    kReplicaPortOffset, reservation);
  }
  return prepared;
}

PreparedJob PrepareJobDirectory(const Path& job_directory, const Config& config, PortReservation& reservation,
                                std::span<const SiteDescription> given_sites) {
  CreatePrivateDirectory(job_directory);
  const uint64_t job_id = config.settings.job_id;
  PreparedJob prepared =
      DescribeJob(config, job_id != 0 ? job_id : GenerateRandomNumber(), reservation, given_sites);
  if (!std::filesystem::exists(job_directory / kSecretFile)) {
    std::string secret;
    while (secret.size() < 64) secret += fmt::format("{:016x}", GenerateRandomNumber());
    ReplaceFile(job_directory / kSecretFile, secret, {.is_private = true});
  }
  GenerateCredentials(job_directory);
  ReplaceFile(job_directory / kConfigFile, config.text, {.is_private = true});
  ReplaceFile(job_directory / kJobFile, FormatJobDescription(prepared.job), {.is_private = true});
  return prepared;
}

}  // namespace metacomm
