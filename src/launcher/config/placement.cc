#include "launcher/config/placement.h"

#include <fmt/format.h>

#include <algorithm>

#include "launcher/config/emulated_site.h"
#include "launcher/config/job_files.h"
#include "launcher/config/replica_sites.h"
#include "upgrade/stored_hosts.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

using HostList = std::vector<std::string>;

bool ContainsHost(const HostList& hosts, const std::string& host) {
  return std::ranges::find(hosts, host) != hosts.end();
}

HostList JoinHosts(HostList first, const HostList& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

// Returns `count` hosts: each of `stored` that is in `eligible` at its index, and at the other indices the
// remaining hosts of `preferred`, or "" once those are used up.
HostList AssignHosts(HostList stored, const HostList& eligible, const HostList& preferred, size_t count) {
  stored.resize(count);
  HostList hosts;
  for (const std::string& host : stored)
    hosts.push_back(ContainsHost(eligible, host) && !ContainsHost(hosts, host) ? host : "");
  for (const std::string& host : preferred) {
    const auto unused = std::ranges::find(hosts, "");
    if (unused != hosts.end() && !ContainsHost(hosts, host)) *unused = host;
  }
  return hosts;
}

void KeepSiteIndices(const JobDescription& stored, Config& config) {
  std::vector<SiteConfig> sites;
  sites.reserve(stored.sites.size());
  for (const SiteDescription& site : stored.sites) {
    sites.push_back({.name = site.name, .is_retired = true, .gateway_count = 0});
    sites.back().cores_per_worker = site.cores_per_worker;  // For `metacomm rerun`.
  }
  std::vector<SiteIndex> new_indices;
  for (SiteConfig& site : config.sites) {
    const size_t index = std::ranges::find(sites, site.name, &SiteConfig::name) - sites.begin();
    if (index == sites.size()) sites.emplace_back();
    sites[index] = std::move(site);
    new_indices.push_back(index);
  }
  if (sites.size() > kMaximumSiteCount) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("a job can have {} sites, its removed ones included; give a new site the name of "
                            "a removed one",
                            kMaximumSiteCount));
  }
  config.sites = std::move(sites);
  config.master_site = new_indices[config.master_site];
  for (LinkConfig& link : config.links) {
    link.dialing_site = new_indices[link.dialing_site];
    link.listening_site = new_indices[link.listening_site];
  }
}

void KeepGatewayIndices(const SiteDescription& stored, SiteConfig& site) {
  // `address` and `public_addresses` belong to the gateway hosts in the order of the file.
  if (site.gateway_hosts.empty() || !site.public_addresses.empty() || !site.address.empty()) return;
  const HostList configured_hosts = JoinHosts(site.gateway_hosts, site.spare_gateway_hosts);
  HostList stored_hosts = upgrade::ListGatewayHosts(stored, configured_hosts);
  const HostList site_hosts = JoinHosts(configured_hosts, site.hosts);
  const HostList regular_hosts =
      AssignHosts(stored_hosts, site.has_named_gateway_hosts ? site.gateway_hosts : site_hosts,
                  site.gateway_hosts, site.gateway_count);
  for (size_t index = 0; index < regular_hosts.size(); ++index) {
    if (!regular_hosts[index].empty()) site.gateway_hosts[index] = regular_hosts[index];
  }
  stored_hosts.resize(configured_hosts.size());
  const HostList spare_hosts(stored_hosts.begin() + site.gateway_count, stored_hosts.end());
  HostList candidates = site_hosts;
  std::erase_if(candidates, [&](const std::string& host) { return ContainsHost(site.gateway_hosts, host); });
  site.spare_gateway_hosts = AssignHosts(spare_hosts, candidates, candidates, spare_hosts.size());
  std::erase(site.spare_gateway_hosts, "");
}

void KeepReplicaIndices(const JobDescription& stored, Config& config) {
  const SiteConfig& site = config.sites[config.master_site];
  if (!config.allows_replicas || site.launcher == LauncherKind::kLocal || site.emulation) return;
  const HostList& named_hosts = config.named_replica_hosts;
  // That includes the master's host, which may have been a replica's, and then has one of the copies.
  const HostList eligible = JoinHosts(JoinHosts(config.replica_hosts, site.gateway_hosts), site.hosts);
  HostList hosts = AssignHosts(upgrade::ListReplicaHosts(stored, config.replica_hosts), eligible,
                               config.replica_hosts, kMaximumReplicaCount);
  for (const std::string& host : named_hosts) {
    const auto unnamed = std::find_if(hosts.rbegin(), hosts.rend(), [&](const std::string& other) {
      return !ContainsHost(named_hosts, other);
    });
    if (!ContainsHost(hosts, host)) *unnamed = host;
  }
  if (hosts.size() - std::ranges::count(hosts, "") < 2) return;
  while (hosts.back().empty()) hosts.pop_back();
  config.replica_count = hosts.size();
  config.replica_hosts = std::move(hosts);
}

}  // namespace

void KeepStoredIndices(const JobDescription& stored, Config& config) {
  config.settings.job_id = stored.job_id;
  config.settings.directory_salt = stored.directory_salt;
  config.settings.store_salt = stored.store_salt;
  config.settings.earlier_origins = stored.ListOriginLocations();
  KeepSiteIndices(stored, config);
  KeepReplicaIndices(stored, config);
  KeepRemoteReplicaIndices(stored, config);
  for (size_t index = 0; index < stored.sites.size(); ++index)
    KeepGatewayIndices(stored.sites[index], config.sites[index]);
}

Config LoadStoredConfig(const Path& job_directory) {
  const JobDescription job = ReadJobDescription(job_directory);
  Config config = LoadConfig(job_directory / kConfigFile);
  // The testbed is in the output directory, which may have been moved, and which a replica's directory is
  // not.
  const Path parent = std::filesystem::absolute(job_directory).parent_path();
  if (HasEmulatedHosts(config))
    BindEmulatedSites(std::filesystem::exists(parent / "testbed") ? parent : Path(job.origin_directory),
                      config);
  const HostList replica_hosts = upgrade::ListReplicaHosts(job, config.replica_hosts);
  KeepStoredIndices(job, config);
  if (config.sites[config.master_site].launcher != LauncherKind::kLocal) config.replica_hosts = replica_hosts;
  config.replica_count = job.replicas.size();
  config.settings.remote_replicas = job.remote_replicas;
  for (const RemoteReplica& replica : job.remote_replicas)
    config.sites[job.GetSiteIndex(replica.site)].metacomm_path = replica.metacomm_path;
  if (!job.metacomm_path.empty()) config.sites[config.master_site].metacomm_path = job.metacomm_path;
  return config;
}

}  // namespace metacomm
