#include "launcher/config/store_locations.h"

#include "launcher/config/placement.h"
#include "store/store_location.h"

namespace metacomm {
namespace {

// Follows the choice of an agent's directory in launch_plan.cc. `host` is empty at a local site.
StoreLocation DescribeGatewayStore(const SiteConfig& site, const JobDescription& job, SiteIndex index,
                                   const std::string& host) {
  StoreLocation location{
      .site = site.name, .directory_salt = job.directory_salt, .store_salt = job.store_salt};
  const bool is_on_origin =
      host.empty() || (site.launcher == LauncherKind::kBatch && host == job.origin_host);
  const bool is_manual = site.launcher == LauncherKind::kManual;
  location.access = is_manual      ? StoreLocation::kManual
                    : host.empty() ? StoreLocation::kLocal
                                   : StoreLocation::kSsh;
  if (!site.store_directory.empty()) {
    location.parent = StoreLocation::kStoreDirectory;
    location.directory = site.store_directory;
  } else if (is_manual || (is_on_origin && (site.directory.empty() || index == job.origin_site))) {
    if (is_manual) return location;
    location.access = StoreLocation::kLocal;
    location.directory = job.origin_directory;
  } else {
    location.parent = StoreLocation::kSiteDirectory;
    location.directory = is_on_origin ? std::filesystem::absolute(site.directory) : GetSiteDirectory(site);
  }
  if (!is_manual) location.host = host.empty() ? job.origin_host : host;
  return location;
}

}  // namespace

std::vector<StoreLocation> DescribeSiteStores(const SiteConfig& site, const JobDescription& job,
                                              SiteIndex index) {
  const SiteDescription& description = job.sites.at(index);
  std::vector<StoreLocation> locations;
  for (size_t gateway = 0; gateway < description.gateways.size(); ++gateway) {
    const std::string host =
        gateway < description.gateway_hosts.size() ? description.gateway_hosts[gateway] : "";
    MergeStoreLocations(locations, {DescribeGatewayStore(site, job, index, host)});
  }
  return locations;
}

std::vector<StoreLocation> ListJobStores(const Path& job_directory, const JobDescription& job) {
  if (!job.stores.empty()) return job.stores;
  // Release 0.5.0 has stored only the configuration of its latest launch.
  const Config config = LoadStoredConfig(job_directory);
  std::vector<StoreLocation> locations;
  for (size_t index = 0; index < job.sites.size(); ++index)
    MergeStoreLocations(locations, DescribeSiteStores(config.sites[index], job, index));
  return locations;
}

}  // namespace metacomm
