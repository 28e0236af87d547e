// How a SiteDispatcher decides whether a failure is a unit's or a worker's (docs/internals/scheduling.md).
#include <fmt/format.h>

#include <bit>
#include <cmath>
#include <csignal>
#include <cstring>

#include "ensemble/site/site_dispatcher.h"

namespace metacomm {
namespace {

// A unit that fails after each restart from a checkpoint must also end.
constexpr uint32_t kMaxDiscardedCheckpointCount = 3;
// The end of a large allocation leaves thousands of retries, and as many workers whose time is too short.
constexpr uint32_t kMaxTooLongRetryCount = 16;

std::string DescribeDeath(const std::optional<ExitNotice>& notice, Duration reissue_timeout) {
  if (!notice) {
    return fmt::format("the worker was silent for two thirds of reissue_timeout ({:g} s)",
                       ToSeconds(reissue_timeout));
  }
  std::string text = notice->signal != 0
                         ? fmt::format("the worker was terminated by signal {} ({})", notice->signal,
                                       strsignal(notice->signal))
                         : fmt::format("the worker exited with status {}", notice->exit_status);
  return notice->error_output.empty() ? text : text + "\n" + notice->error_output;
}

}  // namespace

using enum UnitState;

void SiteDispatcher::HandleReturn(Worker& worker, const UnitReturn& unit_return, TimePoint now) {
  const RangeSet units = unit_return.units.Intersect(worker.units);
  if (units.empty()) return;
  worker.units.Erase(units);
  if (worker.fence_request && units.Contains(worker.fence_request->unit_id)) worker.fence_request.reset();
  is_check_due_ = true;
  if (unit_return.reason != ReturnReason::kUnstarted || (worker.is_draining && worker.units.empty()))
    session_.totals().lost_seconds += ToSeconds(now - worker.start_time);
  if (unit_return.reason == ReturnReason::kUnstarted ||
      !state_.ensemble().SelectDiscardedUnits(units, unit_return.generation).empty()) {
    RequeueUnits(SelectUnfinished(units), units == worker.urgent_units ? kReissued : kQueued);
    if (worker.is_draining)
      state_.SetState(units.Intersect(worker.copied_units).Intersect(state_.GetWaitingUnits()), kCopy);
  } else if (unit_return.reason == ReturnReason::kPreemption) {
    RecordPreemption(worker, units.front(), now);
  } else if (unit_return.reason == ReturnReason::kRefusal) {
    if (worker.is_running_canary) state_.SetCanary(std::nullopt);
    state_.SetState(SelectUnfinished(units), kRefused);
    session_.pending_report().refusal_messages[units.front()] = unit_return.message;
  } else {
    RecordFailure(worker, units.front(), unit_return.reason, unit_return.message, now);
  }
  worker.is_running_canary = false;
  if (worker.units.empty()) pool_.SetStartTime(worker, now);
}

void SiteDispatcher::HandleWorkerDeath(const ProcessId& id, const std::optional<ExitNotice>& notice,
                                       TimePoint now) {
  Worker* worker = pool_.FindWorker(id);
  const bool is_announced = notice && (notice->is_requested || notice->is_finished);
  if (worker == nullptr) {
    // It died with an earlier dispatcher, or while that was silent. ReissueUnaccountedUnits finds its units.
    // The gateway that acknowledged a repeated notice has counted that death, perhaps under another counter.
    const bool is_death =
        id.rank != kMasterRank && !is_announced && (!notice || (notice->signal != 0 && !notice->is_repeated));
    return state_.RecordWorkerEnd(id, is_death);
  }
  RangeSet units = std::exchange(worker->units, {});
  if (!worker->is_running_canary) units = state_.SubtractHeld(std::move(units));
  if (!units.empty()) session_.totals().lost_seconds += ToSeconds(worker->GetRunningTime(now));
  RangeSet reassigned_units = worker->reissued_units;
  // A copy that has started during the worker's silence is its unit's re-issue.
  if (!notice && !units.Intersect(repeated_units_).empty()) {
    for (const auto& [other_id, other] : pool_.workers()) {
      if (other.connection && other.assignment_time > worker->assignment_time)
        reassigned_units.Insert(other.units.Intersect(units));
    }
  }
  reassigned_units = reassigned_units.Intersect(state_.leases()[kStarted]);
  if (!units.empty()) reissue_time_ = now;
  const bool is_orderly =
      worker->is_draining || is_announced || (worker->deadline && now >= *worker->deadline);
  state_.RecordWorkerEnd(id, !is_orderly);
  // Its last assignment has crossed its report that it drains, so it has started none of `units`.
  const bool has_drained = std::exchange(worker->is_draining, true) && notice && !notice->running_unit;
  const std::string description = DescribeDeath(notice, context_.job.reissue_timeout);
  if (!is_orderly) {
    LogMessage(fmt::format("rank {} on host {} died with {} units: {}", id.rank, worker->host, units.size(),
                           description.substr(0, description.find('\n'))));
  }
  // Without a notice, the running unit is most likely the first one.
  std::optional<uint64_t> running_unit = notice ? notice->running_unit : std::nullopt;
  if (!notice && !units.empty()) running_unit = units.front();
  if (running_unit && units.Contains(*running_unit) && !worker->discarded_units.Contains(*running_unit)) {
    units.Erase(*running_unit);
    if (is_orderly) {
      RecordPreemption(*worker, *running_unit, now);
    } else {
      if (!notice) state_.ModifyAttempts(*running_unit).has_silent_copy = true;
      const ReturnReason reason =
          notice && notice->IsCrash() ? ReturnReason::kFailure : ReturnReason::kInterruption;
      RecordFailure(*worker, *running_unit, reason, description, now);
    }
  }
  pool_.RemoveWorker(id);
  const uint64_t reissue_count = load_.reissue_count;
  ReissueUnits(units.Subtract(reassigned_units), now);
  if (has_drained) load_.reissue_count = reissue_count;
  // Another worker already has these units.
  state_.SetState(reassigned_units.Intersect(state_.leases()[kRetry]), kStarted);
  is_check_due_ = true;
}

void SiteDispatcher::RecordFailure(Worker& worker, uint64_t unit_id, ReturnReason reason,
                                   const std::string& message, TimePoint now) {
  const RangeSet units = SelectUnfinished(RangeSet::Of(unit_id));
  // The checkpoint may be at fault. The worker has deleted it.
  if (reason == ReturnReason::kFailure && worker.resumed_unit == unit_id && !units.empty() &&
      state_.ModifyAttempts(unit_id).discarded_checkpoint_count++ < kMaxDiscardedCheckpointCount) {
    checkpoint_warning_ =
        fmt::format("unit {} has failed after continuing from its checkpoint, and has started again: {}",
                    unit_id, message.substr(0, message.find('\n')));
    checkpoint_warning_time_ = now;
    return CountFailure(unit_id, FailureKind::kNone);
  }
  if (reason == ReturnReason::kHostFault && !recovery_deadline_) {
    recovery_deadline_ = now + timings_.silence_timeout;
    directive_.confirms_failures = true;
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
  const uint32_t max_attempts = context_.job.max_attempts;
  const bool is_failure = reason == ReturnReason::kFailure ||
                          (reason == ReturnReason::kHostFault && !directive_.confirms_failures);
  const FailureKind kind = is_failure ? FailureKind::kFailure : FailureKind::kLoss;
  // The failure that leaves one attempt, or takes the only one, needs confirmation. So does the last loss, at
  // a worker that may be broken.
  if (is_failure ? record.failure_count + 2 == std::max(max_attempts, 2U)
                 : record.loss_count + 2 == GetMaxLossCount(max_attempts) ||
                       (has_failed_before && record.loss_count + 1 == GetMaxLossCount(max_attempts))) {
    breaker.unconfirmed_failures[unit_id] = {kind, is_failure && is_first_failure && max_attempts == 1};
    if (is_repeated && max_attempts == 1 && directive_.confirms_failures) DiscountSingleAttempts();
    return state_.SetState(units, kUnconfirmed);
  }
  CountFailure(unit_id, kind);
  if (!is_failure) MoveIfInterrupted(unit_id, now);
}

// Failures in a row may be an outage that is over before the next success, so that only a second execution
// tells a good unit from a bad one.
void SiteDispatcher::DiscountSingleAttempts() {
  for (auto& [rank, breaker] : pool_.breakers()) {
    for (auto& [unit_id, failure] : breaker.unconfirmed_failures) {
      if (failure.is_single_attempt && failure.kind == FailureKind::kFailure)
        failure.kind = FailureKind::kNone;
    }
  }
}

void SiteDispatcher::RecordFailedCheck(Worker& worker, ReturnReason reason, TimePoint now) {
  CircuitBreaker& breaker = *worker.breaker;
  breaker.RecordFailedCheck(timings_, now);
  // A new process is rid of a leak or a corrupt state. If that does not help, restarts become rarer.
  if (reason == ReturnReason::kFailure && std::has_single_bit(breaker.failed_check_count) &&
      pool_.IsAvailable(worker))
    StopWorker(worker);
  // Only the first failed check can be the work of a unit that corrupts its process.
  if (breaker.failed_check_count > 1) return ResolveFailures(breaker, FailureKind::kNone);
  LogMessage(
      fmt::format("rank {} on host {} is quarantined: {}", worker.id.rank, worker.host, breaker.reason));
  // The fault may have hit other workers too, and be over by their next execution.
  for (auto& [rank, other] : pool_.breakers()) other.DowngradeFailures();
}

void SiteDispatcher::CountFailure(uint64_t unit_id, FailureKind kind) {
  AttemptRecord& record = state_.ModifyAttempts(unit_id);
  record.failure_count += kind == FailureKind::kFailure;
  record.loss_count += kind == FailureKind::kLoss;
  session_.pending_report().attempts[unit_id] = record;
  load_.reissue_count += !record.IsExhausted(context_.job.max_attempts);
  ScheduleRetry(unit_id);
}

void SiteDispatcher::ScheduleRetry(uint64_t unit_id) {
  const AttemptRecord& record = state_.attempts().at(unit_id);
  state_.SetState(RangeSet::Of(unit_id), record.IsExhausted(context_.job.max_attempts)      ? kReturning
                                         : record.preemption_count >= kInterruptionsPerMove ? kCopy
                                                                                            : kRetry);
}

// The master decides where and when it runs next.
void SiteDispatcher::ReturnFailedUnit(uint64_t unit_id) {
  session_.pending_report().avoided_units.Insert(unit_id);
  state_.SetState(RangeSet::Of(unit_id), kReturning);
  is_check_due_ = true;
}

void SiteDispatcher::ResolveFailures(CircuitBreaker& breaker, FailureKind max_kind) {
  for (const auto& [unit_id, failure] : std::exchange(breaker.unconfirmed_failures, {})) {
    if (!state_.leases()[kUnconfirmed].Contains(unit_id)) continue;
    CountFailure(unit_id, std::min(failure.kind, max_kind));
    ReturnFailedUnit(unit_id);
  }
}

// Returns whether the worker has got a unit, or is restarted for one.
bool SiteDispatcher::AssignRetry(Worker& worker, TimePoint now) {
  const double max_seconds = GetAdmittedSeconds(worker, now);
  uint32_t too_long_count = 0;
  for (const auto& [begin, end] : state_.leases()[kRetry].ranges()) {
    for (uint64_t unit_id = begin; unit_id < end; ++unit_id) {
      const AttemptRecord& record = state_.GetAttempts(unit_id);
      if (!pool_.IsSuitableFor(worker, record, now)) continue;
      // Each preemption shows that the prediction was too short, and hosts near their limit ask most often.
      if (std::ldexp(PredictSeconds(unit_id), static_cast<int>(record.preemption_count)) > max_seconds) {
        if (++too_long_count == kMaxTooLongRetryCount) return false;
        continue;
      }
      // The last attempt needs another process, unless a health check has shown that bad units are common.
      if (worker.failed_units.Contains(unit_id) && record.failure_count > 0 &&
          record.failure_count + 1 == context_.job.max_attempts && directive_.confirms_failures &&
          worker.breaker->threshold == kBreakerThreshold) {
        StopWorker(worker);
      } else {
        AssignUnits(worker, RangeSet::Of(unit_id), true, now);
      }
      return true;
    }
  }
  return false;
}

// An idle worker runs a health check if its breaker is open, or if failures await its success.
void SiteDispatcher::AssignHealthCheck(Worker& worker, TimePoint now) {
  const CircuitBreaker& breaker = *worker.breaker;
  const bool is_open = pool_.IsOpen(breaker);
  if (worker.requested_count == 0 || (!is_open && breaker.unconfirmed_failures.empty())) return;
  if (now < std::max(resume_time_, breaker.next_check_time)) return;
  // The canary may itself be at fault, so every second check is a waiting unit, in descending order.
  RangeSet units;
  if (is_open && (!state_.canary() || breaker.failed_check_count % 2 == 1)) {
    units = state_.GetWaitingUnits();
    if (!units.empty() && units.front() >= check_unit_id_) {
      // Until the master can send a canary, all workers would repeat the same few bad units.
      if (!state_.canary() && !session_.IsMasterResponsive(now) &&
          now < check_cycle_time_ + timings_.silence_timeout)
        return;
      check_cycle_time_ = now;
    } else {
      units.Erase(check_unit_id_, UINT64_MAX);
    }
    units = units.TakeLast(1);
    if (!units.empty()) check_unit_id_ = units.front();
  }
  worker.is_running_canary = units.empty() && state_.canary();
  if (worker.is_running_canary) units = RangeSet::Of(*state_.canary());
  if (!units.empty()) AssignUnits(worker, units, false, now);
}

}  // namespace metacomm
