#include "ensemble/site/site_dispatcher.h"

#include <fmt/format.h>

#include <cmath>
#include <cstring>

#include "base/checksum.h"

namespace metacomm {
namespace {

// A report has at most this many unit_times.
constexpr size_t kMaxUnitTimeCount = 256;
// Checks for which no worker waits are this much rarer.
constexpr int kIdleCheckFactor = 50;
constexpr uint32_t kMaxDetailedWorkerCount = 64;
constexpr size_t kCachedWorkerCount = 2048;
// The workers of a host share its link.
constexpr double kMinWorkerBytesPerSecond = 20e6;
// Each step of a pass takes longer as the workers exceed the processor's caches (journal/basin-study-run.md).
constexpr uint64_t kWorkersPerPassInterval = 800;
// A larger input may not arrive within report_interval.
constexpr size_t kMaxPromptInputSize = 256 << 10;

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

SiteDispatcher::SiteDispatcher(const ProcessContext& context, uint64_t term, SiteState& state,
                               DispatcherEnvironment& environment, MasterSession::SendFunction send_to_master,
                               TimePoint now, const SchedulerTimings& timings)
    : context_(context),
      timings_(timings),
      settling_time_(std::min(context.job.reissue_timeout / 4, timings.restart_time)),
      state_(state),
      environment_(environment),
      pool_(directive_, timings_),
      session_(context, term, state, pool_, environment, timings_, std::move(send_to_master)),
      worker_presence_time_(now),
      usable_worker_time_(now),
      master_message_time_(now),
      // The first term starts from the disk, whose leases may have been saved since. The master knows which.
      resume_time_(term == 1 ? now + timings.restart_time : now) {
  timings_.Validate();
  const SiteSteering steering = state_.steering().value_or(SiteSteering{.is_paused = true});
  if (steering.is_paused) resume_time_ = TimePoint::max();
  directive_.excluded_hosts = steering.excluded_hosts;
  directive_.has_side_effects = steering.has_side_effects;
  state_.IndexQueue();
  state_.SetState(state_.GetHeldUnits(), kStarted);
  state_.SetState(state_.leases()[kUnaccounted], kStarted);
  state_.SetState(state_.leases()[kUnconfirmed], kRetry);
  // A snapshot may have been cut short.
  state_.SetState(state_.GetWaitingUnits().Subtract(state_.inputs().units()), kReturning);
}

void SiteDispatcher::HandleWorkerMessage(uint64_t connection, const ClientIdentity& identity,
                                         const Message& message, TimePoint now) {
  // Without a record, the message was meant for an earlier dispatcher on this gateway.
  Worker* worker = pool_.FindWorker(connection);
  is_pass_due_ = true;
  if (const auto* attach = std::get_if<WorkerAttach>(&message)) {
    HandleAttach(pool_.AttachWorker(connection, identity), *attach, now);
  } else if (const auto* progress = std::get_if<WorkerProgress>(&message)) {
    if (worker != nullptr) HandleProgress(*worker, *progress, now);
  } else if (const auto* unit_return = std::get_if<UnitReturn>(&message)) {
    if (worker != nullptr) HandleReturn(*worker, *unit_return, now);
  } else if (const auto* invitation = std::get_if<NodeInvitation>(&message)) {
    if (worker != nullptr) ForwardInvitation(*worker, *invitation);
  } else {
    ThrowUnexpectedMessage(message, "a worker");
  }
}

void SiteDispatcher::ForwardInvitation(const Worker& leader, const NodeInvitation& invitation) {
  for (auto& [id, worker] : pool_.workers()) {
    if (worker.leader != leader.id || worker.assignment_time != leader.assignment_time ||
        !worker.connection || std::exchange(worker.is_invited, true))
      continue;
    worker.requested_count = 0;
    environment_.Send(*worker.connection, TrafficClass::kBulk, invitation);
  }
}

// The workers know what they have done since this gateway's mirror was last current.
void SiteDispatcher::HandleAttach(Worker& worker, const WorkerAttach& attach, TimePoint now) {
  worker.units = attach.units;
  worker.host_description = attach.host;
  if (attach.host.id == 0) worker.host_description.id = ComputeChecksum(AsBytes(worker.host));
  if (attach.host_time) RecordHostTime(worker, *attach.host_time, now);
  worker.needs = attach.needs;
  worker.is_invited = attach.needs && attach.units.empty();
  worker.leader = worker.is_invited ? std::optional(ProcessId()) : std::nullopt;
  have_hosts_changed_ = true;
  requestable_size_ = attach.host.requestable_size;
  worker.discarded_units = state_.ensemble().SelectDiscardedUnits(attach.units, attach.generation);
  // It ignores a WorkerStop while it follows another dispatcher. If it drains, it reports that again.
  worker.is_draining = false;
  pool_.SetStartTime(worker, now - attach.running_time);
  state_.SetState(attach.saved_units.Intersect(state_.leases().units()), kReturning);
  state_.SetState(attach.delivered_units.Intersect(state_.leases().units()), kStarted);
  ClaimUnits(worker.units);
  const uint64_t hash = state_.ensemble().hash;
  if (hash != 0 && hash != attach.ensemble_hash) SendDescription(worker, now);
  is_check_due_ = true;
}

void SiteDispatcher::RecordHostTime(Worker& worker, const HostTime& host_time, TimePoint now) {
  worker.deadline = now + host_time.remaining_time;
  worker.time_limit = host_time.time_limit;
  load_.time_limit = std::max(load_.time_limit, worker.time_limit);
}

void SiteDispatcher::SendDescription(Worker& worker, TimePoint now) {
  const auto size = static_cast<double>(state_.ensemble().tail.size());
  worker.description_time = now + FromSeconds(size / kMinWorkerBytesPerSecond);
  environment_.Send(*worker.connection, TrafficClass::kBulk, state_.ensemble().DetachLargeSharedInput());
}

void SiteDispatcher::HandleProgress(Worker& worker, const WorkerProgress& progress, TimePoint now) {
  if (progress.has_side_effects && !std::exchange(directive_.has_side_effects, true) && state_.steering())
    state_.SetSteering({state_.steering()->is_paused, directive_.excluded_hosts, true});
  has_unobserved_workers_ = has_unobserved_workers_ || progress.is_unobserved;
  if (progress.host_time) RecordHostTime(worker, *progress.host_time, now);
  if (progress.executed_count > 0) {
    // The master waits for the first duration.
    is_check_due_ = is_check_due_ || selector_.latest_unit_time() == 0s;
    selector_.SetLatestUnitTime(std::max<Duration>(progress.execution_time / progress.executed_count, 1ns));
    SiteReport& report = session_.pending_report();
    report.executed_count += progress.executed_count;
    report.execution_time += progress.execution_time;
    session_.totals().success_seconds += ToSeconds(progress.execution_time);
    if (progress.executed_count == 1 && report.unit_times.size() < kMaxUnitTimeCount)
      report.unit_times[progress.latest_unit] = progress.execution_time;
    failures_.RecordSuccess(worker, progress.latest_unit, now);
    packer_.RecordSuccesses(worker, progress.executed_count, progress.execution_time);
    worker.is_running_canary = false;
    // A short canary answers sooner.
    if (state_.inputs().units().Contains(progress.latest_unit) &&
        (!state_.canary() || selector_.latest_unit_time() <= directive_.unit_time))
      state_.SetCanary(progress.latest_unit);
    if (state_.has_classes() && state_.inputs().units().Contains(progress.latest_unit))
      state_.SetStageCanary(state_.classes().GetClass(progress.latest_unit).rank, progress.latest_unit);
  }
  if (directive_.has_side_effects) state_.SetCanary(std::nullopt);
  load_.assigned_count -= std::min(load_.assigned_count, progress.delivered_units.size());
  worker.units.Erase(progress.delivered_units);
  worker.fence_request = progress.fence_request;
  if (progress.fence_request) HandleFenceRequest(worker, *progress.fence_request);
  worker.unconfirmed_units = worker.reissued_units = {};
  worker.is_draining = worker.is_draining || progress.is_draining;
  // After a checkpoint, start_time is that of the latest one.
  if (worker.checkpoint_progress == 0s || progress.executed_count > 0)
    pool_.SetStartTime(worker, now - progress.running_time);
  for (const CheckpointReport& checkpoint : progress.checkpoints)
    failures_.HandleCheckpoint(worker, checkpoint, now);
  if (failures_.has_checkpoints()) selector_.RecordCheckpoints();
  if (progress.requested_count > 0 && std::exchange(worker.is_invited, false)) worker.leader.reset();
  pool_.AddRequest(worker, progress.requested_count);
  is_check_due_ = is_check_due_ || (worker.units.empty() && state_.leases()[kQueued].empty());
}

bool SiteDispatcher::EndCanaryWithoutResult(Worker& worker) {
  if (worker.is_running_canary) ++session_.totals().duplicate_count;
  return std::exchange(worker.is_running_canary, false);
}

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
    // The message of an unstarted unit names a stored input that is unavailable. A canary's may be released.
    const bool lacks_input = unit_return.reason == ReturnReason::kUnstarted && !unit_return.message.empty();
    if (worker.is_running_canary && !unit_return.message.empty()) state_.DropCanary(units.front());
    const RangeSet unfinished_units = state_.SelectUnfinished(units);
    RequeueUnits(unfinished_units, units == worker.urgent_units ? kReissued : kQueued);
    if (lacks_input && !unfinished_units.empty()) {
      state_.SetState(unfinished_units.Intersect(state_.GetWaitingUnits()), kCopy);
      deferred_units_.emplace(now + context_.job.reissue_timeout, unfinished_units);
    }
    if (worker.is_draining)
      state_.SetState(units.Intersect(worker.copied_units).Intersect(state_.GetWaitingUnits()), kCopy);
  } else if (unit_return.reason == ReturnReason::kPreemption) {
    failures_.RecordPreemption(worker, units.front(), now);
  } else if (unit_return.reason == ReturnReason::kOutOfMemory) {
    // The master knows the largest host.
    if (worker.is_running_canary) state_.DropCanary(units.front());
    state_.SetState(state_.SelectUnfinished(units), kReturning);
    session_.pending_report().exceeded_memory_sizes[units.front()] = unit_return.memory_size;
  } else if (unit_return.reason == ReturnReason::kRefusal) {
    if (worker.is_running_canary) state_.DropCanary(units.front());
    state_.SetState(state_.SelectUnfinished(units), kRefused);
    session_.pending_report().refusal_messages[units.front()] = unit_return.message;
  } else {
    failures_.RecordFailure(worker, units.front(), unit_return.reason, unit_return.message, now);
  }
  EndCanaryWithoutResult(worker);
  if (worker.units.empty()) pool_.SetStartTime(worker, now);
}

void SiteDispatcher::HandleWorkerDeath(const ProcessId& id, const std::optional<ExitNotice>& notice,
                                       TimePoint now) {
  Worker* worker = pool_.FindWorker(id);
  is_pass_due_ = true;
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
      failures_.RecordPreemption(*worker, *running_unit, now);
    } else {
      if (!notice) state_.ModifyAttempts(*running_unit).has_silent_copy = true;
      const ReturnReason reason =
          notice && notice->IsCrash() ? ReturnReason::kFailure : ReturnReason::kInterruption;
      failures_.RecordFailure(*worker, *running_unit, reason, description, now);
    }
  }
  pool_.RemoveWorker(id);
  const uint64_t reissue_count = reissue_count_;
  ReissueUnits(units.Subtract(reassigned_units), now);
  if (has_drained) reissue_count_ = reissue_count;
  // Another worker already has these units.
  state_.SetState(reassigned_units.Intersect(state_.leases()[kRetry]), kStarted);
  is_check_due_ = true;
}

void SiteDispatcher::ClaimUnits(const RangeSet& units) {
  session_.pending_report().claimed_units.Insert(units.Subtract(state_.leases().units()));
  state_.SetState(units, kStarted);
}

void SiteDispatcher::HandleBacklogUpdate(const BacklogUpdate& update) {
  is_pass_due_ = true;
  window_.RecordDelivery(update.removed_size);
  session_.totals().duplicate_count += static_cast<int64_t>(update.duplicate_count);
  ClaimUnits(update.added_units.Subtract(update.removed_units));
  state_.RemoveLease(update.saved_units);
}

// The master decides between sites, and the dispatcher between its own executions.
void SiteDispatcher::HandleFenceRequest(Worker& worker, const FenceRequest& request) {
  if (!request.is_check) {
    if (!state_.leases().units().Contains(request.unit_id)) return StopWorker(worker);
    // If the worker gives up the unit, it runs behind the queue.
    worker.copied_units.Insert(request.unit_id);
  }
  const auto may_deliver = [&](const auto& entry) {
    const Worker& other = entry.second;
    return other.units.Contains(request.unit_id) &&
           (!other.fence_request || other.fence_request->unit_id != request.unit_id);
  };
  if (!request.is_check && (state_.SelectUnfinished(RangeSet::Of(request.unit_id)).empty() ||
                            std::ranges::any_of(pool_.workers(), may_deliver)))
    return;
  std::vector<FenceRequest>& requests = session_.pending_report().fence_requests;
  std::erase_if(requests, [&](const FenceRequest& other) { return other.unit_id == request.unit_id; });
  requests.push_back(request);
  is_check_due_ = true;
}

void SiteDispatcher::HandleFenceGrant(const FenceGrant& grant) {
  for (const auto& [id, worker] : pool_.workers()) {
    if (worker.connection && worker.fence_request && worker.fence_request->execution_id == grant.execution_id)
      environment_.Send(*worker.connection, TrafficClass::kControl, grant);
  }
}

// Another worker that has one of the units does not count: it may hang, or be silently dead.
void SiteDispatcher::ReissueUnits(const RangeSet& candidates, TimePoint now) {
  const RangeSet units = state_.SelectUnfinished(candidates);
  if (!units.empty()) reissue_time_ = now;
  reissue_count_ += units.size();
  RequeueUnits(units, kReissued);
}

void SiteDispatcher::RequeueUnits(const RangeSet& units, UnitState state) {
  state_.SetState(units, state);
  if (state == kQueued) selector_.RestoreUnits(units);
  for (const auto& [begin, end] : units.ranges()) {
    for (auto entry = state_.attempts().lower_bound(begin);
         entry != state_.attempts().end() && entry->first < end; ++entry) {
      failures_.ScheduleRetry(entry->first);
    }
  }
}

void SiteDispatcher::RequeueDeferredUnits(TimePoint now) {
  while (!deferred_units_.empty() && deferred_units_.begin()->first <= now) {
    RequeueUnits(deferred_units_.extract(deferred_units_.begin()).mapped().Intersect(state_.leases()[kCopy]),
                 kQueued);
    is_pass_due_ = true;
  }
}

// This one rule repairs every lost message, worker record and spool.
void SiteDispatcher::ReissueUnaccountedUnits(TimePoint now) {
  accounting_time_ = now;
  pool_.RemoveDetachedBefore(now - context_.job.reissue_timeout);
  const RangeSet assigned_units = pool_.GetAssignedUnits();
  const RangeSet previous_units = state_.leases()[kUnaccounted];
  const RangeSet lost_units = state_.SubtractHeld(previous_units.Subtract(assigned_units));
  state_.SetState(state_.SubtractHeld(state_.leases()[kStarted].Subtract(assigned_units)), kUnaccounted);
  state_.SetState(previous_units, kStarted);
  if (lost_units.empty()) return;
  LogMessage(fmt::format("re-issuing {} units that no worker or gateway of the site has", lost_units.size()));
  ReissueUnits(lost_units, now);
}

void SiteDispatcher::AwaitWorkerClaims(TimePoint now) {
  first_session_time_ = now + std::min<Duration>(settling_time_, 750ms);  // Workers dial every 200 ms.
}

void SiteDispatcher::RevalidateLeases(bool has_path, TimePoint now) {
  // No answer is to be expected. A master that has had a session with another dispatcher rejects this one.
  if (now >= master_message_time_ + timings_.restart_time) return;
  resume_time_ = std::max(resume_time_, now + timings_.restart_time);
  ResetSession(has_path, now);
}

// The next session may find a withdrawn unit restored, and must then claim its running execution.
void SiteDispatcher::EndSession(std::optional<TimePoint> start_time) {
  if (directive_.has_side_effects && !unsaved_units_.empty())
    ClaimUnits(unsaved_units_.Intersect(pool_.GetAssignedUnits()));
  session_.EndSession(start_time);
}

void SiteDispatcher::ResetSession(bool has_path, TimePoint now) {
  EndSession(has_path ? std::optional(std::max(now, first_session_time_)) : std::nullopt);
  is_check_due_ = true;
}

void SiteDispatcher::HandleMasterMessage(const SessionId& session, Message message, TimePoint now) {
  master_message_time_ = now;
  is_check_due_ = is_check_due_ || !session_.IsMasterResponsive(now);
  if (!session_.AcceptMessage(session, now)) return;
  is_pass_due_ = true;
  std::visit(Overloaded{
                 [&](EnsembleDescription& ensemble) { HandleDescription(std::move(ensemble), now); },
                 [&](const Lease& lease) { HandleLease(lease, now); },
                 [&](SiteDirective& directive) { HandleDirective(std::move(directive), now); },
                 [&](const FenceGrant& grant) { HandleFenceGrant(grant); },
                 [&](const SessionRejection&) {
                   EndSession(now + timings_.report_interval);
                   // The master can be reached, and a wait for it is about to succeed.
                   if (resume_time_ > now) resume_time_ = std::max(resume_time_, now + timings_.restart_time);
                 },
                 [&](const auto&) { ThrowUnexpectedMessage(message, "the master"); },
             },
             message);
}

void SiteDispatcher::HandleDescription(EnsembleDescription ensemble, TimePoint now) {
  session_.RecordTransfer(ensemble.tail.size(), now);
  is_check_due_ = true;
  if (ensemble.hash == state_.ensemble().hash) return;
  const uint64_t previous_generation = state_.ensemble().generation;
  const bool is_new_generation = state_.ensemble().hash != 0 && ensemble.generation != previous_generation;
  state_.SetEnsemble(std::move(ensemble));
  if (is_new_generation) failures_.ResetStageHealth();
  for (auto& [id, worker] : pool_.workers()) {
    if (is_new_generation)
      worker.discarded_units.Insert(
          state_.ensemble().SelectDiscardedUnits(worker.units, previous_generation));
    if (worker.connection) SendDescription(worker, now);
  }
  if (!is_new_generation) return;
  // Acknowledgements and directives of the previous generation may have ended leases on retried units, so the
  // master needs a new snapshot of the leases.
  const RangeSet units = state_.SubtractHeld(state_.leases().units()).Subtract(pool_.GetAssignedUnits());
  // The result of any other unit may be on its way from the worker, and is still valid.
  state_.RemoveLease(
      state_.ensemble().SelectDiscardedUnits(units.Subtract(state_.GetWaitingUnits()), previous_generation));
  ResetSession(true, now);
  unsaved_units_ = {};
}

void SiteDispatcher::HandleLease(const Lease& lease, TimePoint now) {
  session_.RecordTransfer(lease.GetSize(), now);
  is_check_due_ = true;
  const RangeSet units = GetUnits(lease.inputs);
  window_.SetScale(lease.window_scale);
  state_.AddInputs(lease.inputs);
  if (!lease.classes.empty()) state_.SetClasses(lease.classes);
  if (lease.kind == LeaseKind::kCanary && !units.empty()) return state_.SetCanary(units.front());
  selector_.SetDurations(lease.durations, lease.path_lengths);
  const RangeSet new_units = units.Subtract(state_.leases().units());
  state_.ClearAttempts(new_units);
  if (!new_units.empty()) selector_.RestartHealthChecks();
  const RangeSet queued_units = lease.kind == LeaseKind::kCopy
                                    ? state_.SubtractHeld(units.Subtract(state_.GetWaitingUnits()))
                                    : new_units;
  repeated_units_.Insert(queued_units.Subtract(new_units));
  selector_.RecordExecutedUnits(queued_units.Subtract(new_units));
  state_.SetState(queued_units, lease.kind == LeaseKind::kCopy ? kCopy : kQueued);
  session_.pending_report().queued_units.Insert(units);
  for (const auto& [unit_id, record] : lease.attempts) {
    if (!queued_units.Contains(unit_id)) continue;
    state_.ModifyAttempts(unit_id).Merge(record);
    failures_.ScheduleRetry(unit_id);
  }
  ReturnLongUnits();
}

void SiteDispatcher::HandleDirective(SiteDirective directive, TimePoint now) {
  is_check_due_ = is_check_due_ || !directive.recalled_units.empty() || load_.needs_health_check;
  if (!directive.unsaved_units.empty()) {
    unsaved_units_.Insert(directive.unsaved_units);
    unsaved_units_ = unsaved_units_.Intersect(pool_.GetAssignedUnits());
  }
  state_.RemoveLease(directive.finished_units);
  is_check_due_ = is_check_due_ || directive.has_classes > state_.has_classes();
  if (directive.has_classes) state_.SetClasses(std::exchange(directive.changed_classes, {}));
  // A dead worker's unit does not cross a link, which may be cut, while a restarted worker can take it. The
  // master repeats the recall.
  if (now < reissue_time_ + timings_.restart_time) {
    for (const UnitState state : {kRetry, kReissued}) directive.recalled_units.Erase(state_.leases()[state]);
  }
  // Checkpoints stay at the site, so a unit moves only once it has waited for workers for as long as it has
  // run.
  directive.recalled_units.Intersect(state_.leases()[kRetry]).ForEach([&](uint64_t unit_id) {
    if (state_.GetAttempts(unit_id).checkpoint_progress > now - usable_worker_time_ && !directive.is_draining)
      directive.recalled_units.Erase(unit_id);
  });
  // A site keeps its units while its only workers restart.
  if (!directive.recalled_units.empty() &&
      (load_.worker_count > 0 || now - worker_presence_time_ >= settling_time_))
    state_.SetState(directive.recalled_units.Intersect(state_.GetWaitingUnits()), kReturning);
  const bool starts_no_unit = directive.is_paused || directive.is_draining;
  resume_time_ = starts_no_unit ? TimePoint::max() : now;
  selector_.SetDurations(std::exchange(directive.changed_durations, {}),
                         std::exchange(directive.changed_path_lengths, {}));
  directive.has_side_effects = directive.has_side_effects || directive_.has_side_effects;
  if (directive.has_side_effects) state_.SetCanary(std::nullopt);
  directive_ = std::move(directive);
  state_.SetSteering({starts_no_unit, directive_.excluded_hosts, directive_.has_side_effects});
  ReturnLongUnits();
  directive_.confirms_failures = directive_.confirms_failures || failures_.IsRecovering(now);
}

void SiteDispatcher::ReturnLongUnits() {
  const RangeSet units = selector_.SelectLongUnits();
  session_.pending_report().avoided_units.Insert(units);
  state_.SetState(units, kReturning);
}

// An outage of the master lifts the window, and so does the result of a transfer in the backlog.
uint64_t SiteDispatcher::CountStartableUnits(TimePoint now) const {
  if (!session_.IsMasterResponsive(now)) return UINT64_MAX;
  for (const auto& [unit_class, units] : state_.classes().classes()) {
    if (unit_class.is_transfer && !units.Intersect(state_.GetHeldUnits()).empty()) return UINT64_MAX;
  }
  return window_.CountStartableUnits(load_, state_.GetBacklogSize(), session_.round_trip_time());
}

TimePoint SiteDispatcher::ServeWorkers(bool is_check, TimePoint now) {
  if (!state_.has_classes()) {
    if (now >= resume_time_)
      pool_.ServeRequests([&](Worker& worker) { return AssignNextUnits(worker, now); });
    return TimePoint::max();
  }
  pool_.ClearRequestOrder();
  if (!is_check && (!is_pass_due_ || now < next_pass_time_))
    return is_pass_due_ ? next_pass_time_ : TimePoint::max();
  is_pass_due_ = false;
  if (now < resume_time_) {
    if (is_check) packer_.SurveyHosts();
  } else {
    const Duration interval = packer_.PlaceUnits(CountStartableUnits(now), now >= prefetch_deadline_, now);
    // If a pass outlasted its interval, each event of the gateway would wait for one.
    const uint64_t factor = 1 + pool_.workers().size() / kWorkersPerPassInterval;
    next_pass_time_ =
        now + std::max(interval, std::min<Duration>(interval * factor, timings_.report_interval));
  }
  return TimePoint::max();
}

// Returns whether units remain to be assigned.
bool SiteDispatcher::AssignNextUnits(Worker& worker, TimePoint now) {
  const auto& leases = state_.leases();
  const UnitState state = leases[kQueued].empty() ? kCopy : kQueued;
  const uint64_t startable_count =
      leases[state].empty() || (state == kCopy && now < prefetch_deadline_) ? 0 : CountStartableUnits(now);
  if (startable_count == 0 && leases[kReissued].empty() && leases[kRetry].empty()) return false;
  if (!pool_.IsAvailable(worker) || pool_.IsOpen(*worker.breaker)) return true;
  if (const std::optional<uint64_t> unit_id = selector_.SelectRetry(worker, now)) {
    AssignRetry(worker, *unit_id, now);
    return true;
  }
  // A copy may take as long as its late original, so the canary confirms the worker's failures first. The
  // units that it still has may also fail.
  if (state == kCopy && leases[kReissued].empty() && state_.canary() &&
      (!worker.units.empty() || !worker.breaker->unconfirmed_failures.empty()))
    return true;
  for (const UnitState source : {kReissued, state}) {
    // Near the end of the queue, no worker takes more than its share.
    const uint64_t count =
        std::clamp<uint64_t>(leases[source].size() / pool_.workers().size(), 1, worker.requested_count);
    RangeSet units = selector_.SelectUnits(
        worker, source, source == kReissued ? count : std::min(count, startable_count), now);
    if (units.empty()) continue;
    StartUnits(worker, std::move(units), source, now);
    return true;
  }
  if (startable_count > 0 && worker.units.empty()) ReleaseWorker(worker);
  return true;
}

// With the source kStarted, the unit is a health check.
uint64_t SiteDispatcher::StartUnits(Worker& worker, RangeSet units, UnitState source, TimePoint now) {
  if (source == kCopy && state_.canary() && !worker.breaker->unconfirmed_failures.empty()) return 0;
  if (source == kRetry) {
    AssignRetry(worker, units.front(), now);
  } else if (source == kStarted) {
    AssignUnits(worker, units, false, now);
  } else {
    units = environment_.LimitInputSize(std::move(units));
    AssignUnits(worker, units, source == kReissued, now);
    if (source != kCopy && worker.units.size() > 1)
      prefetch_deadline_ = now + timings_.GetPrefetchReturnTime();
    if (source == kCopy) selector_.RecordExecutedUnits(units);
    if (source == kCopy && state_.GetAttempts(units.front()).preemption_count < kInterruptionsPerMove)
      worker.copied_units = units;
    is_check_due_ = is_check_due_ || state_.leases()[kQueued].empty();
  }
  return worker.requested_count == 0 ? units.size() : 0;
}

// The worker gets the unit, or is restarted for it.
void SiteDispatcher::AssignRetry(Worker& worker, uint64_t unit_id, TimePoint now) {
  const AttemptRecord& record = state_.GetAttempts(unit_id);
  // The last attempt needs another process, unless a health check has shown that bad units are common.
  if (worker.failed_units.Contains(unit_id) && record.failure_count > 0 &&
      record.failure_count + 1 == context_.job.max_attempts && directive_.confirms_failures &&
      worker.breaker->threshold == kBreakerThreshold) {
    StopWorker(worker);
  } else {
    AssignUnits(worker, RangeSet::Of(unit_id), true, now);
  }
}

// An idle worker runs a health check if its breaker is open, or if failures await its success.
void SiteDispatcher::AssignHealthCheck(Worker& worker, TimePoint now) {
  const CircuitBreaker& breaker = *worker.breaker;
  const bool is_open = pool_.IsOpen(breaker);
  if (!worker.IsIdle()) return;
  if (!is_open && breaker.unconfirmed_failures.empty()) return AssignStageCheck(worker, now);
  if (now < std::max(resume_time_, breaker.next_check_time)) return;
  std::optional<RangeSet> units =
      is_open ? selector_.SelectHealthCheck(breaker, session_.IsMasterResponsive(now), now) : RangeSet();
  if (!units) return;
  worker.is_running_canary = units->empty() && state_.canary();
  if (worker.is_running_canary) {
    units = RangeSet::Of(*state_.canary());
    // Already now, so that the master hears of it before it counts the result.
    --session_.totals().duplicate_count;
  }
  if (units->empty()) return;
  if (!state_.has_classes()) return AssignUnits(worker, *units, false, now);
  if (!packer_.PlaceHealthCheck(worker, units->front(), now)) EndCanaryWithoutResult(worker);
}

void SiteDispatcher::AssignStageCheck(Worker& worker, TimePoint now) {
  if (directive_.has_side_effects || now < resume_time_) return;
  for (const int32_t rank : failures_.stages().ListUncheckedStages(now)) {
    const auto canary = state_.stage_canaries().find(rank);
    if (canary == state_.stage_canaries().end()) continue;
    worker.is_running_canary = true;
    --session_.totals().duplicate_count;
    if (packer_.PlaceHealthCheck(worker, canary->second, now)) return failures_.stages().BeginCheck(rank);
    EndCanaryWithoutResult(worker);
  }
}

void SiteDispatcher::AssignUnits(Worker& worker, const RangeSet& units, bool is_urgent, TimePoint now) {
  // A damaged spool file takes the inputs of waiting units with it.
  if (!units.Subtract(state_.inputs().units()).empty()) {
    if (EndCanaryWithoutResult(worker)) state_.DropCanary(units.front());
    return state_.SetState(state_.GetWaitingUnits().Subtract(state_.inputs().units()), kReturning);
  }
  // An outage may have ended while the worker was idle.
  if (worker.units.empty() && now - worker.start_time > timings_.restart_time)
    worker.breaker->DowngradeFailures();
  if (worker.units.empty()) pool_.SetStartTime(worker, now);
  worker.requested_count = 0;
  worker.units.Insert(units);
  worker.discarded_units.Erase(units);
  worker.copied_units = {};
  starvation_time_ = now;
  worker.unconfirmed_units = worker.urgent_units = is_urgent ? units : RangeSet();
  worker.assignment_time = now;
  worker.resumed_unit.reset();
  worker.checkpoint_progress = {};
  load_.assigned_count += units.size();
  state_.SetState(units.Intersect(state_.leases().units()), kStarted);
  const AttemptRecord& attempts = state_.GetAttempts(units.front());
  Assignment assignment{is_urgent,
                        state_.inputs().Select(units),
                        attempts.failure_count + attempts.loss_count,
                        directive_.has_side_effects,
                        directive_.launch_epoch,
                        worker.needs};
  if (is_urgent && std::ranges::any_of(assignment.inputs, [](const InputBlock& block) {
        return block.is_placeholder || block.payload.size() > kMaxPromptInputSize;
      }))
    environment_.Send(*worker.connection, TrafficClass::kBulk, ProgressRequest{});
  environment_.Send(*worker.connection, TrafficClass::kBulk, std::move(assignment));
}

// Its agent starts it again.
void SiteDispatcher::StopWorker(Worker& worker, const WorkerStop& stop) {
  worker.is_draining = stop.idle_timeout == 0s;
  environment_.Send(*worker.connection, TrafficClass::kBulk, stop);
}

// The site's time limit may have shrunk, which only a check can show.
void SiteDispatcher::ReleaseWorker(Worker& worker) {
  if (worker.start_time < check_time_) StopWorker(worker, {.releases_host = true});
  is_check_due_ = true;
}

// A copy gets only an idle worker, but may keep it for long after other units have arrived. The youngest go
// first. A first copy may be its unit's only one at a connected site, and it stops at most one other.
void SiteDispatcher::StopCopiesIfStarving(TimePoint now) {
  const auto& leases = state_.leases();
  const uint64_t waiting_count = leases[kQueued].size() + leases[kRetry].size() + leases[kReissued].size() +
                                 selector_.SelectFirstCopies().size();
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

bool SiteDispatcher::FitsHost(uint64_t connection, const ResourceNeeds& needs) {
  const Worker* worker = pool_.FindWorker(connection);
  return worker != nullptr && worker->host_description.size.Covers(needs.GetAmounts(1));
}

void SiteDispatcher::PreemptCopy(uint64_t connection) {
  Worker* worker = pool_.FindWorker(connection);
  if (worker != nullptr && GetActivity(connection, worker->host) == WorkerActivity::kRunningCopy)
    StopWorker(*worker);
}

// A late unit with side effects gets no copy. It is ended if it hangs, each time after twice as long.
void SiteDispatcher::CheckForHang(Worker& worker, TimePoint now) {
  const Duration age = now - worker.start_time;
  if (age < timings_.silence_timeout || worker.hang_check_id == worker.execution_id) return;
  const auto loss_count = static_cast<int>(state_.GetAttempts(worker.units.front()).loss_count);
  const double seconds = std::max({selector_.PredictSeconds(worker.units.front()),
                                   ToSeconds(directive_.unit_time), worker.predicted_seconds}) *
                         directive_.durations.max_ratio;
  if (ToSeconds(age) < std::ldexp(2 * seconds + ToSeconds(timings_.silence_timeout), loss_count)) return;
  worker.hang_check_id = worker.execution_id;
  StopWorker(worker, {.idle_timeout = age / 2});
}

void SiteDispatcher::CheckWorker(Worker& worker, TimePoint now) {
  // A worker may have died silently while it waited, so another also gets what it does not confirm.
  if (!worker.unconfirmed_units.empty() && !directive_.has_side_effects &&
      now - std::max(worker.assignment_time, worker.description_time) >= timings_.report_interval) {
    worker.reissued_units = std::exchange(worker.unconfirmed_units, {}).Intersect(worker.units);
    ReissueUnits(worker.reissued_units, now);
  }
  if (!pool_.IsAvailable(worker)) return;
  if (worker.units.empty()) {
    if (worker.IsIdle() && !state_.has_classes() && selector_.IsTooLateForAnyUnit(worker, now))
      return ReleaseWorker(worker);
    return AssignHealthCheck(worker, now);
  }
  if (directive_.has_side_effects) CheckForHang(worker, now);
  // A copy that has lost is ended, unless a restart would take longer. A new master only assumes unit_time,
  // so the copy itself must have run for a part of that.
  const Duration age = now - worker.start_time;
  if (age < timings_.restart_time / 2 || worker.is_running_canary ||
      (directive_.has_side_effects && !unsaved_units_.Contains(worker.units.front())) ||
      state_.leases().units().Contains(worker.units.front()) ||
      !worker.units.Intersect(state_.leases().units()).empty())
    return;
  const Duration remaining_time =
      FromSeconds(EstimateRemainingSeconds(ToSeconds(directive_.unit_time), age, timings_.jitter_allowance));
  if (remaining_time <= timings_.restart_time) return;
  StopWorker(worker);
  if (age <= directive_.unit_time) return;
  // Otherwise a site that is slow or hangs would never have a duration.
  ++session_.pending_report().executed_count;
  session_.pending_report().overdue_time += age + remaining_time;
}

TimePoint SiteDispatcher::DispatchUnits(TimePoint now) {
  const uint64_t backlog_size = state_.GetBacklogSize();
  window_.UpdatePath(backlog_size, session_.round_trip_time(), now);
  const TimePoint pass_time = ServeWorkers(false, now);
  // A check visits every worker, which takes longer for each once they exceed the processor's cache.
  const size_t worker_count = pool_.workers().size();
  const Duration min_interval =
      timings_.GetMinInterval(worker_count, state_.leases()[kQueued].ranges().size()) +
      std::min<Duration>(timings_.interval_per_worker * worker_count * (worker_count / kCachedWorkerCount),
                         timings_.report_interval);
  const Duration interval =
      std::clamp(kIdleCheckFactor * min_interval, timings_.report_interval,
                 std::max(timings_.heartbeat_interval / 2, session_.GetHeartbeatTime() - check_time_));
  const TimePoint due_time = check_time_ + (is_check_due_ ? min_interval : interval);
  if (now < due_time) return std::min(due_time, pass_time);
  const auto busy_count =
      std::max<uint32_t>(load_.running_count, load_.resources.used.core_count /
                                                  context_.job.sites[context_.site].cores_per_worker);
  session_.totals().idle_seconds +=
      (load_.worker_count - std::min(busy_count, load_.worker_count)) * ToSeconds(now - check_time_);
  is_check_due_ = false;
  if (now >= accounting_time_ + settling_time_) ReissueUnaccountedUnits(now);
  selector_.PruneDurations();
  repeated_units_ = repeated_units_.Intersect(state_.leases().units());
  failures_.ResolveOverdueFailures(now);
  RequeueDeferredUnits(now);
  // A host that is killed at its time limit sends no notice.
  for (const ProcessId& id : pool_.ListExpiredWorkers(now)) HandleWorkerDeath(id, std::nullopt, now);
  if (state_.has_classes()) ServeWorkers(true, now);
  for (auto& [id, worker] : pool_.workers()) CheckWorker(worker, now);
  StopCopiesIfStarving(now);

  check_time_ = now;
  const Duration backlog_delay = window_.JudgeBacklog(backlog_size, !session_.IsMasterResponsive(now), now);
  const uint32_t previous_usable_count = load_.usable_count;
  load_ = {.backlog_count = state_.GetBacklogCount(),
           .backlog_size = backlog_size,
           .backlog_delay = backlog_delay,
           .result_rate = window_.GetRate(),
           .input_capacity = state_.GetInputCapacity(),
           .shared_size = state_.GetSharedSize(),
           .missing_shared_size = state_.GetMissingSharedSize(),
           .deaths = state_.deaths(),
           .reissue_count = reissue_count_ + failures_.retry_count(),
           .needs_health_check = !state_.leases()[kUnconfirmed].empty(),
           .has_canary = state_.canary().has_value(),
           .has_side_effects = directive_.has_side_effects,
           .has_checkpoints = failures_.has_checkpoints(),
           .time_limit = load_.time_limit,
           .warning = failures_.GetWarning(now),
           .has_unobserved_workers = has_unobserved_workers_,
           .resources = std::move(load_.resources)};
  load_.free_spool_size = state_.GetFreeSpoolSize();
  pool_.CountWorkers(load_);
  if (state_.has_classes()) {
    load_.resources = packer_.DescribeResources(now);
    load_.idle_count = packer_.CountIdleWorkers();
  } else if (std::exchange(have_hosts_changed_, false) || load_.usable_count != previous_usable_count) {
    load_.resources.hosts = pool_.CountHosts();
  }
  load_.resources.requestable_size = requestable_size_;
  if (load_.assigned_count <= load_.running_count) prefetch_deadline_ = {};
  if (load_.worker_count > 0) worker_presence_time_ = now;
  if (load_.usable_count > 0) usable_worker_time_ = now;
  // Far from the end, the master needs only the overdue executions of a large site.
  const bool reports_all = load_.worker_count <= kMaxDetailedWorkerCount ||
                           !directive_.durations.is_measured ||
                           state_.leases()[kQueued].size() < 4 * uint64_t{load_.worker_count};
  const Duration overdue_age =
      std::clamp<Duration>(2 * directive_.unit_time, timings_.jitter_allowance, 1min);
  session_.SendReport(load_, reports_all ? timings_.report_interval : overdue_age, now);
  const bool has_urgent_units = !state_.leases()[kRetry].empty() || !state_.leases()[kReissued].empty();
  is_pass_due_ = is_pass_due_ || has_urgent_units;
  return std::min(now + interval, has_urgent_units ? ServeWorkers(false, now) : TimePoint::max());
}

}  // namespace metacomm
