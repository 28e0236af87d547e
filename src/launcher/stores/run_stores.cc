#include "launcher/stores/run_stores.h"

#include <fmt/format.h>

#include "launcher/config/placement.h"
#include "launcher/config/store_locations.h"
#include "launcher/ssh/deployment.h"
#include "launcher/stores/store_session.h"
#include "launcher/takeover/holder_directory.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

bool IsVisibleStore(const std::string& path) {
  std::error_code error;
  return std::filesystem::exists(path, error);
}

// Returns an empty string if `use_session` has returned true, or if every store has answered.
std::string VisitEndpoints(RunStores& stores, SiteIndex site,
                           const std::function<bool(const StoreEndpoint&)>& is_selected,
                           const std::function<bool(StoreSession&, const StoreEndpoint&)>& use_session) {
  std::string first_error;
  std::set<std::string> failed_hosts;
  try {
    for (const StoreEndpoint& endpoint : stores.ListEndpoints(site)) {
      if (!is_selected(endpoint) || failed_hosts.contains(endpoint.host)) continue;
      if (first_error.empty()) first_error = endpoint.error;
      if (endpoint.path.empty()) continue;
      StoreSession session(stores.MakeCommand(site, endpoint));
      try {
        if (use_session(session, endpoint)) return "";
      } catch (const Error& error) {
        if (error.code() == ErrorCode::kDiskFull) throw;
        if (first_error.empty())
          first_error =
              fmt::format("host {}: {}", endpoint.host.empty() ? GetHostName() : endpoint.host, error.what());
        if (session.is_rejected()) break;
        if (!session.has_greeting()) failed_hosts.insert(endpoint.host);
      }
    }
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kDiskFull) throw;
    return error.what();
  }
  return first_error;
}

}  // namespace

RunStores::RunStores(const Path& output_directory)
    : output_directory_(output_directory), local_stores_(output_directory) {}

StoreEndpoint RunStores::FindLocalEndpoint(const StoreLocation& location) const {
  StoreEndpoint endpoint{.path = GetStoreDirectory(location, local_stores_.run_id, output_directory_),
                         .is_owned = IsStoreOwner(job(), location),
                         .is_in_output_directory = location.parent == StoreLocation::kOutputDirectory};
  const std::string own_path = endpoint.path;
  std::string host = location.host;
  // A replica's directory and a given-up one have no stores.
  if (endpoint.is_in_output_directory && !IsVisibleStore(own_path) &&
      (!ReadRunFile(output_directory_) || ReadHolderState(output_directory_).IsReplica())) {
    endpoint.path = GetStoreDirectory(location, local_stores_.run_id, job().origin_directory);
    endpoint.is_owned = false;
    host = job().origin_host;
  }
  if (location.access == StoreLocation::kManual) {
    // What this host has may be an outdated copy of it.
    endpoint.error = fmt::format("it is started manually, so copy its store to {}", own_path);
  } else if (!host.empty() && host != GetHostName() &&
             !BlobDirectory(GetPosixFileSystem(), endpoint.path).ReadOwners().contains(host)) {
    endpoint.error =
        fmt::format("it has the store {} on host {}; give this command there", endpoint.path, host);
  }
  return endpoint;
}

StoreEndpoint RunStores::FindRemoteEndpoint(StoreLocation location) {
  const bool is_owned = IsStoreOwner(job(), location);
  if (!sites_.contains(location.site)) {
    const Config stored = LoadStoredConfig(output_directory_ / kJobDirectory);
    const auto site = std::ranges::find(stored.sites, location.site, &SiteConfig::name);
    if (site == stored.sites.end() || site->is_retired)
      return {.error = "the configuration no longer has it; add it, and repeat `metacomm run`",
              .is_owned = is_owned};
    // It finds the portable build of metacomm that a launch has copied there.
    Config config{.sites = {*site}};
    config.sites.front().sends_program = false;
    DeployToSites(config, {});
    sites_[location.site] = std::move(config.sites.front());
  }
  const SiteConfig& site = sites_.at(location.site);
  // The testbed moves with the output directory.
  if (site.emulation && location.parent == StoreLocation::kSiteDirectory) location.directory = site.directory;
  if (site.launcher == LauncherKind::kBatch && location.host == GetHostName()) location.host.clear();
  return {.host = location.host,
          .path = GetStoreDirectory(location, local_stores_.run_id, ""),
          .is_owned = is_owned};
}

std::vector<StoreEndpoint> RunStores::ListEndpoints(SiteIndex site) {
  const std::lock_guard lock(mutex_);
  std::vector<StoreLocation> locations = ListJobStores(output_directory_ / kJobDirectory, job());
  MergeStoreLocations(locations, local_stores_.locations);
  std::vector<StoreEndpoint> endpoints;
  for (const StoreLocation& location : locations) {
    if (location.site != GetSiteName(site)) continue;
    StoreEndpoint endpoint =
        location.access == StoreLocation::kSsh ? FindRemoteEndpoint(location) : FindLocalEndpoint(location);
    if (std::ranges::count(endpoints, endpoint) == 0) endpoints.push_back(std::move(endpoint));
  }
  if (endpoints.empty())
    endpoints.push_back({.error = "the configuration no longer has it; add it, and repeat `metacomm run`"});
  return endpoints;
}

CommandLine RunStores::MakeCommand(SiteIndex site, const StoreEndpoint& endpoint) {
  const std::lock_guard lock(mutex_);
  const auto config = sites_.find(GetSiteName(site));
  return MakeHostCommand(config != sites_.end() ? config->second : SiteConfig(), endpoint.host,
                         {kServeStoreCommand, "--", endpoint.path});
}

std::string VisitStores(RunStores& stores, SiteIndex site,
                        const std::function<bool(StoreSession&)>& use_session) {
  return VisitEndpoints(
      stores, site, [](const StoreEndpoint&) { return true; },
      [&](StoreSession& session, const StoreEndpoint&) { return use_session(session); });
}

CleanReport CleanStores(RunStores& stores, bool removes_shared_stores) {
  CleanReport report{RemoveStore(stores.local_stores().GetFetchedStore())};
  const auto is_selected = [&](const StoreEndpoint& endpoint) {
    report.has_shared_stores |= !endpoint.is_owned && !removes_shared_stores;
    return endpoint.is_owned || removes_shared_stores;
  };
  const auto remove_store = [&](StoreSession& session, const StoreEndpoint& endpoint) {
    StoreQuery query{StoreQuery::kRemoveStore};
    if (!removes_shared_stores && !endpoint.is_in_output_directory)
      query.request_part = Serialize(stores.job().ListOriginLocations());
    session.SendQuery(query);
    const StoreAnswer answer = session.ReceiveAnswer();
    if (!answer.error.empty()) throw Error(ErrorCode::kSystem, answer.error);
    report.removed_size += answer.size;
    return false;
  };
  for (size_t site = 0; site < stores.local_stores().site_names.size(); ++site) {
    if (const std::string error = VisitEndpoints(stores, site, is_selected, remove_store); !error.empty())
      report.errors.push_back(
          fmt::format("site {} may keep its fields ({})", stores.GetSiteName(site), error));
  }
  return report;
}

}  // namespace metacomm
