// The status of a job (docs/status.md). These types define master_status.json, `metacomm status --json` and
// the page's status.json. Members that end in _at are Unix times in seconds.
#pragma once

#include <set>

#include "base/serialization.h"
#include "status/resource_status.h"
#include "status/takeover_status.h"

namespace metacomm {

// The states from kComplete on end a run.
enum class JobState : uint8_t {
  kStarting,
  kRunning,
  kPaused,
  kStalled,
  kComplete,
  kFailed,
  kInterrupted,
  kCancelled,
  kRefused,
  kError,
};
NLOHMANN_JSON_SERIALIZE_ENUM(JobState, {{JobState::kStarting, "starting"},
                                        {JobState::kRunning, "running"},
                                        {JobState::kPaused, "paused"},
                                        {JobState::kStalled, "stalled"},
                                        {JobState::kComplete, "complete"},
                                        {JobState::kFailed, "failed"},
                                        {JobState::kInterrupted, "interrupted"},
                                        {JobState::kCancelled, "cancelled"},
                                        {JobState::kRefused, "refused"},
                                        {JobState::kError, "error"}})

inline bool HasEnded(JobState state) { return state >= JobState::kComplete; }

enum class JobMode : uint8_t { kUnknown, kMpi, kEnsemble };
NLOHMANN_JSON_SERIALIZE_ENUM(JobMode, {{JobMode::kUnknown, "unknown"},
                                       {JobMode::kMpi, "mpi"},
                                       {JobMode::kEnsemble, "ensemble"}})

enum class SiteState : uint8_t { kWaiting, kConnected, kUnreachable, kStopped };
NLOHMANN_JSON_SERIALIZE_ENUM(SiteState, {{SiteState::kWaiting, "waiting"},
                                         {SiteState::kConnected, "connected"},
                                         {SiteState::kUnreachable, "unreachable"},
                                         {SiteState::kStopped, "stopped"}})

enum class LinkState : uint8_t { kUnknown, kUp, kDetoured, kDown };
NLOHMANN_JSON_SERIALIZE_ENUM(LinkState, {{LinkState::kUnknown, "unknown"},
                                         {LinkState::kUp, "up"},
                                         {LinkState::kDetoured, "detoured"},
                                         {LinkState::kDown, "down"}})

// The JSON name of a value of the enumerations above.
template <typename Enumeration>
std::string GetStatusName(Enumeration value) {
  return Json(value).get<std::string>();
}

// One site's view of its link to the site `peer`, summed over its gateways.
struct PeerLinkStatus {
  std::string peer;
  bool is_up = false, is_detoured = false;
  double round_trip_seconds = 0;
  uint64_t sent_bytes = 0, received_bytes = 0;
  double sent_bytes_per_second = 0;
  std::optional<double> compression_ratio;  // Of the results that the site has sent to `peer`.
  std::optional<double> outbound_bandwidth,
      inbound_bandwidth;  // Bytes per second, in a trial of `preflight`.
  METACOMM_JSON_FIELDS(PeerLinkStatus, peer, is_up, is_detoured, round_trip_seconds, sent_bytes,
                       received_bytes, sent_bytes_per_second, compression_ratio, outbound_bandwidth,
                       inbound_bandwidth)
};

// Where the workers' time has gone. That of running units is not yet in it.
struct WorkerSeconds {
  double saved = 0, discarded = 0, idle = 0;
  METACOMM_JSON_FIELDS(WorkerSeconds, saved, discarded, idle)
};

// Why a batch system has not granted a request.
struct QueueReason {
  std::string launcher, system;  // Such as "gridengine" and "Grid Engine".
  std::string text;              // In the system's words; empty if no request is known to be pending.
  bool is_blocking = false;      // Waiting does not help: the request, the account or the queue must change.
  bool operator==(const QueueReason&) const = default;
  METACOMM_FIELDS(launcher, system, text, is_blocking)
  METACOMM_JSON_FIELDS(QueueReason, launcher, system, text, is_blocking)
};

struct SiteStatus {
  std::string name, abi;
  SiteState state = SiteState::kWaiting;
  uint64_t saved_count = 0;
  double rate = 0;  // Saved units per second.
  std::optional<double> last_contact_at;
  double last_contact_seconds = 0;
  // As the site reported them at last_contact_at.
  uint64_t worker_count = 0, running_count = 0, queued_count = 0, backlog_count = 0, backlog_bytes = 0;
  uint64_t shared_input_bytes = 0, received_shared_input_bytes = 0;  // Of the large files of a table run.
  uint64_t startable_count = 0;  // The units that more workers of the site could start now.
  double mean_unit_seconds = 0;
  std::optional<double>
      predicted_unit_seconds;  // The mean of the unstarted units, if their inputs predict it.
  std::vector<PeerLinkStatus> links;
  QueueReason queue_reason;  // ReadJobStatus adds it.
  std::string slurm_reason;  // Its text, at a Slurm site.
  WorkerSeconds worker_seconds;
  uint64_t store_bytes = 0, store_fetched_bytes = 0;  // In its store, and received from other stores.
  std::optional<uint64_t> store_capacity_bytes;       // Once the store is in use.
  std::string store_refused_field;                    // If the store is full.
  // For how long a site other than the master's could compute after last_contact_at, if it was cut off then.
  std::optional<double> reserve_seconds;
  std::string reserve_limit;                // What ends that time: "inputs", "space" or "site_autonomy".
  std::string drain;                        // Empty, "draining", "drained" or "abandoned".
  std::optional<ResourceStatus> resources;  // Once a unit of the job has a class.
  std::vector<WaitingClassStatus> waiting_classes;
  METACOMM_JSON_FIELDS(SiteStatus, resources, waiting_classes, store_bytes, store_fetched_bytes,
                       store_capacity_bytes, store_refused_field, worker_seconds, name, abi, state,
                       saved_count, rate, last_contact_at, last_contact_seconds, worker_count, running_count,
                       queued_count, backlog_count, backlog_bytes, shared_input_bytes,
                       received_shared_input_bytes, startable_count, mean_unit_seconds,
                       predicted_unit_seconds, links, queue_reason, slurm_reason, reserve_seconds,
                       reserve_limit, drain)
};

// A configured link, as the connected sites at its ends report it.
struct LinkStatus {
  std::array<std::string, 2> sites;
  LinkState state = LinkState::kUnknown;
  std::optional<double> round_trip_seconds;
  // Element i is for what sites[i] sends.
  std::array<std::optional<double>, 2> bytes_per_second, compression_ratios;
  METACOMM_JSON_FIELDS(LinkStatus, sites, state, round_trip_seconds, bytes_per_second, compression_ratios)
};

struct RunningUnitStatus {
  uint64_t unit_id = 0;
  std::string site, host;
  double age_seconds = 0;
  std::string stage;  // In a study. The unit id is then a row of it.
  METACOMM_JSON_FIELDS(RunningUnitStatus, unit_id, site, host, age_seconds, stage)
};

// A summary of a field that stays at the sites. Each count includes the following ones.
struct SummaryStatus {
  std::string name;
  uint64_t committed_count = 0, counted_count = 0, at_master_count = 0;  // Members.
  uint64_t transferred_bytes = 0;                                        // Of the partials at the master.
  METACOMM_JSON_FIELDS(SummaryStatus, name, committed_count, counted_count, at_master_count,
                       transferred_bytes)
};

struct StageStatus {
  std::string name;
  uint64_t row_count = 0;  // The sum of the other counts.
  uint64_t waiting_count = 0, ready_count = 0, running_count = 0, provisional_count = 0, saved_count = 0;
  uint64_t failed_count = 0, skipped_count = 0, blocked_count = 0;
  uint64_t stored_bytes = 0;  // Of its fields in the sites' stores, without copies.
  std::string waits_for;
  std::optional<double> mean_seconds, eta_seconds;
  std::vector<SummaryStatus> summaries;
  METACOMM_JSON_FIELDS(StageStatus, name, row_count, waiting_count, ready_count, running_count,
                       provisional_count, saved_count, failed_count, skipped_count, blocked_count,
                       stored_bytes, waits_for, mean_seconds, eta_seconds, summaries)
};

// A worker that gets only probes, because it fails units that others do not.
struct QuarantinedWorkerStatus {
  uint64_t rank = 0;
  std::string site, host, reason;
  METACOMM_JSON_FIELDS(QuarantinedWorkerStatus, rank, site, host, reason)
};

struct SupervisorStatus {
  std::string host;
  int pid = 0;
  bool operator==(const SupervisorStatus&) const = default;
  METACOMM_JSON_FIELDS(SupervisorStatus, host, pid)
};

struct AgentStatus {
  std::string site, host;
  int pid = 0;
  METACOMM_JSON_FIELDS(AgentStatus, site, host, pid)
};

struct ProcessStatus {
  std::string role, site, host;
  int pid = 0;
  uint64_t incarnation = 0;
  // FormatStatusDocument omits those that are empty.
  std::optional<uint32_t> rank, index;
  std::optional<std::string> data_directory;
  METACOMM_JSON_FIELDS(ProcessStatus, role, site, host, pid, incarnation, rank, index, data_directory)
};

struct JobStatus {
  // The master writes these (MasterStatus::Format).
  int version = 1;
  uint64_t incarnation = 0;
  double updated_at = 0;
  JobState state = JobState::kStarting;
  std::string message;  // The cause of the state.
  std::string master_host;
  uint64_t unit_count = 0, saved_count = 0, failed_count = 0, running_count = 0, saved_bytes = 0;
  WorkerSeconds worker_seconds;
  uint64_t duplicate_count = 0, reissue_count = 0, worker_death_count = 0, conversion_refusal_count = 0;
  double rate = 0;  // Saved units per second.
  std::optional<double> eta_seconds, first_saved_at, last_saved_at;
  std::vector<std::string> quarantined_hosts;  // Those of quarantined_workers.
  std::vector<QuarantinedWorkerStatus> quarantined_workers;
  uint32_t revision = 1;
  std::vector<std::string> rejected_workers;        // Why the latest one of each site was turned away.
  std::vector<std::string> result_warnings;         // Completeness::ListResultWarnings.
  std::map<std::string, std::string> failed_sites;  // By name: how one of its contexts has failed its check.
  std::vector<SiteStatus> sites;
  std::vector<StageStatus> stages;               // Of a study.
  std::vector<RunningUnitStatus> running_units;  // Oldest first.
  std::string previous_master_host;              // Of the master before this one.
  // Conditions that need attention but do not stop the job, one sentence each.
  std::vector<std::string> warnings;
  std::string disk_warning;  // Empty unless the log's disk is full, or will be.

  // ReadJobStatus adds these.
  bool is_current = true;  // False while a master that should report does not.
  JobMode mode = JobMode::kUnknown;
  std::optional<int> exit_status;
  std::optional<double> started_at, ended_at;  // Of the latest run.
  std::string output_directory, master_site;
  std::set<std::string> excluded_hosts;
  std::vector<LinkStatus> links;
  TakeoverStatus takeover;
  std::optional<SupervisorStatus> supervisor;
  std::vector<ProcessStatus> processes;
  std::vector<AgentStatus> agents;

  // clang-format off
  METACOMM_JSON_FIELDS(JobStatus, version, incarnation, updated_at, state, message, master_host,
                       unit_count, saved_count, failed_count, running_count, saved_bytes,
                       worker_seconds, duplicate_count, reissue_count, worker_death_count, conversion_refusal_count,
                       rate, eta_seconds, first_saved_at, last_saved_at,
                       quarantined_hosts, quarantined_workers,
                       revision, rejected_workers, result_warnings, failed_sites,
                       sites,
                       running_units, stages,
                       previous_master_host, warnings, disk_warning, is_current,
                       mode, exit_status, started_at, ended_at, output_directory, master_site, excluded_hosts,
                       takeover,
                       links, supervisor, processes, agents)
  // clang-format on
};

// The conditions that `notify` has reported.
struct NotifiedConditions {
  bool is_stalled = false, is_disk_low = false;
  std::set<std::string> unreachable_sites, blocked_sites, failed_sites;
  std::string master_host;
  bool operator==(const NotifiedConditions&) const = default;
  METACOMM_JSON_FIELDS(NotifiedConditions, is_stalled, is_disk_low, unreachable_sites, blocked_sites,
                       failed_sites, master_host)
};

// run_status.json, which the supervisor writes.
struct RunStatus {
  int version = 1;
  JobMode mode = JobMode::kUnknown;
  std::optional<SupervisorStatus> supervisor;
  uint64_t master_incarnation = 0;
  std::optional<double> started_at;
  NotifiedConditions notified;
  std::map<std::string, QueueReason> queue_reasons;     // By site.
  std::map<std::string, std::string> request_failures;  // See JobMonitor::ListRequestFailures.
  std::map<std::string, uint64_t> lost_sites;           // See LostSites.
  // Set once the run has ended.
  std::optional<double> ended_at;
  std::optional<int> exit_status;
  int rank_exit_status = 0;
  std::string message;
  METACOMM_JSON_FIELDS(RunStatus, version, mode, supervisor, master_incarnation, started_at, notified,
                       queue_reasons, request_failures, lost_sites, ended_at, exit_status, rank_exit_status,
                       message)
};

// processes.json, which the supervisor writes.
struct ProcessTable {
  int version = 1;
  std::vector<ProcessStatus> processes;
  std::vector<AgentStatus> agents;
  METACOMM_JSON_FIELDS(ProcessTable, version, processes, agents)
};

// The current Unix time in seconds.
double GetUnixTime();

// The document of `metacomm status --json`.
Json FormatStatusDocument(const JobStatus& status);

}  // namespace metacomm
