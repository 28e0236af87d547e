#pragma once

#include "ensemble/protocol/transfer_model.h"
#include "ensemble/site/master_session.h"

namespace metacomm {

// In the order in which workers are chosen for a ContextTask.
enum class WorkerActivity : uint8_t { kIdle, kRunningCopy, kBusy, kExcluded };

// Hands a site's leased units to its workers, re-issues them, and decides whether a failure is a unit's or a
// worker's, with or without contact to the master (docs/internals/scheduling.md). One gateway of a
// site has a dispatcher; a new one starts from the mirrored SiteState. `now` is the process's running time.
class SiteDispatcher {
 public:
  SiteDispatcher(const ProcessContext& context, uint64_t term, SiteState& state,
                 DispatcherEnvironment& environment, MasterSession::SendFunction send_to_master,
                 TimePoint now, const SchedulerTimings& timings = {});

  // Handles WorkerAttach, WorkerProgress and UnitReturn.
  void HandleWorkerMessage(uint64_t connection, const ClientIdentity& identity, const Message& message,
                           TimePoint now);
  void HandleWorkerDisconnected(uint64_t connection, TimePoint now) { pool_.DetachWorker(connection, now); }
  void HandleWorkerDeath(const ProcessId& id, const std::optional<ExitNotice>& notice, TimePoint now);
  // `update` has been applied to the SiteState.
  void HandleBacklogUpdate(const BacklogUpdate& update);

  // Ends the session with the master. If `has_path`, a new one begins.
  void ResetSession(bool has_path, TimePoint now);
  // Delays the first session. After a restart of all its gateways, only the workers know which units a site
  // is running, and without their claims the master would lease those again.
  void AwaitWorkerClaims(TimePoint now);
  // No gateway of the site has been the dispatcher since its start.
  void SetFirstAfterRestart() { session_.SetFirstAfterRestart(); }
  // Another dispatcher may have run or returned the leased units. Begins a new session, and starts no unit
  // until the master has answered, or for restart_time.
  void RevalidateLeases(bool has_path, TimePoint now);
  void HandleMasterMessage(const SessionId& session, Message message, TimePoint now);

  // Assigns units and reports to the master. Call it after each group of other calls, and when the returned
  // time has come.
  TimePoint DispatchUnits(TimePoint now);
  WorkerActivity GetActivity(uint64_t connection, const std::string& host);
  // Stops the worker if it runs only copies.
  void PreemptCopy(uint64_t connection);

 private:
  using Worker = WorkerPool::Worker;

  // site_dispatcher.cc: leases and assignments.
  void HandleAttach(Worker& worker, const WorkerAttach& attach, TimePoint now);
  void HandleProgress(Worker& worker, const WorkerProgress& progress, TimePoint now);
  void HandleDescription(EnsembleDescription ensemble, TimePoint now);
  void HandleFenceRequest(Worker& worker, const FenceRequest& request);
  void HandleFenceGrant(const FenceGrant& grant);
  void SendDescription(Worker& worker, TimePoint now);
  void HandleLease(const Lease& lease);
  void HandleDirective(SiteDirective directive, TimePoint now);
  void ClaimUnits(const RangeSet& units);
  // Returns those of `units` that are leased and whose results no gateway holds.
  RangeSet SelectUnfinished(const RangeSet& units) const;
  void ReissueUnits(const RangeSet& candidates, TimePoint now);
  // Those with an attempt record become retries instead of `state`.
  void RequeueUnits(const RangeSet& units, UnitState state);
  void ReissueUnaccountedUnits(TimePoint now);
  uint64_t CountStartableUnits(TimePoint now) const;
  void AssignUnits(Worker& worker, const RangeSet& units, bool is_urgent, TimePoint now);
  void StopWorker(Worker& worker, const WorkerStop& stop = {});
  bool IsRunningStoppableCopy(const Worker& worker) const {
    return !directive_.has_side_effects && !worker.units.empty() &&
           worker.units.Subtract(worker.copied_units).empty();
  }
  void EndSession(std::optional<TimePoint> start_time);
  void CheckForHang(Worker& worker, TimePoint now);
  void CheckWorker(Worker& worker, TimePoint now);

  // site_dispatcher_selection.cc
  double PredictSeconds(uint64_t unit_id) const;
  double GetAdmittedSeconds(const Worker& worker, TimePoint now) const;
  RangeSet SelectUnits(UnitState state, uint64_t count, double max_seconds);
  bool AssignNextUnits(Worker& worker, TimePoint now);
  void ReleaseWorker(Worker& worker);
  void StopCopiesIfStarving(TimePoint now);
  void ReturnLongUnits();
  void HandleCheckpoint(Worker& worker, const CheckpointReport& checkpoint, TimePoint now);
  void RecordPreemption(const Worker& worker, uint64_t unit_id, TimePoint now);
  void MoveIfInterrupted(uint64_t unit_id, TimePoint now);

  // site_dispatcher_failures.cc
  void HandleReturn(Worker& worker, const UnitReturn& unit_return, TimePoint now);
  void RecordFailure(Worker& worker, uint64_t unit_id, ReturnReason reason, const std::string& message,
                     TimePoint now);
  void DiscountSingleAttempts();
  void RecordFailedCheck(Worker& worker, ReturnReason reason, TimePoint now);
  void CountFailure(uint64_t unit_id, FailureKind kind);
  void ReturnFailedUnit(uint64_t unit_id);
  // Counts each of the unconfirmed failures of `breaker` as at most `max_kind`.
  void ResolveFailures(CircuitBreaker& breaker, FailureKind max_kind);
  void ScheduleRetry(uint64_t unit_id);
  bool AssignRetry(Worker& worker, TimePoint now);
  void AssignHealthCheck(Worker& worker, TimePoint now);

  const ProcessContext& context_;
  const SchedulerTimings timings_;
  // How long messages inside the site can take to account for a unit or a restarted worker.
  const Duration settling_time_;
  SiteState& state_;
  DispatcherEnvironment& environment_;
  SiteDirective directive_;
  WorkerPool pool_;
  MasterSession session_;
  TransferModel result_path_;
  uint64_t delivered_size_ = 0;  // Since result_path_ was updated.

  SiteLoad load_;                     // As of check_time_, apart from assigned_count and the counters.
  uint64_t outage_backlog_size_ = 0;  // What remains of the results that an outage has left.
  TimePoint check_time_, accounting_time_;
  TimePoint first_session_time_;
  TimePoint worker_presence_time_, usable_worker_time_;
  TimePoint resume_time_;    // No unit starts before it.
  double window_scale_ = 1;  // Of the latest Lease.
  bool is_check_due_ = true;
  bool has_unobserved_workers_ = false;
  TimePoint prefetch_deadline_;  // Until then, prefetched units may return to the queue, so no copy starts.
  RangeSet unsaved_units_;       // Assigned, but withdrawn or failed, so their files do not matter.
  // Queued again while a worker may have had them. Only their workers' deaths need a search of the pool.
  RangeSet repeated_units_;
  TimePoint starvation_time_;  // Since then, units have waited and none was assigned.

  DurationIndex durations_;
  Duration latest_unit_time_{};  // Zero before the first success.
  bool has_checkpoints_ = false;
  std::string checkpoint_warning_;
  TimePoint checkpoint_warning_time_;

  // Even in a run in which nothing has succeeded, the site's hosts get until then to recover from a fault.
  std::optional<TimePoint> recovery_deadline_;
  bool has_latest_execution_failed_ = false;
  TimePoint reissue_time_;      // Of the latest re-issue.
  uint64_t check_unit_id_ = 0;  // The latest waiting unit that was assigned as a health check.
  TimePoint check_cycle_time_;  // When those last began again at the highest waiting unit.
};

}  // namespace metacomm
