#include "store/store_location.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <utility>

#include "base/text.h"
#include "result_log/reader/log_view.h"
#include "store/stored_field.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

std::filesystem::path GetAgentDirectoryOfProcess(const ProcessContext& context) {
  return std::filesystem::path(context.data_directory).parent_path().parent_path();
}

std::string FormatRemoteAgentName(const std::string& site_name, uint64_t run_id, uint64_t directory_salt) {
  return fmt::format("{}-{:016x}", site_name, run_id ^ directory_salt);
}

}  // namespace

std::string GetStoreDirectory(const StoreLocation& location, uint64_t run_id,
                              const std::string& output_directory) {
  if (location.parent == StoreLocation::kStoreDirectory) {
    return fmt::format("{}/{}-store-{:016x}", location.directory, location.site,
                       run_id ^ location.directory_salt ^ location.store_salt);
  }
  const std::string agent_directory =
      location.parent == StoreLocation::kOutputDirectory
          ? output_directory
          : location.directory + "/" + FormatRemoteAgentName(location.site, run_id, location.directory_salt);
  return fmt::format("{}/{}/{}-{:016x}", agent_directory, kStoresDirectory, location.site,
                     run_id ^ location.store_salt);
}

std::string GetStoreDirectory(const JobDescription& job, SiteIndex site, uint64_t run_id,
                              const std::string& agent_directory) {
  const SiteDescription& description = job.sites.at(site);
  return GetStoreDirectory({.site = description.name,
                            .parent = description.store_directory.empty() ? StoreLocation::kOutputDirectory
                                                                          : StoreLocation::kStoreDirectory,
                            .directory = description.store_directory,
                            .directory_salt = job.directory_salt,
                            .store_salt = job.store_salt},
                           run_id, agent_directory);
}

std::string GetStoreDirectory(const ProcessContext& context) {
  return GetStoreDirectory(context.job, context.site, context.run.id, GetAgentDirectoryOfProcess(context));
}

bool IsStoreOwner(const JobDescription& job, const StoreLocation& location) {
  return location.directory_salt == job.directory_salt && location.store_salt == job.store_salt;
}

StoreLocation MakeOwnedTwin(const JobDescription& job, StoreLocation location) {
  location.directory_salt = job.directory_salt;
  location.store_salt = job.store_salt;
  return location;
}

void MergeStoreLocations(std::vector<StoreLocation>& locations,
                         const std::vector<StoreLocation>& other_locations) {
  for (const StoreLocation& location : other_locations) {
    if (std::ranges::count(locations, location) == 0) locations.push_back(location);
  }
}

bool HasUnservedStore(const JobDescription& job, SiteIndex index) {
  const SiteDescription& site = job.sites.at(index);
  return std::ranges::any_of(job.stores, [&](const StoreLocation& location) {
    return location.site == site.name && !location.host.empty() &&
           location.parent != StoreLocation::kOutputDirectory &&
           (site.gateway_hosts.empty() ? location.host != job.origin_host
                                       : std::ranges::count(site.gateway_hosts, location.host) == 0);
  });
}

EarlierStores ListEarlierStores(const ProcessContext& context) {
  namespace fs = std::filesystem;
  const JobDescription& job = context.job;
  const SiteDescription& site = job.sites.at(context.site);
  const fs::path agent_directory = GetAgentDirectoryOfProcess(context);
  const bool is_remote =
      agent_directory.filename() == FormatRemoteAgentName(site.name, context.run.id, job.directory_salt);
  const auto current = std::ranges::find(job.stores, site.name, &StoreLocation::site);
  const auto resolve_path = [](const std::string& path) {
    std::error_code error;
    const fs::path resolved_path = fs::weakly_canonical(path, error);
    return error ? path : resolved_path.string();
  };
  EarlierStores stores{.has_other_hosts = HasUnservedStore(job, context.site)};
  std::set<std::string> seen_paths = {resolve_path(GetStoreDirectory(context))};
  for (StoreLocation location : job.stores) {
    if (location.site != site.name) continue;
    if (location.parent == StoreLocation::kSiteDirectory) {
      const bool is_same =
          is_remote && current->parent == location.parent && current->directory == location.directory;
      location.directory = is_same ? agent_directory.parent_path()
                                   : fs::path(GetEnvironmentVariable("HOME")) / location.directory;
    }
    const auto add_path = [&](const std::string& output_directory, bool is_owned) {
      const std::string path = GetStoreDirectory(location, context.run.id, output_directory);
      if (seen_paths.insert(resolve_path(path)).second)
        (is_owned ? stores.owned_paths : stores.foreign_paths).push_back(path);
    };
    if (location.parent != StoreLocation::kOutputDirectory) {
      add_path("", IsStoreOwner(job, location));
      continue;
    }
    // Such a store comes along with a move or a copy, and stays behind after --adopt.
    if (!is_remote) add_path(agent_directory, true);
    if (!location.directory.empty()) add_path(location.directory, false);
  }
  return stores;
}

StoreRecord MakeStoreRecord(const JobDescription& job, const LogState& state) {
  StoreRecord record = state.stores;
  if (state.saved_units.empty()) record.site_names.clear();
  for (size_t index = 0; index < job.sites.size(); ++index) {
    const std::string& name = job.sites[index].name;
    if (index == record.site_names.size()) record.site_names.push_back(name);
    if (record.site_names[index] == name) continue;
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("the log has the site {} at index {}, where this launch has the site {}. Repeat "
                            "the command, which then takes the indices from the log",
                            record.site_names[index], index, name));
  }
  MergeStoreLocations(record.locations, job.stores);
  if (std::exchange(record.takeover_count, state.takeover_count) != state.takeover_count)
    record.takeovers.push_back({state.generations.GetGeneration(), state.saved_units});
  return record;
}

bool HasSiteFields(const LogState& state) {
  return std::ranges::any_of(state.types, [](const auto& entry) {
    const TypePtr type = ParseType(entry.second);
    return HasStoredFields(*type) &&
           std::ranges::count(type->fields(), StorePolicy::kSite, GetStorePolicy) != 0;
  });
}

LogState ReadStoreState(const std::string& output_directory) {
  try {
    return LogView({GetPosixFileSystem(), output_directory + "/" + kResultLogDirectory}, false).state();
  } catch (const Error&) {
    return {};
  }
}

}  // namespace metacomm
