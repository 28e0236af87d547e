#pragma once

#include "ensemble/site/gateway_environment.h"
#include "ensemble/site/site_state.h"
#include "ensemble/site/throughput_model.h"
#include "ensemble/site/worker_pool.h"

namespace metacomm {

// Hands a site's leased units to its workers and re-issues them, with or without contact to the master. One
// gateway of a site has a dispatcher; a new one starts from the mirrored SiteState.
//
// Each leased unit is queued, assigned to a worker, held as a result by a gateway, or parked for the master.
// One that is none of these for a grace period is an orphan and is queued again, whatever was lost.
class SiteDispatcher {
 public:
  using SendFunction = std::function<void(const SessionId& session, const Message& message)>;

  SiteDispatcher(const ProcessContext& context, uint64_t term, SiteState& state,
                 GatewayEnvironment& environment, SendFunction send_to_master, TimePoint now);

  // Handles WorkerAttach, WorkerProgress and UnitReturn.
  void HandleWorkerMessage(uint64_t connection, const ClientIdentity& identity, const Message& message,
                           TimePoint now);
  void HandleWorkerDisconnected(uint64_t connection, TimePoint now) { pool_.Detach(connection, now); }
  void HandleWorkerDeath(const ProcessId& id, const std::optional<ExitNotice>& notice, TimePoint now);
  // `update` has been applied to the SiteState.
  void HandleBacklogUpdate(const BacklogUpdate& update);

  // Ends the session with the master. If `has_path`, a new one begins.
  void ResetSession(bool has_path, TimePoint now);
  void HandleMasterMessage(const SessionId& session, Message message, TimePoint now);

  void Flush(TimePoint now);
  void Tick(TimePoint now);
  // This process did not run for a while: what seems overdue may only be unread, and its state may be stale.
  void HandlePause(TimePoint now);

 private:
  using Worker = WorkerPool::Worker;

  void HandleDescription(EnsembleDescription ensemble, TimePoint now);
  void HandleLease(const Lease& lease);
  void HandleRecall(const Recall& recall, TimePoint now);
  void HandleReturn(Worker& worker, const UnitReturn& unit_return, TimePoint now);
  void RecordAttempt(uint64_t unit_id, Worker& worker, bool is_failure, const std::string& message,
                     TimePoint now);
  // Returns those of `units` that are leased and that nothing at this site is working on.
  RangeSet SelectAbandoned(const RangeSet& units) const;
  void Reissue(const RangeSet& candidates);
  void Unqueue(const RangeSet& units);
  void Release(const RangeSet& units);
  void ReturnToMaster(const RangeSet& units, ReturnReason reason = ReturnReason::kUnstarted,
                      const std::string& message = {});
  void ReturnParkedUnits();
  void SendToMaster(const Message& message);
  void AssignUnits(TimePoint now);
  std::optional<uint64_t> FindRetryFor(const Worker& worker) const;
  bool AssignTo(Worker& worker, TimePoint now);
  void ReissueUnconfirmed(TimePoint now);
  void FindOrphans(TimePoint now);
  void SendReport(TimePoint now);
  bool IsMasterResponsive(TimePoint now) const;

  const ProcessContext& context_;
  const uint64_t term_;
  const Duration orphan_grace_;
  SiteState& state_;
  GatewayEnvironment& environment_;
  SendFunction send_to_master_;
  WorkerPool pool_;
  ThroughputModel model_;

  RangeSet urgent_units_;      // Re-issued; they precede the queue.
  RangeSet retry_units_;       // Blamed for an attempt; they precede everything and run one at a time.
  RangeSet duplicated_units_;  // May be at more than one worker.
  RangeSet parked_units_, refused_units_;  // To be returned when the master is reachable.
  std::string refusal_message_;
  // Re-issued units that a worker has not confirmed, with the deadline.
  std::map<ProcessId, std::pair<RangeSet, TimePoint>> unconfirmed_;
  RangeSet suspected_orphans_;
  TimePoint next_orphan_check_;

  SessionId session_;
  bool has_session_ = false;
  std::optional<TimePoint> session_start_time_;  // When to send the next SiteHello.
  TimePoint guidance_time_;
  std::optional<TimePoint>
      stale_since_;  // From a pause until the master has released what was saved meanwhile.
  Guidance guidance_;
  SiteReport report_;
  TimePoint report_time_;
  TimePoint worker_presence_time_;  // Of the latest report with a worker.
  bool is_report_due_ = false;
};

}  // namespace metacomm
