#pragma once

#include "ensemble/site/failure_tracker.h"
#include "ensemble/site/host_packer.h"
#include "ensemble/site/result_window.h"

namespace metacomm {

// In the order in which workers are chosen for a ContextTask.
enum class WorkerActivity : uint8_t { kIdle, kRunningCopy, kBusy, kExcluded };

// Hands a site's leased units to its workers and re-issues them, with or without contact to the master
// (docs/internals/scheduling.md). One gateway of a
// site has a dispatcher; a new one starts from the mirrored SiteState. `now` is the process's running time.
class SiteDispatcher : private FailureTracker::Environment, private HostPacker::Environment {
 public:
  SiteDispatcher(const ProcessContext& context, uint64_t term, SiteState& state,
                 DispatcherEnvironment& environment, MasterSession::SendFunction send_to_master,
                 TimePoint now, const SchedulerTimings& timings = {});

  // Handles WorkerAttach, WorkerProgress, UnitReturn and NodeInvitation.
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
  // until the master has answered, or for restart_time. Has no effect if it has been silent for that long.
  void RevalidateLeases(bool has_path, TimePoint now);
  void HandleMasterMessage(const SessionId& session, Message message, TimePoint now);

  // Assigns units and reports to the master. Call it after each group of other calls, and when the returned
  // time has come.
  TimePoint DispatchUnits(TimePoint now);
  WorkerActivity GetActivity(uint64_t connection, const std::string& host);
  // Whether the worker's host has the size for one node of `needs`. False for an unknown worker.
  bool FitsHost(uint64_t connection, const ResourceNeeds& needs);
  // Stops the worker if it runs only copies.
  void PreemptCopy(uint64_t connection);
  const SiteDirective& directive() const { return directive_; }

 private:
  using Worker = WorkerPool::Worker;

  void RestartWorker(Worker& worker) override { StopWorker(worker); }
  void RequestReport() override { is_check_due_ = true; }
  void RequireConfirmation() override { directive_.confirms_failures = true; }

  void HandleAttach(Worker& worker, const WorkerAttach& attach, TimePoint now);
  void RecordHostTime(Worker& worker, const HostTime& host_time, TimePoint now);
  void HandleProgress(Worker& worker, const WorkerProgress& progress, TimePoint now);
  // Returns whether `worker` was running the canary.
  bool EndCanaryWithoutResult(Worker& worker);
  void HandleReturn(Worker& worker, const UnitReturn& unit_return, TimePoint now);
  void ForwardInvitation(const Worker& leader, const NodeInvitation& invitation);
  void HandleDescription(EnsembleDescription ensemble, TimePoint now);
  void HandleFenceRequest(Worker& worker, const FenceRequest& request);
  void HandleFenceGrant(const FenceGrant& grant);
  void SendDescription(Worker& worker, TimePoint now);
  void HandleLease(const Lease& lease, TimePoint now);
  void HandleDirective(SiteDirective directive, TimePoint now);
  void ClaimUnits(const RangeSet& units);
  void ReissueUnits(const RangeSet& candidates, TimePoint now);
  // Those with an attempt record become retries instead of `state`.
  void RequeueUnits(const RangeSet& units, UnitState state);
  void RequeueDeferredUnits(TimePoint now);
  void ReissueUnaccountedUnits(TimePoint now);
  void ReturnLongUnits();

  uint64_t CountStartableUnits(TimePoint now) const;
  // Returns when to call it again, at the latest.
  TimePoint ServeWorkers(bool is_check, TimePoint now);
  bool AssignNextUnits(Worker& worker, TimePoint now);
  uint64_t StartUnits(Worker& worker, RangeSet units, UnitState source, TimePoint now) override;
  void AssignRetry(Worker& worker, uint64_t unit_id, TimePoint now);
  void AssignHealthCheck(Worker& worker, TimePoint now);
  void AssignStageCheck(Worker& worker, TimePoint now);
  void AssignUnits(Worker& worker, const RangeSet& units, bool is_urgent, TimePoint now);
  void StopWorker(Worker& worker, const WorkerStop& stop = {});
  void ReleaseWorker(Worker& worker) override;
  void StopCopiesIfStarving(TimePoint now);
  bool IsRunningStoppableCopy(const Worker& worker) const {
    return !directive_.has_side_effects && !worker.units.empty() &&
           worker.units.Subtract(worker.copied_units).empty();
  }
  void EndSession(std::optional<TimePoint> start_time);
  void CheckForHang(Worker& worker, TimePoint now);
  void CheckWorker(Worker& worker, TimePoint now);

  const ProcessContext& context_;
  const SchedulerTimings timings_;
  // How long messages inside the site can take to account for a unit or a restarted worker.
  const Duration settling_time_;
  SiteState& state_;
  DispatcherEnvironment& environment_;
  SiteDirective directive_;
  WorkerPool pool_;
  MasterSession session_;
  SiteLoad load_;  // As of check_time_, apart from assigned_count and time_limit.
  ResultWindow window_{directive_, timings_};
  UnitSelector selector_{timings_, directive_, load_, state_, pool_};
  FailureTracker failures_{context_.job, timings_, directive_, load_, state_, pool_, session_, *this};
  HostPacker packer_{context_.job.sites[context_.site].cores_per_worker,
                     timings_,
                     directive_,
                     state_,
                     pool_,
                     selector_,
                     *this};
  // With classes: whether anything may start that could not at the latest pass, and when the next may begin.
  bool is_pass_due_ = true;
  TimePoint next_pass_time_;
  bool have_hosts_changed_ = true;
  ResourceAmounts requestable_size_;

  TimePoint check_time_, accounting_time_;
  TimePoint first_session_time_;
  TimePoint worker_presence_time_, usable_worker_time_;
  TimePoint master_message_time_;  // Of the latest one, in any session.
  TimePoint resume_time_;          // No unit starts before it.
  bool is_check_due_ = true;
  bool has_unobserved_workers_ = false;
  TimePoint prefetch_deadline_;  // Until then, prefetched units may return to the queue, so no copy starts.
  RangeSet unsaved_units_;       // Assigned, but withdrawn or failed, so their files do not matter.
  // Queued again while a worker may have had them. Only their workers' deaths need a search of the pool.
  RangeSet repeated_units_;
  // Until these times, units whose stored input was unavailable wait behind the queue, as copies do.
  std::multimap<TimePoint, RangeSet> deferred_units_;
  TimePoint starvation_time_;  // Since then, units have waited and none was assigned.
  TimePoint reissue_time_;     // Of the latest re-issue.
  uint64_t reissue_count_ = 0;
};

}  // namespace metacomm
