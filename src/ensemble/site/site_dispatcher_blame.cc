// How a SiteDispatcher decides whether a unit or a worker is to blame (docs/internals/scheduling.md).
#include <fmt/format.h>

#include <bit>
#include <csignal>
#include <cstring>

#include "ensemble/site/site_dispatcher.h"

namespace metacomm {
namespace {

// Whether the process ended by its own doing. These signals come from an operator or the system instead.
bool IsCrash(const ExitNotice& notice) {
  return notice.signal != SIGKILL && notice.signal != SIGTERM && notice.signal != SIGINT &&
         notice.signal != SIGHUP;
}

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
  if (worker.units.empty()) pool_.SetStartTime(worker, now);
  is_check_due_ = true;
  if (unit_return.generation != state_.ensemble().generation ||
      unit_return.reason == ReturnReason::kUnstarted) {
    state_.SetState(SelectUnfinished(units), kQueued);
  } else if (unit_return.reason == ReturnReason::kRefusal) {
    if (worker.is_running_control) state_.SetControlUnit(std::nullopt);
    state_.SetState(SelectUnfinished(units), kRefused);
    session_.pending_report().refusal_message = unit_return.message;
  } else {
    RecordFailure(worker, units.front(), unit_return.reason, unit_return.message, now);
  }
  worker.is_running_control = false;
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
  if (!worker->is_running_control) units = state_.SubtractHeld(std::move(units));
  RangeSet reassigned_units = worker->reissued_units;
  // A copy that has started during the worker's silence is its unit's re-issue.
  for (const auto& [other_id, other] : pool_.workers()) {
    if (!notice && other.connection && other.assignment_time > worker->assignment_time)
      reassigned_units.Insert(other.units.Intersect(units));
  }
  reassigned_units = reassigned_units.Intersect(state_.leases()[kStarted]);
  if (!units.empty()) reissue_time_ = now;
  if (worker->connection) pool_.DetachWorker(*worker->connection, now);
  const bool is_orderly = worker->is_draining || is_announced;
  state_.RecordWorkerEnd(id, !is_orderly);
  if (!is_orderly) {
    const std::string description = DescribeDeath(notice, context_.job.reissue_timeout);
    LogMessage(fmt::format("rank {} on host {} died with {} units: {}", id.rank, worker->host, units.size(),
                           description.substr(0, description.find('\n'))));
    // Without a notice, the running unit is most likely the first one.
    std::optional<uint64_t> running_unit = notice ? notice->running_unit : std::nullopt;
    if (!notice && !units.empty()) running_unit = units.front();
    if (running_unit && units.Contains(*running_unit)) {
      units.Erase(*running_unit);
      if (!notice) state_.ModifyAttempts(*running_unit).has_silent_copy = true;
      const ReturnReason reason =
          notice && IsCrash(*notice) ? ReturnReason::kFailure : ReturnReason::kInterruption;
      RecordFailure(*worker, *running_unit, reason, description, now);
    }
  }
  pool_.RemoveWorker(id);
  ReissueUnits(units.Subtract(reassigned_units), now);
  // Another worker already has these units.
  state_.SetState(reassigned_units.Intersect(state_.leases()[kRetry]), kStarted);
  is_check_due_ = true;
}

void SiteDispatcher::RecordFailure(Worker& worker, uint64_t unit_id, ReturnReason reason,
                                   const std::string& message, TimePoint now) {
  if (reason == ReturnReason::kHostFault && !recovery_deadline_) {
    recovery_deadline_ = now + timings_.silence_timeout;
    directive_.requires_evidence = true;
  }
  WorkerPool::Health& health = *worker.health;
  const bool is_probe = pool_.RecordFailure(worker, reason, message, now);
  // A new process is rid of a leak or a corrupt state. If that does not help, restarts become rarer.
  if (is_probe && reason == ReturnReason::kFailure && std::has_single_bit(health.failed_probe_count) &&
      pool_.IsAvailable(worker)) {
    StopWorker(worker);
  }
  // The first failed probe may still be the work of a unit that corrupts its process.
  if (is_probe && health.failed_probe_count > 1) SettleCharges(health, Charge::kNothing);
  health.evidence_deadline = now + 4 * directive_.unit_time + timings_.silence_timeout;
  if (SelectUnfinished(RangeSet::Of(unit_id)).empty()) return;
  if (is_probe)
    return state_.SetState(RangeSet::Of(unit_id), state_.attempts().contains(unit_id) ? kRetry : kQueued);

  AttemptRecord& record = state_.ModifyAttempts(unit_id);
  record.host = worker.host;
  record.message = message;
  if (reason != ReturnReason::kInterruption || record.loss_count + 1 >= kLossesPerFailure) {
    record.failed_ranks.Insert(worker.id.rank);
    record.failed_hosts.insert(worker.host);
  }
  worker.failed_units.Insert(unit_id);
  const uint32_t max_attempts = context_.job.max_attempts;
  const bool is_failure = reason == ReturnReason::kFailure ||
                          (reason == ReturnReason::kHostFault && !directive_.requires_evidence);
  const Charge charge = is_failure ? Charge::kFailure : Charge::kLoss;
  // The charge that leaves one attempt, or takes the only one, needs evidence.
  const bool needs_evidence = is_failure ? record.failure_count + 2 == std::max(max_attempts, 2U)
                                         : record.loss_count + 2 == GetMaxLossCount(max_attempts);
  if (!needs_evidence) return ChargeUnit(unit_id, charge);
  health.pending_charges[unit_id] = charge;
  state_.SetState(RangeSet::Of(unit_id), kAwaitingEvidence);
}

void SiteDispatcher::ChargeUnit(uint64_t unit_id, Charge charge) {
  AttemptRecord& record = state_.ModifyAttempts(unit_id);
  record.failure_count += charge == Charge::kFailure;
  record.loss_count += charge == Charge::kLoss;
  session_.pending_report().attempts[unit_id] = record;
  load_.reissue_count += !record.IsExhausted(context_.job.max_attempts);
  ScheduleRetry(unit_id);
}

void SiteDispatcher::ScheduleRetry(uint64_t unit_id) {
  const bool is_exhausted = state_.attempts().at(unit_id).IsExhausted(context_.job.max_attempts);
  state_.SetState(RangeSet::Of(unit_id), is_exhausted ? kReturning : kRetry);
}

void SiteDispatcher::SettleCharges(WorkerPool::Health& health, Charge limit) {
  for (const auto& [unit_id, charge] : std::exchange(health.pending_charges, {})) {
    if (!state_.leases()[kAwaitingEvidence].Contains(unit_id)) continue;
    ChargeUnit(unit_id, std::min(charge, limit));
    // The master decides where and when it runs next.
    state_.SetState(RangeSet::Of(unit_id), kReturning);
    is_check_due_ = true;
  }
}

void SiteDispatcher::SettleOverdueCharges(TimePoint now) {
  for (auto& [rank, health] : pool_.health_by_rank()) {
    if (!directive_.requires_evidence) SettleCharges(health, Charge::kFailure);
    if (now > health.evidence_deadline)
      SettleCharges(health, state_.control_unit() ? Charge::kLoss : Charge::kNothing);
  }
}

// Returns whether the worker has got a unit, or is restarted for one.
bool SiteDispatcher::AssignRetry(Worker& worker, TimePoint now) {
  for (const auto& [begin, end] : state_.leases()[kRetry].ranges()) {
    for (uint64_t unit_id = begin; unit_id < end; ++unit_id) {
      const auto attempts = state_.attempts().find(unit_id);
      const AttemptRecord& record = attempts != state_.attempts().end() ? attempts->second : AttemptRecord();
      if (!pool_.IsSuitableFor(worker, record, now)) continue;
      // The last attempt needs another process, unless a control unit has shown that bad units are common.
      if (worker.failed_units.Contains(unit_id) && record.failure_count > 0 &&
          record.failure_count + 1 == context_.job.max_attempts && directive_.requires_evidence &&
          worker.health->failure_limit == kSuspectFailureCount) {
        StopWorker(worker);
      } else {
        AssignUnits(worker, RangeSet::Of(unit_id), true, now);
      }
      return true;
    }
  }
  return false;
}

// An idle worker runs the control unit if it is suspect, or if charges await its success.
void SiteDispatcher::AssignProbe(Worker& worker, TimePoint now) {
  WorkerPool::Health& health = *worker.health;
  const bool is_suspect = pool_.IsSuspect(health);
  if (worker.requested_count == 0 || (!is_suspect && health.pending_charges.empty())) return;
  if (now < std::max(resume_time_, health.next_probe_time)) return;
  // The control unit may itself be at fault, so every second probe is a unit from elsewhere in the ensemble.
  RangeSet units;
  if (is_suspect && (!state_.control_unit() || health.failed_probe_count % 2 == 1)) {
    // That unit may be at fault too, so the site's probes take the waiting units in descending order.
    const RangeSet waiting_units = state_.GetWaitingUnits();
    RangeSet untried_units = waiting_units.Intersect({0, probe_unit_id_});
    if (untried_units.empty()) {
      // Until the master can send a control unit, all workers would repeat the same few bad units.
      const bool has_other_probe = state_.control_unit() || session_.IsMasterResponsive(now);
      if (!has_other_probe && now < probe_cycle_time_ + timings_.silence_timeout) return;
      untried_units = waiting_units;
      if (!untried_units.empty()) probe_cycle_time_ = now;
    }
    units = untried_units.TakeLast(1);
    if (!units.empty()) probe_unit_id_ = units.front();
  }
  if (units.empty() && state_.control_unit()) {
    units = RangeSet::Of(*state_.control_unit());
    worker.is_running_control = true;
  }
  if (!units.empty()) AssignUnits(worker, units, false, now);
}

}  // namespace metacomm
