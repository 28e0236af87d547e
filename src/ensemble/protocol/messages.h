// The messages of the ensemble protocol (docs/internals/ensemble-protocol.md).
#pragma once

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>
#include <variant>

#include "ensemble/protocol/admission.h"
#include "ensemble/protocol/checkpoint_messages.h"
#include "ensemble/protocol/context_messages.h"
#include "ensemble/protocol/discard_history.h"
#include "ensemble/protocol/duration_index.h"
#include "ensemble/protocol/fence_messages.h"
#include "ensemble/protocol/input_store.h"
#include "ensemble/protocol/resource_messages.h"
#include "ensemble/protocol/transfer_model.h"
#include "store/hosts/shared_file_messages.h"
#include "store/store_packet.h"
#include "wire/identity.h"
#include "wire/result_batch.h"

namespace metacomm {

// ---- The result path. Each hop is a sender and a receiver: worker, gateway, ingress, master. ----

// Precedes the first batch of its type on a hop.
struct TypeDefinition {
  SharedBytes description;
  METACOMM_FIELDS(description)
};

struct Results {
  uint64_t batch_id = 0;  // Unique for the sender's incarnation.
  SharedBytes tail;       // The encoded ResultBatch.
  // Not sent. The master may set it to the batch's CompressBatch.
  SharedBytes compressed_body;
  METACOMM_FIELDS(batch_id)
};

struct CreditRequest {
  uint32_t size = 0;
  METACOMM_FIELDS(size)
};

// Permission to send `size` more bytes of batches.
struct CreditGrant {
  uint32_t size = 0;
  METACOMM_FIELDS(size)
};

struct BatchAcknowledgement {
  RangeSet finished_batches;    // The master needs them no more.
  RangeSet incomplete_batches;  // Those of finished_batches whose units still lack a durable outcome.
  RangeSet spooled_batches;     // Synced to the receiver's spool.
  std::optional<CommitPoint> commit_point;
  METACOMM_FIELDS(finished_batches, incomplete_batches, spooled_batches, commit_point)
};

// Precedes a gateway's results: the log must contain this point.
struct CommitCheck {
  CommitPoint commit_point;
  METACOMM_FIELDS(commit_point)
};

// ---- Between a worker and its site's dispatcher. ----

// Of a host with a time limit.
struct HostTime {
  Duration remaining_time{};
  Duration time_limit{};  // The most that has remained for this worker.
  METACOMM_FIELDS(remaining_time, time_limit)
};

// The first message to a dispatcher, or after a reconnection.
struct WorkerAttach {
  uint64_t ensemble_hash = 0;
  RangeSet units;            // Queued, running, or with a result that is not yet sent.
  RangeSet delivered_units;  // Their results are sent and not yet acknowledged.
  RangeSet saved_units;      // The latest whose results were acknowledged.
  Duration running_time{};   // Of the running unit.
  uint64_t generation = 0;   // In which that has started, or else of the description.
  HostDescription host;
  std::optional<ResourceNeeds> needs;  // Of `units`, or of the unit of another host that it serves.
  std::optional<HostTime> host_time;
  METACOMM_FIELDS(ensemble_hash, units, delivered_units, saved_units, running_time, generation, host, needs,
                  host_time)
};

struct CheckpointReport {
  enum Kind : uint8_t { kLoaded, kStored, kLimited };  // kLimited only carries a warning.
  Kind kind = kStored;
  Duration progress{};  // The compute time of all attempts up to the checkpoint.
  uint32_t restart_count = 0;
  std::string warning;
  uint64_t unit_id = 0;  // Set by WorkerNode.
  METACOMM_FIELDS(kind, progress, restart_count, warning, unit_id)
};

struct WorkerProgress {
  uint32_t requested_count = 0;  // If nonzero, one Assignment of at most this many units answers it.
  RangeSet delivered_units;      // Their results were sent to a gateway.
  uint32_t executed_count = 0;   // Successes since the previous message.
  Duration execution_time{};
  Duration running_time{};  // Of the running unit.
  bool is_draining = false;
  bool has_side_effects = false;  // A unit of this worker has had any.
  uint64_t latest_unit = 0;       // Of the latest success.
  std::optional<HostTime> host_time;
  std::vector<CheckpointReport> checkpoints;
  bool is_unobserved = false;                 // Its units have side effects that no fence covers.
  std::optional<FenceRequest> fence_request;  // While the running unit is blocked.
  METACOMM_FIELDS(requested_count, delivered_units, executed_count, execution_time, running_time, is_draining,
                  has_side_effects, latest_unit, host_time, checkpoints, is_unobserved, fence_request)
};

// Precedes an urgent Assignment that may take long to arrive. A WorkerProgress answers it at once.
struct ProgressRequest {
  METACOMM_FIELDS()
};

// The worker abandons its running unit unless that ends at once, and exits when its results are safe.
struct WorkerStop {
  bool releases_host = false;  // No unit fits its host's remaining time, so it is not to be restarted.
  Duration idle_timeout{};     // If nonzero, it stops only once the unit has used no processor for this long.
  METACOMM_FIELDS(releases_host, idle_timeout)
};

struct Assignment {
  bool is_urgent = false;  // Runs ahead of prefetched units, and is confirmed by a WorkerProgress.
  std::vector<InputBlock> inputs;
  uint32_t earlier_attempt_count = 0;  // Of the first unit, which have failed or were killed.
  bool presumes_side_effects = false;  // Units have had any.
  uint64_t launch_epoch = 0;           // As in SiteDirective, or 0 before the dispatcher has had one.
  std::optional<ResourceNeeds> needs;  // Of each unit. Absent while no unit of the site has had a class.
  METACOMM_FIELDS(is_urgent, inputs, earlier_attempt_count, presumes_side_effects, launch_epoch, needs)
};

enum class ReturnReason : uint8_t {
  kUnstarted,
  kFailure,
  kRefusal,
  kHostFault,
  kInterruption,
  kPreemption,
  kOutOfMemory
};

// From a worker: units that it will not deliver.
struct UnitReturn {
  RangeSet units;
  ReturnReason reason = ReturnReason::kUnstarted;
  std::string message;
  uint64_t generation = 0;  // In which the units ran. If they were discarded since, the reason is kUnstarted.
  uint64_t memory_size = 0;  // With kOutOfMemory: what has not sufficed.
  METACOMM_FIELDS(units, reason, message, generation, memory_size)
};

// What a worker needs before its first unit. From the master through the dispatcher. An input is valid only
// with the description that preceded it, and with those of later generations that have not discarded its
// unit.
struct EnsembleDescription {
  uint64_t hash = 0;        // Of the other fields. Not zero.
  uint64_t generation = 0;  // Changes with each retry and revision.
  SharedBytes input_type, shared_input_type, result_type;
  SharedBytes tail;              // The packed shared input.
  SharedFileSizes shared_files;  // Every host needs them before its first unit.
  DiscardHistory discards;       // Up to `generation`.
  METACOMM_FIELDS(hash, generation, input_type, shared_input_type, result_type, shared_files, discards)

  // The hash of everything except the generation.
  uint64_t GetContentHash() const { return hash - 2 * generation; }
  void SetGeneration(uint64_t new_generation) {
    hash = GetContentHash() + 2 * new_generation;
    generation = new_generation;
  }
  // Workers get a large shared input as a shared file with this digest, instead of `tail`.
  std::string GetSharedInputDigest() const;
  bool HasLargeSharedInput() const { return tail.size() > (size_t{64} << 10); }
  EnsembleDescription DetachLargeSharedInput() const;
  // Returns those of `units` for which nothing that began in `earlier_generation` counts any longer.
  RangeSet SelectDiscardedUnits(const RangeSet& units, uint64_t earlier_generation) const {
    return earlier_generation == generation ? RangeSet()
                                            : discards.SelectDiscardedAfter(units, earlier_generation);
  }
  // Returns those of `units` whose inputs from the description with `earlier_hash` are not valid with this
  // one.
  RangeSet SelectOutdatedInputs(const RangeSet& units, uint64_t earlier_hash) const;
};

// ---- Between a dispatcher and the master, inside a SiteEnvelope. ----

// An execution that ends through no fault of its unit counts as this fraction of a failure.
constexpr uint32_t kLossesPerFailure = 4;

// Losses are rarely the unit's fault, but one that exhausts its host's memory must also end.
constexpr uint32_t GetMaxLossCount(uint32_t max_attempts) {
  return kLossesPerFailure * std::max(max_attempts, 3U);
}

// After this many losses and preemptions, a unit goes to another site.
constexpr uint32_t kInterruptionsPerMove = 3;

struct AttemptRecord {
  uint32_t failure_count = 0;  // Executions that failed or crashed.
  uint32_t loss_count = 0;     // Executions that were killed, fell silent, or met a fault of their host.
  RangeSet failed_ranks;
  std::set<std::string> failed_hosts;
  std::string host, message;       // Of the latest attempt.
  bool has_silent_copy = false;    // A worker that was taken for dead may still deliver.
  uint32_t preemption_count = 0;   // Executions that a drain or a time limit ended.
  Duration checkpoint_progress{};  // loss_count and preemption_count restart when it grows.
  uint32_t discarded_checkpoint_count = 0;
  Duration loaded_progress{};  // Of the checkpoint that an attempt has last continued.
  // Counts the times that the unit has advanced again after it lost a checkpoint. It outranks
  // checkpoint_progress.
  uint32_t recovery_count = 0;
  METACOMM_FIELDS(failure_count, loss_count, failed_ranks, failed_hosts, host, message, has_silent_copy,
                  preemption_count, checkpoint_progress, discarded_checkpoint_count, loaded_progress,
                  recovery_count)

  bool IsExhausted(uint32_t max_attempts) const {
    return failure_count >= max_attempts || loss_count >= GetMaxLossCount(max_attempts);
  }
  // Keeps the higher counts, and the description of the record that is further along.
  void Merge(const AttemptRecord& other);
};
using AttemptMap = std::map<uint64_t, AttemptRecord>;

struct LinkReport {
  SiteIndex peer = 0;
  bool is_up = false, is_detoured = false;
  Duration round_trip_time{};
  uint64_t sent_bytes = 0, received_bytes = 0, sent_bytes_per_second = 0;
  uint64_t compression_percentage =
      0;  // The size of the results sent, relative to their compressed size; 0 if none.
  uint64_t outbound_bandwidth = 0, inbound_bandwidth = 0;  // Bytes per second; 0 unless measured.
  METACOMM_FIELDS(peer, is_up, is_detoured, round_trip_time, sent_bytes, received_bytes,
                  sent_bytes_per_second, compression_percentage, outbound_bandwidth, inbound_bandwidth)
};

// Of a site's workers. It passes from one dispatcher to the next, and restarts only if all gateways do.
struct DeathCounter {
  Incarnation id = 0;  // Of the site's first dispatcher.
  uint64_t count = 0;
  METACOMM_FIELDS(id, count)
};

// The state of a site at one time.
struct SiteLoad {
  uint32_t worker_count = 0;
  uint32_t usable_count = 0;  // The workers whose circuit breaker is closed.
  uint32_t idle_count = 0;    // Of those.
  uint32_t running_count = 0;
  uint64_t leased_count = 0, assigned_count = 0;
  uint64_t backlog_count = 0, backlog_size = 0;  // Of the results that its gateways hold.
  Duration backlog_delay{};                      // Until the master has them.
  PathRate result_rate;
  Duration round_trip_time{};
  uint64_t received_size = 0;  // Bytes of leases and shared input in this session.
  uint64_t input_capacity = 0, shared_size = 0, missing_shared_size = 0;
  DeathCounter deaths;
  uint64_t reissue_count = 0;       // Since the dispatcher's term began.
  bool needs_health_check = false;  // Units or workers wait for any unit to succeed.
  bool has_canary = false;
  bool has_healthy_worker = false;  // One whose latest execution did not fail.
  bool has_side_effects = false, has_checkpoints = false;
  Duration time_limit{};  // The longest among its hosts, or its latest hosts. Zero before the first.
  std::string warning;
  bool has_unobserved_workers = false;
  SiteResources resources;
  uint64_t free_spool_size = 0;  // The sum of BacklogUpdate::free_size.
  METACOMM_FIELDS(worker_count, usable_count, idle_count, running_count, leased_count, assigned_count,
                  backlog_count, backlog_size, backlog_delay, result_rate, round_trip_time, received_size,
                  input_capacity, shared_size, missing_shared_size, deaths, reissue_count, needs_health_check,
                  has_canary, has_healthy_worker, has_side_effects, has_checkpoints, time_limit, warning,
                  has_unobserved_workers, resources, free_spool_size)
};

// A worker that has been busy without progress for a report interval. It runs the first of `units`, if any.
struct ExecutionReport {
  RangeSet units;
  std::string host;
  Duration age{};
  Duration checkpoint_progress{};  // Of the checkpoint from which `age` counts.
  METACOMM_FIELDS(units, host, age, checkpoint_progress)
};

struct QuarantinedWorkers {
  std::string host;
  RangeSet ranks;
  std::string reason;
  bool operator==(const QuarantinedWorkers&) const = default;
  METACOMM_FIELDS(host, ranks, reason)
};

// Since a dispatcher's term began, so that a report that is lost with its master loses nothing.
struct DispatcherTotals {
  // Of its workers: in executions with a result, in those without since their latest checkpoints, and in
  // none.
  double success_seconds = 0, lost_seconds = 0, idle_seconds = 0;
  // Results that the gateways have discarded, less those of canaries, which repeat a saved unit on purpose.
  int64_t duplicate_count = 0;
  METACOMM_FIELDS(success_seconds, lost_seconds, idle_seconds, duplicate_count)
};

// The fields after `totals` are changes since the previous report of the session.
struct SiteReport {
  SiteLoad load;
  DispatcherTotals totals;
  RangeSet claimed_units;  // The site has them without a Lease in this session.
  RangeSet queued_units, dequeued_units;
  RangeSet returned_units;
  uint64_t generation = 0;    // Of the next six fields.
  RangeSet failed_units;      // An execution has failed, whether or not that counts.
  RangeSet avoided_units;     // Another site is more likely to save them. Most are returned.
  RangeSet outlasting_units;  // Returned, because they take longer than load.time_limit.
  RangeSet refused_units;
  std::map<uint64_t, std::string> refusal_messages;  // By unit. A failover may lose one.
  AttemptMap attempts;
  uint64_t executed_count = 0;
  Duration execution_time{}, failure_time{};
  std::map<uint64_t, ExecutionReport> executions;  // By an id that is unique in the session.
  RangeSet ended_executions;
  std::map<uint64_t, Duration> unit_times;  // A sample of the successes.
  std::optional<std::vector<QuarantinedWorkers>> quarantined_workers;
  std::optional<std::vector<LinkReport>> links;
  Duration overdue_time{};  // What the overdue copies among executed_count would have taken.
  std::vector<FenceRequest> fence_requests;
  std::map<uint64_t, uint64_t> exceeded_memory_sizes;  // By unit, which is returned.
  Duration
      confirmation_delay{};  // From the arrival of the latest bytes of load.received_size to this report.
  METACOMM_FIELDS(load, totals, claimed_units, queued_units, dequeued_units, returned_units, generation,
                  failed_units, avoided_units, outlasting_units, refused_units, refusal_messages, attempts,
                  executed_count, execution_time, failure_time, executions, ended_executions, unit_times,
                  quarantined_workers, links, overdue_time, fence_requests, exceeded_memory_sizes,
                  confirmation_delay)
};

// From a site that has not heard the master lately, and so sends no reports. Asks for a SiteDirective.
struct DirectiveRequest {
  METACOMM_FIELDS()
};

// Opens a session. The master replaces its view of the site's leases with report.claimed_units.
struct SiteHello {
  uint64_t term = 0;
  uint64_t ensemble_hash = 0;
  SiteReport report;
  // All gateways of the site have restarted and elected the sender, so a session with a higher term is void.
  bool is_first_after_restart = false;
  METACOMM_FIELDS(term, ensemble_hash, report, is_first_after_restart)
};

enum class LeaseKind : uint8_t {
  kOriginal,
  kCopy,    // Run the units even if the site is running them.
  kCanary,  // Not a lease, but the input of a saved unit, with which the site can check its workers' health.
};

struct Lease {
  LeaseKind kind = LeaseKind::kOriginal;
  std::vector<InputBlock> inputs;
  AttemptMap attempts;
  double window_scale = 1;  // The part of its slack that a path's window keeps, as the round's end nears.
  DurationClasses durations;
  UnitClasses classes;           // Empty while no unit of the job has had a class.
  DurationClasses path_lengths;  // As in SourceForecast. Without one, a unit's path is its duration.
  METACOMM_FIELDS(kind, inputs, attempts, window_scale, durations, classes, path_lengths)

  // The size that counts toward the window of leases in transit.
  uint64_t GetSize() const;
};

// How a site uses the predicted durations. Seconds are those of the site.
struct DurationDirective {
  bool is_measured = false;  // Otherwise SiteDirective::unit_time is only assumed.
  double site_factor = 1;    // From a duration class to the site's seconds.
  // Of a unit's duration to its prediction: one that is seldom exceeded, and the highest observed.
  double likely_ratio = 1, max_ratio = 1;
  double due_seconds = INFINITY;            // A longer unit runs before its turn.
  double max_seconds = INFINITY;            // A longer unit goes to another site.
  double finish_seconds = 0;                // Until the sites have saved the units that have not started.
  std::map<int32_t, double> likely_ratios;  // By UnitClass::rank. They replace likely_ratio.
  METACOMM_FIELDS(is_measured, site_factor, likely_ratio, max_ratio, due_seconds, max_seconds, finish_seconds,
                  likely_ratios)
};

// From the master, on change and as its heartbeat.
struct SiteDirective {
  RangeSet finished_units;  // They have a durable outcome.
  RangeSet recalled_units;  // To be returned unless they have started.
  Duration unit_time{};     // The estimates for this site.
  uint64_t result_size = 0;
  PathRate input_rate;
  bool is_paused = false;
  bool confirms_failures = true;  // False while no unit is expected to succeed.
  std::set<std::string> excluded_hosts;
  bool has_side_effects = false;
  DurationDirective durations;
  DurationClasses changed_durations;
  RangeSet unsaved_units;     // Those of finished_units that are withdrawn or have failed.
  uint64_t launch_epoch = 0;  // From MakeFenceLaunch.
  UnitClasses changed_classes;
  bool has_classes = false;      // Any unit of the job has had one.
  uint64_t startable_count = 0;  // By more workers of the site.
  bool is_draining = false;      // It starts no unit, as with is_paused.
  DurationClasses changed_path_lengths;
  StoreLimits store_limits;
  METACOMM_FIELDS(finished_units, recalled_units, unit_time, result_size, input_rate, is_paused,
                  confirms_failures, excluded_hosts, has_side_effects, durations, changed_durations,
                  unsaved_units, launch_epoch, changed_classes, has_classes, startable_count, is_draining,
                  changed_path_lengths, store_limits)
};

// The master does not know this session.
struct SessionRejection {
  METACOMM_FIELDS()
};

struct SessionId {
  GatewayId gateway;
  Incarnation incarnation = 0;
  uint64_t index = 0;
  auto operator<=>(const SessionId&) const = default;
  METACOMM_FIELDS(gateway, incarnation, index)
};

// Carries a message between a dispatcher and the master through an ingress gateway at the master's site.
struct SiteEnvelope {
  SessionId session;
  bool is_for_master = false;
  bool is_bulk = false;
  SharedBytes tail;  // The encoded message.
  // Only at a sender: the start of the encoded message, which the receiver finds at the start of `tail`.
  Bytes tail_prefix;
  METACOMM_FIELDS(session, is_for_master, is_bulk)
};

// ---- Between gateways. ----

// Sent on change: to the site's workers and gateways and, from the master's site, to all gateways.
struct GatewayState {
  bool is_dispatcher = false;
  uint64_t term = 0;               // Of the dispatcher whose state this gateway has.
  uint64_t master_connection = 0;  // Identifies its connection to the master; zero without one.
  uint64_t master_epoch = 0;       // The latest that a gateway of the master's site has admitted.
  bool is_finished = false;
  bool is_aborted = false;  // As in EnsembleEnd; valid if is_finished.
  bool is_paused = false;   // Of a dispatcher: its workers start no ContextTask.
  bool operator==(const GatewayState&) const = default;
  METACOMM_FIELDS(is_dispatcher, term, master_connection, master_epoch, is_finished, is_aborted, is_paused)
};

// What restricts a dispatcher's assignments, also without the master.
struct SiteSteering {
  bool is_paused = false;
  std::set<std::string> excluded_hosts;
  bool has_side_effects = false;
  bool operator==(const SiteSteering&) const = default;
  METACOMM_FIELDS(is_paused, excluded_hosts, has_side_effects)
};

// From the dispatcher to the site's other gateways.
struct LeaseMirror {
  bool is_snapshot = false;
  RangeSet changed_units;
  std::map<uint8_t, RangeSet>
      units_by_state;  // By UnitState. A changed unit without one is no longer leased.
  std::vector<InputBlock> inputs;
  AttemptMap attempts;
  uint64_t ensemble_hash = 0;  // Of the description to which `inputs` and `attempts` belong.
  std::vector<ProcessId> ended_workers;
  DeathCounter deaths;                   // Its id is 0 if it has not changed.
  std::optional<SiteSteering> steering;  // If it has changed.
  UnitClasses classes;                   // Those that have changed.
  METACOMM_FIELDS(is_snapshot, changed_units, units_by_state, inputs, attempts, ensemble_hash, ended_workers,
                  deaths, steering, classes)
};

// From a gateway to its site's dispatcher. One InputCopy answers it, with the first few of `units`, or none.
struct InputCopyRequest {
  uint64_t ensemble_hash = 0;
  RangeSet units;
  METACOMM_FIELDS(ensemble_hash, units)
};

struct InputCopy {
  uint64_t ensemble_hash = 0;
  std::vector<InputBlock> inputs;
  METACOMM_FIELDS(ensemble_hash, inputs)
};

// From each gateway to the site's other gateways: the site's results that it holds.
struct BacklogUpdate {
  bool is_snapshot = false;
  RangeSet added_units;    // Applied first.
  RangeSet removed_units;  // No longer held.
  RangeSet saved_units;    // Those of removed_units that have a durable outcome.
  uint64_t backlog_size = 0;
  uint64_t removed_size = 0;
  uint64_t generation = 0;       // Of saved_units. A later generation may have discarded their outcomes.
  uint64_t duplicate_count = 0;  // Results that were discarded instead of sent.
  uint64_t free_size = 0;        // Of the further results that its spool can take, before compression.
  METACOMM_FIELDS(is_snapshot, added_units, removed_units, saved_units, backlog_size, removed_size,
                  generation, duplicate_count, free_size)
};

// From a gateway to a master that connects, or that a later master has replaced.
struct MasterCheck {
  uint64_t latest_epoch = 0;    // A master of an earlier epoch stops.
  CommitPoint commit_point;     // So does one whose log lacks this.
  uint64_t takeover_count = 0;  // So does one whose log has a lower one.
  METACOMM_FIELDS(latest_epoch, commit_point, takeover_count)
};

// The master has acknowledged results up to this point through another gateway of its site.
struct CommitNotice {
  CommitPoint commit_point;
  METACOMM_FIELDS(commit_point)
};

// The answer of a master that has passed a MasterCheck. The gateway ignores it until then.
struct MasterEpoch {
  uint64_t epoch = 0;
  uint64_t takeover_count = 0;
  METACOMM_FIELDS(epoch, takeover_count)
};

// From the master to its site's gateways.
struct EnsembleEnd {
  bool is_aborted = false;  // The output directory was removed.
  METACOMM_FIELDS(is_aborted)
};

// The index of an alternative is its tag on the wire: append only.
using Message =
    std::variant<TypeDefinition, Results, CreditRequest, CreditGrant, BatchAcknowledgement, CommitCheck,
                 WorkerAttach, WorkerProgress, Assignment, UnitReturn, EnsembleDescription, SiteHello,
                 SiteReport, WorkerStop, DirectiveRequest, Lease, SiteDirective, SessionRejection,
                 SiteEnvelope, GatewayState, LeaseMirror, BacklogUpdate, EnsembleEnd, MasterCheck,
                 MasterEpoch, AdmissionRequest, AdmissionVerdict, InputCopyRequest, InputCopy,
                 SharedChunkRequest, SharedChunk, CommitNotice, CheckpointQuery, CheckpointOffer,
                 CheckpointDiscard, ContextAnnouncement, ContextTask, ContextResult, ProgressRequest,
                 FenceGrant, NodeInvitation, StorePacket, TreeMembership, TreeParent, NeighborRequest,
                 NeighborInventory, NeighborRemoval>;

// The encoding is `header` followed by `tail`, which is not copied.
struct EncodedMessage {
  Bytes header;
  SharedBytes tail;

  SharedBytes Join() &&;
};

EncodedMessage EncodeMessage(const Message& message);
// Throws kProtocol. Byte fields of the message share `bytes`.
Message DecodeMessage(const SharedBytes& bytes);
[[noreturn]] void ThrowUnexpectedMessage(const Message& message, const char* sender);

// Combines lambdas into a visitor.
template <typename... Functions>
struct Overloaded : Functions... {
  using Functions::operator()...;
};
template <typename... Functions>
Overloaded(Functions...) -> Overloaded<Functions...>;

}  // namespace metacomm
