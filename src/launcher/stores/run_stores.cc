#include "launcher/stores/run_stores.h"

#include <fmt/format.h>

#include "base/text.h"
#include "launcher/config/placement.h"
#include "launcher/config/store_locations.h"
#include "launcher/ssh/deployment.h"
#include "launcher/stores/store_session.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

// Whether `path` is the directory that a gateway on `host` has used, or a copy of it.
bool IsStoreOfHost(const std::string& path, const std::string& host) {
  return BlobDirectory(GetPosixFileSystem(), path).ReadOwners().contains(host);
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

std::vector<StoreEndpoint> RunStores::ListLocalEndpoints(const StoreLocation& location) const {
  const bool is_in_output_directory = location.parent == StoreLocation::kOutputDirectory;
  const std::string path = GetStoreDirectory(location, local_stores_.run_id, output_directory_);
  std::vector<StoreEndpoint> endpoints = {
      {.path = path,
       .is_owned = is_in_output_directory || IsStoreOwner(job(), location),
       .is_in_output_directory = is_in_output_directory,
       .setting_path = is_in_output_directory ? "" : location.directory}};
  // A replica's directory has no such store, and neither has one that has adopted the run.
  if (std::error_code is_missing;
      is_in_output_directory && !location.directory.empty() &&
      !std::filesystem::equivalent(location.directory, output_directory_, is_missing)) {
    endpoints.push_back({.path = GetStoreDirectory(location, local_stores_.run_id, location.directory),
                         .is_owned = false,
                         .is_in_output_directory = true});
  }
  StoreEndpoint& last = endpoints.back();
  if (location.access == StoreLocation::kManual) {
    // What this host has may be an outdated copy of it.
    last.error = fmt::format("it is started manually, so copy its store to {}", path);
  } else if (location.host != GetHostName() && !IsStoreOfHost(path, location.host) &&
             !IsStoreOfHost(last.path, location.host)) {
    last.error =
        fmt::format("it has the store {} on host {}; give this command there", last.path, location.host);
  }
  return endpoints;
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
  if (site.launcher == LauncherKind::kBatch && location.host == GetHostName()) {
    location.host.clear();
    location.directory = Path(GetEnvironmentVariable("HOME")) / location.directory;
  }
  return {.host = location.host,
          .path = GetStoreDirectory(location, local_stores_.run_id, ""),
          .is_owned = is_owned,
          .setting_path = location.directory};
}

std::vector<StoreEndpoint> RunStores::ListLocationEndpoints(const StoreLocation& location) {
  if (location.access == StoreLocation::kSsh) return {FindRemoteEndpoint(location)};
  return ListLocalEndpoints(location);
}

std::vector<StoreEndpoint> RunStores::ListEndpoints(SiteIndex site) {
  const std::lock_guard lock(mutex_);
  std::vector<StoreLocation> locations = ListJobStores(output_directory_ / kJobDirectory, job());
  MergeStoreLocations(locations, local_stores_.locations);
  std::vector<StoreEndpoint> endpoints;
  for (const StoreLocation& location : locations) {
    if (location.site != GetSiteName(site)) continue;
    const StoreLocation twin = MakeOwnedTwin(job(), location);
    for (StoreEndpoint& endpoint : ListLocationEndpoints(location)) {
      if (!endpoint.is_owned && !endpoint.is_in_output_directory && std::ranges::count(locations, twin) != 0)
        endpoint.twin_path = ListLocationEndpoints(twin).front().path;
      if (std::ranges::count(endpoints, endpoint) == 0) endpoints.push_back(std::move(endpoint));
    }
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
                        const std::function<bool(StoreSession&)>& use_session, StoreSelection selection) {
  // A host that has never stored a blob may lack such a directory, but one of them must have it.
  std::map<std::string, bool> directory_exists;
  const auto visit_store = [&](StoreSession& session, const StoreEndpoint& endpoint) {
    if (use_session(session)) {
      directory_exists.clear();
      return true;
    }
    if (endpoint.setting_path.empty() || directory_exists[endpoint.setting_path]) return false;
    session.SendQuery({.kind = StoreQuery::kFindDirectory,
                       .request_part = SharedBytes::Copy(AsBytes(endpoint.setting_path))});
    directory_exists[endpoint.setting_path] = session.ReceiveAnswer().is_found;
    return false;
  };
  const auto is_selected = [&](const StoreEndpoint& endpoint) {
    return selection == StoreSelection::kAll || endpoint.is_owned == (selection == StoreSelection::kOwned);
  };
  std::string error = VisitEndpoints(stores, site, is_selected, visit_store);
  for (const auto& [path, exists] : directory_exists) {
    if (error.empty() && !exists) error = path + " does not exist; is its file system mounted?";
  }
  return error;
}

bool LinkForeignStores(RunStores& stores, SiteIndex site) {
  bool has_twin = false;
  VisitEndpoints(
      stores, site, [](const StoreEndpoint& endpoint) { return !endpoint.twin_path.empty(); },
      [&](StoreSession& session, const StoreEndpoint& endpoint) {
        session.SendQuery(
            {.kind = StoreQuery::kLinkBlobs, .request_part = SharedBytes::Copy(AsBytes(endpoint.twin_path))});
        session.ReceiveAnswer();
        has_twin = true;
        return false;
      });
  return has_twin;
}

CleanReport CleanStores(RunStores& stores, bool removes_shared_stores) {
  CleanReport report{RemoveStore(stores.local_stores().GetFetchedStore())};
  const auto is_selected = [&](const StoreEndpoint& endpoint) {
    // The store of another output directory goes with that directory.
    if (endpoint.is_in_output_directory) return endpoint.is_owned;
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
