// Which unit a SiteDispatcher gives to a worker: order, admission under a time limit, and checkpoints
// (docs/internals/scheduling.md).
#include <cmath>

#include "ensemble/site/site_dispatcher.h"

namespace metacomm {
namespace {

// A host with this share of its site's time limit left starts any unit, since no other host could do better.
constexpr double kNewHostShare = 0.9;
// A unit that such a host preempts after this share of the limit does not fit the site.
constexpr double kOutlastingShare = 0.8;
// With checkpoints, an attempt needs only this long.
constexpr Duration kMinCheckpointedTime = 2s;
// Without progress, further ones are losses: a unit may cause them, for example through a memory monitor.
constexpr uint32_t kMaxUncountedPreemptionCount = 40;

RangeSet SelectFirst(const RangeSet& units, uint64_t count) {
  RangeSet selection;
  for (auto range = units.ranges().begin(); range != units.ranges().end() && selection.size() < count;
       ++range)
    selection.Insert(range->first, std::min(range->second, range->first + count - selection.size()));
  return selection;
}

}  // namespace

using enum UnitState;

double SiteDispatcher::PredictSeconds(uint64_t unit_id) const {
  if (const auto seconds = durations_.FindSeconds(unit_id))
    return *seconds * directive_.durations.site_factor;
  return ToSeconds(directive_.durations.is_measured ? directive_.unit_time : latest_unit_time_);
}

// Returns the longest predicted duration that the worker's host will probably not interrupt.
double SiteDispatcher::GetAdmittedSeconds(const Worker& worker, TimePoint now) const {
  if (!worker.deadline) return INFINITY;
  const Duration remaining_time = *worker.deadline - now;
  if (remaining_time >= kNewHostShare * load_.time_limit) return INFINITY;
  if (has_checkpoints_) return remaining_time >= kMinCheckpointedTime ? INFINITY : -1;
  return ToSeconds(remaining_time) / directive_.durations.likely_ratio;
}

// Returns at most `count` units of `state`: in id order, unless a long one is due or the first does not fit.
RangeSet SiteDispatcher::SelectUnits(UnitState state, uint64_t count, double max_seconds) {
  const RangeSet& queue = state_.leases()[state];
  const auto select_longest = [&](double min_seconds) {
    const double factor = directive_.durations.site_factor;
    return state == kQueued ? durations_.SelectLongest(queue, min_seconds / factor, max_seconds / factor, 1)
                            : RangeSet();
  };
  if (queue.empty() || count == 0) return {};
  if (RangeSet units = select_longest(directive_.durations.due_seconds); !units.empty()) return units;
  return PredictSeconds(queue.front()) <= max_seconds ? SelectFirst(queue, count) : select_longest(0);
}

// Returns whether units remain to be assigned.
bool SiteDispatcher::AssignNextUnits(Worker& worker, TimePoint now) {
  const auto& leases = state_.leases();
  const UnitState state = leases[kQueued].empty() ? kCopy : kQueued;
  const uint64_t startable_count =
      leases[state].empty() || (state == kCopy && now < prefetch_deadline_) ? 0 : CountStartableUnits(now);
  if (startable_count == 0 && leases[kReissued].empty() && leases[kRetry].empty()) return false;
  if (!pool_.IsAvailable(worker) || pool_.IsOpen(*worker.breaker) || AssignRetry(worker, now)) return true;
  // A copy may take as long as its late original, so the canary confirms the worker's failures first. The
  // units that it still has may also fail.
  if (state == kCopy && leases[kReissued].empty() && state_.canary() &&
      (!worker.units.empty() || !worker.breaker->unconfirmed_failures.empty()))
    return true;
  const double max_seconds = GetAdmittedSeconds(worker, now);
  for (const UnitState source : {kReissued, state}) {
    // Near the end of the queue, no worker takes more than its share.
    const uint64_t count =
        std::clamp<uint64_t>(leases[source].size() / pool_.workers().size(), 1, worker.requested_count);
    const RangeSet units = environment_.LimitInputSize(
        SelectUnits(source, source == kReissued ? count : std::min(count, startable_count), max_seconds));
    if (units.empty()) continue;
    AssignUnits(worker, units, source == kReissued, now);
    if (source != kCopy && worker.units.size() > 1)
      prefetch_deadline_ = now + timings_.GetPrefetchReturnTime();
    if (source == kCopy && state_.GetAttempts(units.front()).preemption_count < kInterruptionsPerMove)
      worker.copied_units = units;
    is_check_due_ = is_check_due_ || leases[kQueued].empty();
    return true;
  }
  if (startable_count > 0 && worker.units.empty()) ReleaseWorker(worker);
  return true;
}

// The site's time limit may have shrunk, which only a check can show.
void SiteDispatcher::ReleaseWorker(Worker& worker) {
  if (worker.start_time < check_time_) StopWorker(worker, {.releases_host = true});
  is_check_due_ = true;
}

// A copy gets only an idle worker, but may keep it for long after other units have arrived. The youngest go
// first.
void SiteDispatcher::StopCopiesIfStarving(TimePoint now) {
  const auto& leases = state_.leases();
  const uint64_t waiting_count = leases[kQueued].size() + leases[kRetry].size() + leases[kReissued].size();
  if (waiting_count == 0 || load_.idle_count > 0 || now < resume_time_) starvation_time_ = now;
  if (now - starvation_time_ < std::max(timings_.silence_timeout, 2 * directive_.unit_time)) return;
  starvation_time_ = now;
  std::multimap<TimePoint, Worker*, std::greater<>> workers;
  for (auto& [id, worker] : pool_.workers()) {
    if (pool_.IsAvailable(worker) && IsRunningStoppableCopy(worker))
      workers.emplace(worker.assignment_time, &worker);
  }
  uint64_t stop_count = 0;
  for (auto entry = workers.begin(); entry != workers.end() && stop_count++ < waiting_count; ++entry)
    StopWorker(*entry->second);
}

WorkerActivity SiteDispatcher::GetActivity(uint64_t connection, const std::string& host) {
  if (directive_.excluded_hosts.contains(host)) return WorkerActivity::kExcluded;
  const Worker* worker = pool_.FindWorker(connection);
  // A quarantined worker is idle because its attempts fail.
  if (worker == nullptr || !pool_.IsAvailable(*worker) || pool_.IsOpen(*worker->breaker))
    return WorkerActivity::kBusy;
  if (worker->IsIdle()) return WorkerActivity::kIdle;
  return IsRunningStoppableCopy(*worker) ? WorkerActivity::kRunningCopy : WorkerActivity::kBusy;
}

void SiteDispatcher::PreemptCopy(uint64_t connection) {
  Worker* worker = pool_.FindWorker(connection);
  if (worker != nullptr && GetActivity(connection, worker->host) == WorkerActivity::kRunningCopy)
    StopWorker(*worker);
}

// Another site would end these units in time, and this one would not.
void SiteDispatcher::ReturnLongUnits() {
  const DurationDirective& durations = directive_.durations;
  if (!std::isfinite(durations.max_seconds)) return;
  const RangeSet units = durations_.SelectLongest(
      state_.leases()[kQueued], durations.max_seconds / durations.site_factor, INFINITY, UINT64_MAX);
  session_.pending_report().avoided_units.Insert(units);
  state_.SetState(units, kReturning);
}

void SiteDispatcher::HandleCheckpoint(Worker& worker, const CheckpointReport& checkpoint, TimePoint now) {
  const uint64_t unit_id = checkpoint.unit_id;
  if (!checkpoint.warning.empty()) {
    checkpoint_warning_ = checkpoint.warning;
    checkpoint_warning_time_ = now;
  }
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
void SiteDispatcher::RecordPreemption(const Worker& worker, uint64_t unit_id, TimePoint now) {
  if (SelectUnfinished(RangeSet::Of(unit_id)).empty()) return;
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
void SiteDispatcher::MoveIfInterrupted(uint64_t unit_id, TimePoint now) {
  const AttemptRecord& record = state_.attempts().at(unit_id);
  const uint32_t count = record.loss_count + record.preemption_count;
  if (count % kInterruptionsPerMove != 0 || record.checkpoint_progress > 0s) return;
  // The first time may be chance, so the site also re-issues it: the master or the link may be about to fail.
  session_.pending_report().avoided_units.Insert(unit_id);
  if (count > kInterruptionsPerMove && session_.IsMasterResponsive(now)) ReturnFailedUnit(unit_id);
}

}  // namespace metacomm
