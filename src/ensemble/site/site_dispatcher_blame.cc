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
  if (worker == nullptr) {
    // It died together with an earlier dispatcher. ReissueUnaccountedUnits finds its units.
    if (id.rank != kMasterRank && (!notice || notice->is_lost)) ++load_.death_count;
    return;
  }
  RangeSet units = std::exchange(worker->units, {});
  if (!worker->is_running_control) units = state_.SubtractHeld(std::move(units));
  if (worker->connection) pool_.Detach(*worker->connection, now);
  const bool is_orderly = worker->is_draining || (notice && (notice->is_requested || notice->is_finished));
  if (!is_orderly) {
    ++load_.death_count;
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
  pool_.Remove(id);
  ReissueUnits(units);
  is_check_due_ = true;
}

void SiteDispatcher::RecordFailure(Worker& worker, uint64_t unit_id, ReturnReason reason,
                                   const std::string& message, TimePoint now) {
  if (worker.is_running_control) next_control_time_ = now;
  const bool is_probe = pool_.RecordFailure(worker, reason, message, now);
  // A new process is rid of a leak or a corrupt state. If that does not help, restarts become rarer.
  if (is_probe && reason == ReturnReason::kFailure &&
      std::has_single_bit(worker.health->failed_probe_count) && pool_.IsAvailable(worker)) {
    StopWorker(worker);
  }
  if (SelectUnfinished(RangeSet::Of(unit_id)).empty()) return;
  if (is_probe && !state_.attempts().contains(unit_id))
    return state_.SetState(RangeSet::Of(unit_id), kQueued);
  if (is_probe) return ScheduleRetry(unit_id, now);

  const uint32_t max_attempts = context_.job.max_attempts;
  const bool is_failure = reason == ReturnReason::kFailure ||
                          (reason == ReturnReason::kHostFault && !directive_.requires_evidence);
  AttemptRecord& record = state_.ModifyAttempts(unit_id);
  record.awaits_evidence = is_failure ? ++record.failure_count + 1 == max_attempts
                                      : ++record.loss_count + 1 == GetMaxLossCount(max_attempts);
  record.host = worker.host;
  record.message = message;
  if (reason != ReturnReason::kInterruption || record.loss_count >= kLossesPerFailure) {
    record.failed_ranks.Insert(worker.id.rank);
    record.failed_hosts.insert(worker.host);
  }
  session_.pending_report().attempts[unit_id] = record;
  if (is_failure) unexplained_failures_[unit_id] = now;
  load_.reissue_count += !record.IsExhausted(max_attempts);
  ScheduleRetry(unit_id, now);
}

void SiteDispatcher::ScheduleRetry(uint64_t unit_id, TimePoint now) {
  const AttemptRecord& record = state_.attempts().at(unit_id);
  if (record.awaits_evidence) unexplained_failures_[unit_id] = now;
  state_.SetState(RangeSet::Of(unit_id), record.IsExhausted(context_.job.max_attempts) ? kReturning
                                         : record.awaits_evidence                      ? kAwaitingEvidence
                                                                                       : kRetry);
}

// A failure is the unit's own if another unit has started and succeeded since. The master then decides where
// its last attempt runs.
void SiteDispatcher::ReleaseLastAttempts(TimePoint now) {
  std::erase_if(unexplained_failures_,
                [&](const auto& entry) { return entry.second <= success_start_time_; });
  if (state_.leases()[kAwaitingEvidence].empty()) return;
  // At the end of a round, a few failures do not justify the cost of a control unit.
  const bool is_isolated = state_.leases()[kQueued].empty() && !directive_.has_unleased_units &&
                           load_.usable_count == load_.worker_count &&
                           unexplained_failures_.size() < kSuspectFailureCount;
  RangeSet(state_.leases()[kAwaitingEvidence]).ForEach([&](uint64_t unit_id) {
    const auto attempts = state_.attempts().find(unit_id);
    const bool has_failed = attempts != state_.attempts().end() &&
                            attempts->second.failure_count + 1 == context_.job.max_attempts;
    if (directive_.requires_evidence && unexplained_failures_.contains(unit_id) &&
        !(is_isolated && has_failed))
      return;
    AttemptRecord& record = state_.ModifyAttempts(unit_id);
    record.awaits_evidence = false;
    session_.pending_report().attempts[unit_id] = record;
    state_.SetState(RangeSet::Of(unit_id), kReturning);
    next_control_time_ = now;
  });
}

// Returns whether the worker has got a unit, or is restarted for one.
bool SiteDispatcher::AssignRetry(Worker& worker, TimePoint now) {
  for (const auto& [begin, end] : state_.leases()[kRetry].ranges()) {
    for (uint64_t unit_id = begin; unit_id < end; ++unit_id) {
      const auto attempts = state_.attempts().find(unit_id);
      const AttemptRecord& record = attempts != state_.attempts().end() ? attempts->second : AttemptRecord();
      if (!pool_.IsSuitableFor(worker, record, now)) continue;
      // The last attempt needs another process, unless a control unit has shown that this one fails bad
      // units.
      if (worker.has_failed && directive_.requires_evidence &&
          worker.health->failure_limit == kSuspectFailureCount &&
          record.failed_ranks.Contains(worker.id.rank) &&
          record.failure_count + 1 == context_.job.max_attempts) {
        StopWorker(worker);
      } else {
        AssignUnits(worker, RangeSet::Of(unit_id), true, now);
      }
      return true;
    }
  }
  return false;
}

// An idle worker runs the control unit if it is suspect, or if units await evidence that nothing else will
// give.
void SiteDispatcher::AssignProbe(Worker& worker, TimePoint now) {
  if (worker.requested_count == 0 || now < std::max(resume_time_, worker.health->next_probe_time)) return;
  const auto& leases = state_.leases();
  RangeSet units;
  if (pool_.IsSuspect(*worker.health)) {
    // The control unit may itself be at fault, so every second probe is a unit from elsewhere in the
    // ensemble.
    for (const UnitState state : {kCopy, kRetry, kReissued, kQueued}) {
      if (!leases[state].empty() && (!state_.control_unit() || worker.health->failed_probe_count % 2 == 1))
        units = RangeSet::Of(leases[state].back());
    }
  } else if (leases[kAwaitingEvidence].empty() || !leases[kQueued].empty() || now < next_control_time_) {
    return;
  }
  if (units.empty() && state_.control_unit()) {
    units = RangeSet::Of(*state_.control_unit());
    worker.is_running_control = true;
    next_control_time_ = now + 2 * directive_.unit_time + timings_.jitter_allowance;
  }
  if (!units.empty()) AssignUnits(worker, units, false, now);
}

}  // namespace metacomm
