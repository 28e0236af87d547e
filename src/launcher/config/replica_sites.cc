#include "launcher/config/replica_sites.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/quantity.h"
#include "result_log/state/holder_set.h"

namespace metacomm {
namespace {

// The lower ones belong to the origin's site.
constexpr HolderIndex kFirstRemoteHolder = kMaximumReplicaCount + 1;

// Gateways have the hosts of a site that stay, and that have fixed addresses.
std::vector<std::string> SelectRemoteReplicaHosts(const SiteConfig& site, bool has_two_sites) {
  std::vector<std::string> hosts;
  for (const auto* candidates : {&site.gateway_hosts, &site.spare_gateway_hosts}) {
    for (const std::string& host : *candidates) {
      if (hosts.size() < kVoterCount && std::ranges::count(hosts, host) == 0) hosts.push_back(host);
    }
  }
  // They all vote while the site has the master, and two voters tolerate less than one.
  if (has_two_sites && hosts.size() < kVoterCount) hosts.resize(1);
  return hosts;
}

bool HasDirectLink(const Config& config, SiteIndex first, SiteIndex second) {
  return std::ranges::any_of(config.links, [&](const LinkConfig& link) {
    return std::minmax(link.dialing_site, link.listening_site) == std::minmax(first, second);
  });
}

}  // namespace

void ParseReplicaSites(const ConfigTable& root, Config& config) {
  constexpr const char* kKey = "replica_sites";
  JobDescription& job = config.settings;
  job.site_takeover_timeout =
      root.GetParsed("site_takeover_timeout", job.site_takeover_timeout, ParseDuration);
  if (!root.Contains(kKey)) {
    if (root.Contains("site_takeover_timeout"))
      root.RejectKey("site_takeover_timeout", "needs replica_sites");
    return;
  }
  const std::vector<std::string> names = root.GetStrings(kKey);
  if (names.empty() || names.size() >= kVoterCount)
    root.RejectKey(kKey, fmt::format("expected the names of one or two sites, found {}", names.size()));
  if (config.sites[config.master_site].launcher == LauncherKind::kManual)
    root.RejectKey(kKey, R"(needs a master's site without launcher = "manual")");
  // One agent holds one copy of the log.
  if (config.sites[config.master_site].launcher == LauncherKind::kLocal) config.replica_count = 0;
  std::vector<SiteIndex> holder_sites = {config.master_site};
  for (const std::string& name : names) {
    const auto site = std::ranges::find(config.sites, name, &SiteConfig::name);
    if (site == config.sites.end()) root.RejectKey(kKey, fmt::format("no site is named \"{}\"", name));
    const auto index = static_cast<SiteIndex>(site - config.sites.begin());
    if (std::ranges::count(holder_sites, index) != 0)
      root.RejectKey(kKey, fmt::format("\"{}\" is the master's site, or is listed twice; remove it", name));
    if (site->launcher == LauncherKind::kLocal || site->launcher == LauncherKind::kManual) {
      root.RejectKey(kKey, fmt::format("site \"{}\" needs hosts that are reached with ssh, a batch system or "
                                       "emulate_hosts",
                                       name));
    }
    for (const SiteIndex other : holder_sites) {
      if (HasDirectLink(config, index, other)) continue;
      root.RejectKey(kKey,
                     fmt::format("sites \"{}\" and \"{}\" need a direct link; see [[link]] and dial_only",
                                 config.sites[other].name, name));
    }
    holder_sites.push_back(index);
    for (const std::string& host : SelectRemoteReplicaHosts(*site, names.size() == 1)) {
      job.remote_replicas.push_back(
          {static_cast<HolderIndex>(kFirstRemoteHolder + job.remote_replicas.size()), name, host});
    }
  }
}

void KeepRemoteReplicaIndices(const JobDescription& stored, Config& config) {
  HolderIndex unused_index = kFirstRemoteHolder;
  for (RemoteReplica& replica : config.settings.remote_replicas) {
    const auto same = std::ranges::find_if(stored.remote_replicas, [&](const RemoteReplica& other) {
      return other.site == replica.site && other.host == replica.host;
    });
    while (std::ranges::count(stored.remote_replicas, unused_index, &RemoteReplica::holder_index) != 0)
      ++unused_index;
    replica.holder_index = same != stored.remote_replicas.end() ? same->holder_index : unused_index++;
  }
}

std::vector<std::string> ListRemoteReplicaHosts(const Config& config, const SiteConfig& site) {
  std::vector<std::string> hosts;
  for (const RemoteReplica& replica : config.settings.remote_replicas) {
    if (replica.site == site.name) hosts.push_back(replica.host);
  }
  return hosts;
}

}  // namespace metacomm
