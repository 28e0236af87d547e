#include "launcher/ownership/replica_retirement.h"

#include <algorithm>

#include "ensemble/master/requested_steering.h"
#include "launcher/config/placement.h"
#include "launcher/ownership/run_selection.h"
#include "wire/directory_layout.h"

namespace metacomm {

void RetireDroppedReplicas(const Path& output_directory, const Config& config) {
  constexpr Duration kTimeout = 5s;  // A host is often dropped because it is down.
  const Path job_directory = output_directory / kJobDirectory;
  const std::optional<RunFile> run_file = ReadRunFile(output_directory);
  if (!run_file || !HasStartedRun(output_directory) || config.settings.is_origin_unchecked ||
      !std::filesystem::exists(job_directory / kJobFile) ||
      !std::filesystem::exists(job_directory / kConfigFile))
    return;
  // Otherwise a dropped replica may have the only copy of some results.
  if (!GetLogDirectory(output_directory).IsKnownLatest()) return;
  const Config stored = LoadStoredConfig(job_directory);
  const SiteConfig& site = stored.sites[stored.master_site];
  HolderQuery query{.job_id = stored.settings.job_id,
                    .run_id = run_file->run.id,
                    .origin_locations = stored.settings.earlier_origins};
  std::vector<std::string> hosts;
  for (HolderIndex index = 1; index <= stored.replica_hosts.size(); ++index) {
    const std::string& host = stored.replica_hosts[index - 1];
    if (host.empty() || std::ranges::count(config.replica_hosts, host) != 0) continue;
    query.retired_holders.insert(index);
    hosts.push_back(host);
  }
  if (!hosts.empty() && site.launcher != LauncherKind::kManual)
    QueryHolderHosts(site, hosts, query, kTimeout);
}

}  // namespace metacomm
