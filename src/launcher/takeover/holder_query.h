// The one question that a command asks a replica's host over ssh, while no agent of its own can.
#pragma once

#include "launcher/config/config.h"
#include "launcher/config/job_files.h"
#include "result_log/reader/stored_runs.h"
#include "result_log/state/steering.h"
#include "result_log/storage/log_outline.h"

namespace metacomm {

// Asks for the runs that have `output_directory` or `job_id`. Fields that are empty or 0 ask nothing.
struct HolderQuery {
  std::string output_directory;
  uint64_t job_id = 0;
  uint64_t run_id = 0;  // The holders of this run of the job are to queue `commands`.
  std::vector<SteeringCommand> commands;
  std::set<std::string> origin_locations;  // Only holders that serve one of these do so.
  bool releases_run = false;               // They also remove kAwaitsOriginFile.
  bool reads_call_files = false;
  // These holders of `run_id` create kRetiredHolderFile if `outline` outdates their logs.
  std::set<HolderIndex> retired_holders;
  // Unless they have served a later launch, as the successors on a shared file system have.
  uint64_t max_retired_session = 0;
  LogOutline outline;
  bool reads_outlines = false;  // Of the replicas of `run_id`.
  std::string outlined_origin;  // Also of this output directory, if it has that run.
  METACOMM_FIELDS(output_directory, job_id, run_id, commands, origin_locations, releases_run,
                  reads_call_files, retired_holders, max_retired_session, outline, reads_outlines,
                  outlined_origin)
};

// A run of which a host has a replica.
struct HeldRun {
  StoredRun stored;
  uint64_t job_id = 0;
  JobFiles job_files;
  std::string origin_directory;
  CommandLine master_command;  // Empty if the latest launch has not sent it.
  bool is_live = false;
  // The run has gone on or has stopped without its output directory, which may so lack saved results.
  bool awaits_origin = false;
  bool is_retired = false;                        // Each holder on the host has kRetiredHolderFile.
  bool is_empty = false;                          // No holder on the host has received any of the log.
  std::map<std::string, std::string> call_files;  // By name, if the query has reads_call_files.
  LogLineage lineage;  // Empty unless the query has its job_id, and its log is readable.
  // Set if the query has its job_id, and a holder takes part in a launch that has had a master.
  std::string live_plan;
  HolderIndex master_index = kOriginHolder;
  METACOMM_FIELDS(live_plan, master_index, stored, lineage, job_id, job_files, origin_directory,
                  master_command, is_live, awaits_origin, is_retired, is_empty, call_files)
};

struct HeldOutline {
  HolderIndex index = kOriginHolder;
  LogOutline outline;
  METACOMM_FIELDS(index, outline)
};

struct HolderAnswer {
  std::vector<HeldRun> runs;
  bool has_queued_commands = false;
  std::set<std::string> replica_hosts;     // Of the matching jobs that had any process on these hosts.
  std::set<std::string> origin_locations;  // Those that the agents of HolderQuery::run_id have served last.
  std::vector<HeldOutline> outlines;       // Of the readable logs that are neither empty nor retired.
  METACOMM_FIELDS(runs, has_queued_commands, replica_hosts, origin_locations, outlines)

  void Merge(HolderAnswer other);

  size_t host_count = 0;         // Of those that have answered.
  size_t silent_site_count = 0;  // Of the replica_sites that were asked.
  std::string error;             // Why a host has not answered.
  bool is_rejected = false;      // ssh authentication has failed, so the remaining hosts were not asked.
};

constexpr Duration kHolderQueryTimeout = 60s;

// Returns the joint answer of `hosts`. Once `sufficient_count` have answered, the others get only a few
// seconds more.
HolderAnswer QueryHolderHosts(const SiteConfig& site, std::vector<std::string> hosts,
                              const HolderQuery& query, Duration timeout = kHolderQueryTimeout,
                              size_t sufficient_count = 2);
// The same for the replicas at `config`'s replica_sites.
HolderAnswer QueryReplicaSites(const Config& config, const HolderQuery& query,
                               Duration timeout = kHolderQueryTimeout);
// The same for the stored job of a holder's directory. The answer keeps only the runs that have a live_plan.
HolderAnswer QueryLiveReplicaSites(const Path& holder_directory);
// The same for `hosts` of the origin's site and for the replica_sites, at once.
HolderAnswer QueryAllHolders(const Config& config, std::vector<std::string> hosts, const HolderQuery& query,
                             Duration timeout = kHolderQueryTimeout, size_t sufficient_count = 2);
// Returns the outlines that this host can read without ssh, for a replica in `agent_directory`.
HolderAnswer QueryLocalOutlines(const Path& agent_directory, const HolderQuery& query);

// The other end: reads the query from standard input, and writes the answer to standard output.
void AnswerHolderQuery(const Path& site_directory);

}  // namespace metacomm
