#pragma once

#include "ensemble/checkpoint/checkpoint_warnings.h"
#include "ensemble/site/master_session.h"
#include "ensemble/site/stage_health.h"

namespace metacomm {

// Decides whether an execution without a result counts against its unit or its worker, and where the unit
// runs next (docs/internals/scheduling.md). It keeps the site's attempt records and circuit breakers.
class FailureTracker {
 public:
  using Worker = WorkerPool::Worker;
  class Environment {
   public:
    virtual ~Environment() = default;
    virtual void RestartWorker(Worker& worker) = 0;
    // The master should get the pending report soon.
    virtual void RequestReport() = 0;
    // Sets SiteDirective::confirms_failures.
    virtual void RequireConfirmation() = 0;
  };

  // The references must outlive the tracker. Of `load`, it reads the time limit.
  FailureTracker(const JobDescription& job, const SchedulerTimings& timings, const SiteDirective& directive,
                 const SiteLoad& load, SiteState& state, WorkerPool& pool, MasterSession& session,
                 Environment& environment)
      : job_(job),
        timings_(timings),
        directive_(directive),
        load_(load),
        state_(state),
        pool_(pool),
        session_(session),
        environment_(environment) {}

  // It confirms the earlier failures of the worker, unless they are of another stage, and those of its stage.
  void RecordSuccess(Worker& worker, uint64_t unit_id, TimePoint now);
  void RecordFailure(Worker& worker, uint64_t unit_id, ReturnReason reason, const std::string& message,
                     TimePoint now);
  void RecordPreemption(const Worker& worker, uint64_t unit_id, TimePoint now);
  void HandleCheckpoint(Worker& worker, const CheckpointReport& checkpoint, TimePoint now);
  // Resolves the failures that no longer wait for a confirmation.
  void ResolveOverdueFailures(TimePoint now);
  // The successes so far are of another description.
  void ResetStageHealth() { CountFailures(stages_.TakeAllFailures(), FailureKind::kNone); }
  // Sets the state of a unit that has an attempt record.
  void ScheduleRetry(uint64_t unit_id);

  // Even in a run in which nothing has succeeded, the site's hosts get some time to recover from a fault.
  bool IsRecovering(TimePoint now) const { return now < recovery_deadline_; }
  // As in SiteLoad.
  std::string GetWarning(TimePoint now) const;
  StageHealth& stages() { return stages_; }
  bool has_checkpoints() const { return has_checkpoints_; }
  uint64_t retry_count() const { return retry_count_; }

 private:
  void DiscountSingleAttempts();
  void RecordFailedCheck(Worker& worker, ReturnReason reason, TimePoint now);
  void CountFailure(uint64_t unit_id, FailureKind kind);
  void ReturnFailedUnit(uint64_t unit_id);
  // Both count each failure as at most `max_kind`.
  void CountFailures(const StageHealth::Failures& failures, FailureKind max_kind = FailureKind::kFailure);
  void ResolveFailures(CircuitBreaker& breaker, FailureKind max_kind);
  void MoveIfInterrupted(uint64_t unit_id, TimePoint now);

  const JobDescription& job_;
  const SchedulerTimings& timings_;
  const SiteDirective& directive_;
  const SiteLoad& load_;
  SiteState& state_;
  WorkerPool& pool_;
  MasterSession& session_;
  Environment& environment_;

  StageHealth stages_{job_, timings_};
  std::optional<TimePoint> recovery_deadline_;
  bool has_latest_execution_failed_ = false;
  uint64_t retry_count_ = 0;
  bool has_checkpoints_ = false;
  CheckpointWarnings checkpoint_warnings_;
};

}  // namespace metacomm
