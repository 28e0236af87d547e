// What every process knows about the job. The launcher derives it from the configuration.
#pragma once

#include <compare>
#include <set>
#include <string>
#include <vector>

#include "base/serialization.h"
#include "wire/run_identity.h"

namespace metacomm {

using Rank = uint32_t;
using SiteIndex = uint16_t;
// Identifies one start of a process. Nonzero, below 2^53, and different for each start.
using Incarnation = uint64_t;

constexpr Rank kMasterRank = 0;
constexpr double kDefaultResultTolerance = 1e-3;

struct GatewayId {
  SiteIndex site = 0;
  uint16_t index = 0;
  auto operator<=>(const GatewayId&) const = default;
  METACOMM_FIELDS(site, index)
};

struct SocketAddress {
  std::string host;
  uint16_t port = 0;
  METACOMM_FIELDS(host, port)
};

struct GatewayDescription {
  SocketAddress site_address;  // Where the ranks, agents and gateways of its own site connect.
  SocketAddress link_address;  // Where it listens for gateways of other sites.
};

// The `unobserved` setting: the files of units that the observer cannot follow (docs/files.md).
struct UnobservedFiles {
  bool is_declared = false;
  std::vector<std::string> inputs;  // Files and directories, relative to the working directory.
  bool has_side_effects = false;
};

struct SiteDescription {
  std::string name;
  Rank first_rank = 0;  // Its workers are first_rank .. first_rank + worker_count - 1.
  uint32_t worker_count = 0;
  std::string transport = "tcp";
  std::string abi;      // Declared ABI of stand-in ranks, in the syntax of ParseAbi; empty for native ranks.
  std::string address;  // Where its ranks listen; empty for the address from which they reach a gateway.
  std::vector<GatewayDescription> gateways;
  uint32_t cores_per_worker = 1;
  uint32_t program_word_count = 0;  // Of its `program` setting.
  // The last of `gateways` are spares, which their agents start only when other gateways are lost.
  uint32_t spare_gateway_count = 0;
  bool starts_at_launch = false;  // Its workers wait for no batch system or user.
  std::vector<std::string>
      gateway_hosts;  // One per gateway; empty at a local site, and before release 0.4.0.
  UnobservedFiles unobserved;
  std::string store_directory;  // Empty for the default.
  uint64_t store_size = 0;      // 0 for the free space of its disk.

  // The configuration no longer has this site. It keeps its index, which saved results name.
  bool IsRetired() const { return gateways.empty(); }
  size_t GetRegularGatewayCount() const { return gateways.size() - spare_gateway_count; }
  bool IsSpareGateway(size_t index) const { return index >= GetRegularGatewayCount(); }
};

// Where a launch has had a store, apart from the run's id (docs/internals/store.md). The log has these, so
// the fields and their values must not change.
struct StoreLocation {
  enum Access : uint8_t { kLocal, kSsh, kManual };
  // The store is below the output directory, the site's `directory`, or its `store_directory`.
  enum Parent : uint8_t { kOutputDirectory, kSiteDirectory, kStoreDirectory };

  std::string site;  // Its name.
  Access access = kLocal;
  std::string host;  // Empty with kManual.
  Parent parent = kOutputDirectory;
  std::string directory;  // That parent. With kSsh, it may be relative to the login directory.
  uint64_t directory_salt = 0, store_salt = 0;  // Of the job that owns the store.
  bool operator==(const StoreLocation&) const = default;
  METACOMM_FIELDS(site, access, host, parent, directory, directory_salt, store_salt)
};

// The gateways of `dialing_site` dial those of `listening_site`.
struct LinkDescription {
  SiteIndex dialing_site = 0;
  SiteIndex listening_site = 0;
  // The address to dial for each gateway of `listening_site`: its own, a public one or the link emulator's.
  std::vector<SocketAddress> dial_addresses;
};

// A holder of the log at one of the `replica_sites`.
struct RemoteReplica {
  uint32_t holder_index = 0;  // Above those of the origin's site.
  std::string site, host;
  SocketAddress address;
  std::string metacomm_path;  // At its site, which may have got a portable build.
};

// The [mpi_reissue] table (docs/mpi-reissue.md). A tag of -1 stands for every tag.
struct MpiReissueRules {
  std::vector<int> task_tags;  // Empty if the job has no such table.
  std::vector<int> result_tags;
  std::vector<int> stop_tags;
  std::vector<int> persistent_tags;
  bool has_persistent_broadcasts = false;
  uint32_t task_message_count = 1;    // 0 for any number.
  uint32_t result_message_count = 0;  // 0 for any number.
  uint32_t prologue_message_count = 0;
  bool has_stateless_collectives = false;
  bool has_stateless_workers = false;
  bool is_statelessness_declared = false;  // The table has stateless_workers, with either value.
  std::vector<int> varying_value_indices;  // Or kAnyTag for all.
  bool is_trial = false;                   // Of `metacomm preflight`.

  bool is_enabled() const { return !task_tags.empty(); }
};

struct JobDescription {
  uint64_t job_id = 0;  // Random; constant for the life of a job directory.
  // The site of the output directory, which never changes. Its environment and files are the reference, and
  // its ABI is that of the input hashes. The configuration and job.json call it master_site.
  SiteIndex origin_site = 0;
  // Where the master runs, for routes and leases. It is not stored, and begins as origin_site.
  SiteIndex master_site = 0;
  Duration reissue_timeout = 30s;
  Duration site_autonomy = 12h;
  Duration stall_timeout = 1h;
  bool keeps_id_order = false;  // Otherwise units with a long predicted duration start early.
  std::optional<Duration> unit_timeout;
  Duration checkpoint_interval = 2min;
  std::vector<std::string> live_variables;  // Patterns of those that a site does not record.
  uint32_t max_attempts = 3;
  double result_tolerance = kDefaultResultTolerance;
  // Globs of the paths that may differ between sites, and of those on which no result depends.
  std::vector<std::string> site_files, ignored_paths;
  uint64_t spool_size_limit = uint64_t{16} << 30;  // Bytes per gateway.
  bool compression = true;
  std::vector<SiteDescription> sites;
  std::vector<LinkDescription> links;
  // An empty host marks an unused index: the configuration no longer has that replica's host.
  std::vector<SocketAddress> replicas;
  std::vector<std::string>
      replica_hosts;  // One per replica; empty at a local site, and before release 0.4.0.
  std::vector<RemoteReplica> remote_replicas;  // The two lists above cover only the origin's site.
  Duration site_takeover_timeout = 10min;
  std::string master_host;  // The name of the origin's host in the configuration, as in replica_hosts.
  std::string
      origin_host;  // GetHostName of the latest launch, which tells a copy on another host from the original.
  std::string origin_directory;  // The output directory of the latest launch; empty before the first.
  std::string origin_alias;      // Its absolute path as the user has given it, with symbolic links.
  std::set<std::string> earlier_origins;  // GetOriginLocation of the earlier launches.
  // Nonzero in a copy of an output directory, whose directories on other hosts must not be the original's.
  uint64_t directory_salt = 0;
  // Changes in a directory that may be a copy, which must not delete blobs from the original's stores.
  uint64_t store_salt = 0;
  std::vector<StoreLocation> stores;  // Of this launch, and then of the earlier ones.
  uint64_t origin_inode = 0;          // Of the output directory. A rename keeps it, and a copy does not.
  uint64_t origin_birth_time =
      0;  // Likewise, in nanoseconds, or 0. Two file systems may use one inode number.
  // No replica has answered the launcher, so each refuses the launch if it serves another directory.
  bool is_origin_unchecked = false;
  std::string metacomm_path;    // At the master's site, which may have got a portable build.
  bool measures_links = false;  // Only in the trials of `preflight`.
  bool has_portable_bytes = false;
  bool observes_units = true;
  MpiReissueRules mpi_reissue;
  std::vector<std::string> variables;  // "NAME=value", from the options of mpiexec. Every agent sets them.

  // The master and the configured workers. An ensemble worker that joins later has a higher rank.
  uint32_t GetWorldSize() const;
  // `rank` must be below GetWorldSize().
  SiteIndex GetSiteOfRank(Rank rank) const;
  // Throws kInvalidArgument if no site has this name.
  SiteIndex GetSiteIndex(std::string_view name) const;
  size_t CountActiveSites() const;
  // Returns "HOST:PATH" of the output directory, or "" without origin_directory.
  std::string GetOriginLocation() const {
    return origin_directory.empty() ? "" : origin_host + ':' + origin_directory;
  }
  // Returns the locations of this launch and the earlier ones, and "". A replica with any other serves
  // another directory.
  std::set<std::string> ListOriginLocations() const;
  size_t CountActiveReplicas() const;  // At the origin's site.
  bool HasReplicaSites() const { return !remote_replicas.empty(); }
  // One more than the highest index of a holder.
  uint32_t GetHolderCount() const;
  const RemoteReplica* FindRemoteReplica(size_t holder_index) const;
  SiteIndex GetHolderSite(size_t index) const;
  // Where its replica or master listens. Throws kInvalidArgument for the origin, which has no address.
  const SocketAddress& GetHolderAddress(size_t index) const;
  // Whether the holder with this index, which is 0 for the origin, has no host.
  bool IsRetiredHolder(size_t index) const;
};

// The job file is versioned JSON. ParseJobDescription throws kInvalidArgument.
std::string FormatJobDescription(const JobDescription& job);
JobDescription ParseJobDescription(std::string_view text);

// The context of one process, which its parent passes in the environment.
struct ProcessContext {
  JobDescription job;            // From job.json in job_directory.
  std::string secret;            // From the file `secret` in job_directory.
  std::string job_directory;     // METACOMM_JOB_DIRECTORY; for gateways it also has the TLS credentials.
  SiteIndex site = 0;            // METACOMM_SITE, by name.
  Rank rank = 0;                 // METACOMM_RANK, or METACOMM_INDEX for a gateway or replica.
  Incarnation incarnation = 0;   // METACOMM_INCARNATION.
  std::string host;              // METACOMM_HOST.
  std::string data_directory;    // METACOMM_DATA_DIRECTORY: the log, spool or scratch space of this process.
  std::string output_directory;  // METACOMM_OUTPUT_DIRECTORY; master only.
  RunIdentity run;               // METACOMM_RUN.
  uint64_t launch_id = 0;        // METACOMM_LAUNCH: the session of the launch plan; 0 after a manual start.
};

// Throws kInvalidArgument, with advice to use `metacomm run`, if the variables are not set. Pins the
// output directory, and throws kFenced if another run has taken its path.
ProcessContext LoadProcessContext();

}  // namespace metacomm
