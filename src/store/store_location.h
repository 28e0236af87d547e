// The paths of a run's stores, and who owns them (docs/internals/store.md).
#pragma once

#include "result_log/state/log_state.h"

namespace metacomm {

// Returns the store of `site` in this launch, for the processes whose agent has `agent_directory`.
std::string GetStoreDirectory(const JobDescription& job, SiteIndex site, uint64_t run_id,
                              const std::string& agent_directory);
// For a worker or a gateway.
std::string GetStoreDirectory(const ProcessContext& context);
std::string GetStoreDirectory(const StoreLocation& location, uint64_t run_id,
                              const std::string& output_directory);

// Whether `job` may delete from a store outside its output directory. Any other is that of a directory from
// which its own was copied.
bool IsStoreOwner(const JobDescription& job, const StoreLocation& location);
// Returns the store that `job` owns on the same host and file system.
StoreLocation MakeOwnedTwin(const JobDescription& job, StoreLocation location);
// Appends those of `other_locations` that `locations` lacks.
void MergeStoreLocations(std::vector<StoreLocation>& locations,
                         const std::vector<StoreLocation>& other_locations);

// Whether the site with `index` has had a store on a host that has no gateway any more.
bool HasUnservedStore(const JobDescription& job, SiteIndex index);

// The further paths at which a gateway looks for its site's blobs. They need not exist.
struct EarlierStores {
  std::vector<std::string> owned_paths, foreign_paths;
  bool has_other_hosts = false;  // As HasUnservedStore.
};
EarlierStores ListEarlierStores(const ProcessContext& context);

// Returns the record that a new master of `job` must append before any result. Throws kInvalidArgument if the
// job gives a site's index to another site than the log does.
StoreRecord MakeStoreRecord(const JobDescription& job, const LogState& state);
// Whether a result of the log may have a field with store=site.
bool HasSiteFields(const LogState& state);
// Returns a default value if the log is missing or damaged.
LogState ReadStoreState(const std::string& output_directory);

}  // namespace metacomm
