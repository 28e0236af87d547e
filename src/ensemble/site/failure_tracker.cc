#include "ensemble/site/failure_tracker.h"

#include <fmt/format.h>

#include <bit>

namespace metacomm {
namespace {

// A unit that fails after each restart from a checkpoint must also end.
constexpr uint32_t kMaxDiscardedCheckpointCount = 3;
// A unit that a new host preempts after this share of the limit does not fit the site.
constexpr double kOutlastingShare = 0.8;
// Without progress, further ones are losses: a unit may cause them, for example through a memory monitor.
constexpr uint32_t kMaxUncountedPreemptionCount = 40;

}  // namespace

using enum UnitState;

void FailureTracker::RecordSuccess(Worker& worker, uint64_t unit_id, TimePoint now) {
  if (state_.has_classes()) {
    const int32_t rank = state_.classes().GetClass(unit_id).rank;
    CountFailures(stages_.RecordSuccess(rank, worker.start_time, now));
    std::erase_if(worker.breaker->unconfirmed_failures, [&](const auto& entry) {
      return entry.second.rank != rank && stages_.HoldFailure(entry.first, entry.second, now);
    });
  }
  ResolveFailures(*worker.breaker, FailureKind::kFailure);
  worker.breaker->RecordSuccess();
  has_latest_execution_failed_ = false;
}

void FailureTracker::RecordFailure(Worker& worker, uint64_t unit_id, ReturnReason reason,
                                   const std::string& message, TimePoint now) {
  const RangeSet units = state_.SelectUnfinished(RangeSet::Of(unit_id));
  // The checkpoint may be at fault. The worker has deleted it.
  if (reason == ReturnReason::kFailure && worker.resumed_unit == unit_id && !units.empty() &&
      state_.ModifyAttempts(unit_id).discarded_checkpoint_count++ < kMaxDiscardedCheckpointCount) {
    checkpoint_warnings_.AddWarning(
        fmt::format("unit {} has failed after continuing from its checkpoint, and has started again: {}",
                    unit_id, message.substr(0, message.find('\n'))),
        now);
    return CountFailure(unit_id, FailureKind::kNone);
  }
  const int32_t rank = state_.classes().GetClass(unit_id).rank;
  // The worker has succeeded with another stage.
  if (worker.is_running_canary && state_.canary() != unit_id && state_.has_classes() &&
      !pool_.IsOpen(*worker.breaker) && worker.breaker->unconfirmed_failures.empty())
    return stages_.RecordFailedCheck(rank, now);
  if (reason == ReturnReason::kHostFault && !recovery_deadline_) {
    recovery_deadline_ = now + timings_.silence_timeout;
    environment_.RequireConfirmation();
  }
  session_.pending_report().failed_units.Insert(units);
  session_.pending_report().failure_time += now - worker.start_time;
  CircuitBreaker& breaker = *worker.breaker;
  breaker.host = worker.host;
  breaker.reason = message.substr(0, message.find('\n'));
  breaker.confirmation_deadline = now + 4 * directive_.unit_time + timings_.silence_timeout;
  if (worker.is_running_canary || pool_.IsOpen(breaker)) {
    RecordFailedCheck(worker, reason, now);
    return state_.SetState(units, state_.attempts().contains(unit_id) ? kRetry : kQueued);
  }
  const bool has_failed_before = breaker.failure_score > 0;
  breaker.failure_score += reason == ReturnReason::kInterruption ? 1.0 / kLossesPerFailure : 1;
  const bool is_repeated =
      std::exchange(has_latest_execution_failed_, reason != ReturnReason::kInterruption) || has_failed_before;
  if (units.empty()) return;

  AttemptRecord& record = state_.ModifyAttempts(unit_id);
  const bool is_first_failure = record.failed_ranks.empty();
  record.host = worker.host;
  record.message = message;
  if (reason != ReturnReason::kInterruption || record.loss_count + 1 >= kLossesPerFailure) {
    record.failed_ranks.Insert(worker.id.rank);
    record.failed_hosts.insert(worker.host);
  }
  worker.failed_units.Insert(unit_id);
  const uint32_t max_attempts = job_.max_attempts;
  const bool is_failure = reason == ReturnReason::kFailure ||
                          (reason == ReturnReason::kHostFault && !directive_.confirms_failures);
  const FailureKind kind = is_failure ? FailureKind::kFailure : FailureKind::kLoss;
  // The failure that leaves one attempt, or takes the only one, needs confirmation. So does the last loss, at
  // a worker that may be broken.
  if (is_failure ? record.failure_count + 2 == std::max(max_attempts, 2U)
                 : record.loss_count + 2 == GetMaxLossCount(max_attempts) ||
                       (has_failed_before && record.loss_count + 1 == GetMaxLossCount(max_attempts))) {
    breaker.unconfirmed_failures[unit_id] = {kind, is_failure && is_first_failure && max_attempts == 1, rank,
                                             now};
    if (is_repeated && max_attempts == 1 && directive_.confirms_failures) DiscountSingleAttempts();
    return state_.SetState(units, kUnconfirmed);
  }
  CountFailure(unit_id, kind);
  if (!is_failure) MoveIfInterrupted(unit_id, now);
}

// Failures in a row may be an outage that is over before the next success, so that only a second execution
// tells a good unit from a bad one.
void FailureTracker::DiscountSingleAttempts() {
  for (auto& [rank, breaker] : pool_.breakers()) {
    for (auto& [unit_id, failure] : breaker.unconfirmed_failures) {
      if (failure.is_single_attempt && failure.kind == FailureKind::kFailure)
        failure.kind = FailureKind::kNone;
    }
  }
}

void FailureTracker::RecordFailedCheck(Worker& worker, ReturnReason reason, TimePoint now) {
  CircuitBreaker& breaker = *worker.breaker;
  breaker.RecordFailedCheck(timings_, now);
  // A new process is rid of a leak or a corrupt state. If that does not help, restarts become rarer.
  if (reason == ReturnReason::kFailure && std::has_single_bit(breaker.failed_check_count) &&
      pool_.IsAvailable(worker))
    environment_.RestartWorker(worker);
  // Only the first failed check can be the work of a unit that corrupts its process.
  if (breaker.failed_check_count > 1) return ResolveFailures(breaker, FailureKind::kNone);
  LogMessage(
      fmt::format("rank {} on host {} is quarantined: {}", worker.id.rank, worker.host, breaker.reason));
  // The fault may have hit other workers too, and be over by their next execution.
  for (auto& [rank, other] : pool_.breakers()) other.DowngradeFailures();
}

void FailureTracker::CountFailure(uint64_t unit_id, FailureKind kind) {
  AttemptRecord& record = state_.ModifyAttempts(unit_id);
  record.failure_count += kind == FailureKind::kFailure;
  record.loss_count += kind == FailureKind::kLoss;
  session_.pending_report().attempts[unit_id] = record;
  retry_count_ += !record.IsExhausted(job_.max_attempts);
  ScheduleRetry(unit_id);
}

void FailureTracker::ScheduleRetry(uint64_t unit_id) {
  const AttemptRecord& record = state_.attempts().at(unit_id);
  state_.SetState(RangeSet::Of(unit_id), record.IsExhausted(job_.max_attempts)              ? kReturning
                                         : record.preemption_count >= kInterruptionsPerMove ? kCopy
                                                                                            : kRetry);
}

// The master decides where and when it runs next.
void FailureTracker::ReturnFailedUnit(uint64_t unit_id) {
  session_.pending_report().avoided_units.Insert(unit_id);
  state_.SetState(RangeSet::Of(unit_id), kReturning);
  environment_.RequestReport();
}

void FailureTracker::ResolveFailures(CircuitBreaker& breaker, FailureKind max_kind) {
  CountFailures(std::exchange(breaker.unconfirmed_failures, {}), max_kind);
}

void FailureTracker::CountFailures(const StageHealth::Failures& failures, FailureKind max_kind) {
  for (const auto& [unit_id, failure] : failures) {
    if (!state_.leases()[kUnconfirmed].Contains(unit_id)) continue;
    CountFailure(unit_id, std::min(failure.kind, max_kind));
    ReturnFailedUnit(unit_id);
  }
}

void FailureTracker::HandleCheckpoint(Worker& worker, const CheckpointReport& checkpoint, TimePoint now) {
  const uint64_t unit_id = checkpoint.unit_id;
  if (!checkpoint.warning.empty()) checkpoint_warnings_.AddWarning(checkpoint.warning, now);
  if (checkpoint.kind == CheckpointReport::kLimited || !worker.units.Contains(unit_id) ||
      worker.discarded_units.Contains(unit_id) || !state_.leases().units().Contains(unit_id))
    return;
  has_checkpoints_ = true;
  worker.checkpoint_progress = checkpoint.progress;
  if (checkpoint.kind == CheckpointReport::kLoaded) worker.resumed_unit = unit_id;
  // An execution is late only by the time since its latest checkpoint.
  pool_.SetStartTime(worker, now);
  AttemptRecord& record = state_.ModifyAttempts(unit_id);
  const bool had_losses = record.loss_count > 0;
  AttemptRecord update{.checkpoint_progress = checkpoint.progress, .recovery_count = record.recovery_count};
  // A unit that has lost its furthest checkpoint advances if each attempt continues from a later one.
  if (checkpoint.kind == CheckpointReport::kLoaded &&
      std::exchange(record.loaded_progress, checkpoint.progress) < checkpoint.progress &&
      checkpoint.progress < record.checkpoint_progress)
    ++update.recovery_count;
  record.Merge(update);
  if (had_losses) session_.pending_report().attempts[unit_id] = record;
}

// The end of an allocation is no fault of a unit, but one that meets it repeatedly must move.
void FailureTracker::RecordPreemption(const Worker& worker, uint64_t unit_id, TimePoint now) {
  if (state_.SelectUnfinished(RangeSet::Of(unit_id)).empty()) return;
  const AttemptRecord& record = state_.GetAttempts(unit_id);
  // One host may end before its checkpoint is stored.
  const bool may_advance = (has_checkpoints_ || record.checkpoint_progress > 0s) &&
                           record.preemption_count < kInterruptionsPerMove;
  if (!may_advance && worker.deadline &&
      *worker.deadline - worker.start_time >= kNewHostShare * load_.time_limit &&
      worker.GetRunningTime(now) >= kOutlastingShare * load_.time_limit) {
    session_.pending_report().outlasting_units.Insert(unit_id);
    return state_.SetState(RangeSet::Of(unit_id), kReturning);
  }
  AttemptRecord& modified_record = state_.ModifyAttempts(unit_id);
  const bool is_loss = ++modified_record.preemption_count > kMaxUncountedPreemptionCount;
  if (is_loss) {
    modified_record.host = worker.host;
    modified_record.message = "each attempt was ended by SIGTERM, or with its host, before a checkpoint";
  }
  CountFailure(unit_id, is_loss ? FailureKind::kLoss : FailureKind::kNone);
  MoveIfInterrupted(unit_id, now);
}

// A site's hosts may be too small or too short-lived for the unit. Its checkpoints stay at the site.
void FailureTracker::MoveIfInterrupted(uint64_t unit_id, TimePoint now) {
  const AttemptRecord& record = state_.attempts().at(unit_id);
  const uint32_t count = record.loss_count + record.preemption_count;
  if (count % kInterruptionsPerMove != 0 || record.checkpoint_progress > 0s) return;
  // The first time may be chance, so the site also re-issues it: the master or the link may be about to fail.
  session_.pending_report().avoided_units.Insert(unit_id);
  if (count > kInterruptionsPerMove && session_.IsMasterResponsive(now)) ReturnFailedUnit(unit_id);
}

void FailureTracker::ResolveOverdueFailures(TimePoint now) {
  CountFailures(directive_.confirms_failures ? stages_.TakeDueFailures(load_.worker_count, now)
                                             : stages_.TakeAllFailures());
  for (auto& [rank, breaker] : pool_.breakers()) {
    if (!directive_.confirms_failures) ResolveFailures(breaker, FailureKind::kFailure);
    if (now > breaker.confirmation_deadline)
      ResolveFailures(breaker, state_.canary() ? FailureKind::kLoss : FailureKind::kNone);
  }
}

std::string FailureTracker::GetWarning(TimePoint now) const {
  return checkpoint_warnings_.FormatWarnings(now);
}

}  // namespace metacomm
