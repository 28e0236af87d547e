#include "ensemble/site/site_dispatcher.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <cstring>

namespace metacomm {
namespace {

constexpr Duration kReportInterval = 50ms;
constexpr Duration kMinReportInterval = 2ms;
constexpr Duration kSessionRetryDelay = 200ms;
constexpr Duration kStaleGuidanceTime = 500ms;
// The master sends guidance ten times a second.
constexpr Duration kMasterSilenceTimeout = 2s;
// A unit is a straggler after the longer of this time and this multiple of the mean.
constexpr Duration kMinOverdueTime = 1s;
constexpr int kOverdueFactor = 3;
constexpr size_t kMaxOverdueCount = 256;
constexpr size_t kMaxRetryScanCount = 64;
// A worker may have died silently while it waited. If it does not confirm a re-issue, another also gets it.
constexpr Duration kConfirmationTimeout = 200ms;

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

SiteDispatcher::SiteDispatcher(const ProcessContext& context, uint64_t term, SiteState& state,
                               GatewayEnvironment& environment, SendFunction send_to_master, TimePoint now)
    : context_(context),
      term_(term),
      orphan_grace_(std::min<Duration>(context.job.reissue_timeout / 4, 2s)),
      state_(state),
      environment_(environment),
      send_to_master_(std::move(send_to_master)),
      session_{{context.site, static_cast<uint16_t>(context.rank)}, context.incarnation, term << 32} {
  const RangeSet held_units = state_.GetHeldUnits();
  state_.AddLease(held_units);
  state_.Dequeue(held_units);
  // A snapshot may have been cut short.
  state_.Dequeue(state_.queued_units().Subtract(state_.inputs().units()));
  FindOrphans(now);
}

void SiteDispatcher::HandleWorkerMessage(uint64_t connection, const ClientIdentity& identity,
                                         const Message& message, TimePoint now) {
  if (const auto* attach = std::get_if<WorkerAttach>(&message)) {
    Worker& worker = pool_.Attach(connection, identity, now);
    // A worker that was taken for dead may share its units with their new workers.
    duplicated_units_.Insert(attach->units.Subtract(worker.units));
    worker.units = attach->units;
    Unqueue(worker.units);
    const uint64_t hash = state_.ensemble().hash;
    if (hash != 0 && hash != attach->ensemble_hash)
      environment_.Send(connection, TrafficClass::kBulk, state_.ensemble());
    is_report_due_ = true;
    return;
  }
  // Without a record, the message was meant for an earlier dispatcher on this gateway.
  Worker* worker = pool_.FindWorker(connection);
  if (const auto* progress = std::get_if<WorkerProgress>(&message)) {
    if (worker == nullptr) return;
    if (progress->executed_count > 0) {
      if (model_.GetUnitTime() == Duration::zero()) is_report_due_ = true;
      model_.RecordExecutions(progress->executed_count, progress->execution_time);
      worker->host->consecutive_failure_count = 0;
    }
    worker->units.Erase(progress->delivered_units);
    unconfirmed_.erase(worker->id);
    worker->progress_time = now;
    if (progress->is_draining) pool_.SetDraining(*worker);
    if (progress->requested_count > 0) pool_.AddRequest(*worker, progress->requested_count);
  } else if (const auto* unit_return = std::get_if<UnitReturn>(&message)) {
    if (worker != nullptr) HandleReturn(*worker, *unit_return, now);
  } else {
    ThrowUnexpectedMessage(message, "a worker");
  }
}

void SiteDispatcher::HandleReturn(Worker& worker, const UnitReturn& unit_return, TimePoint now) {
  const RangeSet units = unit_return.units.Intersect(worker.units);
  worker.units.Erase(units);
  if (units.empty()) return;
  if (unit_return.generation != state_.ensemble().generation) {
    Reissue(SelectAbandoned(units));
  } else if (unit_return.reason == ReturnReason::kFailure) {
    RecordAttempt(units.front(), worker, true, unit_return.message, now);
  } else if (unit_return.reason == ReturnReason::kInterruption) {
    RecordAttempt(units.front(), worker, false, unit_return.message, now);
  } else if (unit_return.reason == ReturnReason::kHostFault) {
    pool_.RecordFailure(*worker.host, now);
    Reissue(SelectAbandoned(units));
  } else if (unit_return.reason == ReturnReason::kRefusal) {
    refused_units_.Insert(SelectAbandoned(units));
    refusal_message_ = unit_return.message;
    ReturnParkedUnits();
  } else {
    state_.Enqueue(SelectAbandoned(units).Intersect(state_.inputs().units()));
  }
}

void SiteDispatcher::HandleWorkerDeath(const ProcessId& id, const std::optional<ExitNotice>& notice,
                                       TimePoint now) {
  Worker* worker = pool_.FindWorker(id);
  if (worker == nullptr) return;
  RangeSet units = state_.SubtractHeld(std::exchange(worker->units, {}));
  const bool is_orderly = worker->is_draining || (notice && (notice->is_requested || notice->is_finished));
  if (!is_orderly) {
    ++report_.death_count;
    const std::string description = DescribeDeath(notice, context_.job.reissue_timeout);
    LogMessage(fmt::format("rank {} on host {} died with {} units: {}", id.rank, worker->host->name,
                           units.size(), description.substr(0, description.find('\n'))));
    // Without a notice, the running unit is most likely the first one.
    std::optional<uint64_t> running_unit = notice ? notice->running_unit : std::nullopt;
    if (!notice && !units.empty()) running_unit = units.front();
    if (running_unit && units.Contains(*running_unit)) {
      units.Erase(*running_unit);
      RecordAttempt(*running_unit, *worker, notice && IsCrash(*notice), description, now);
    }
  }
  pool_.Remove(id);
  Reissue(units);
  is_report_due_ = true;
}

void SiteDispatcher::RecordAttempt(uint64_t unit_id, Worker& worker, bool is_failure,
                                   const std::string& message, TimePoint now) {
  if (!state_.leased_units().Contains(unit_id)) return;
  AttemptRecord& record = state_.ModifyAttempts(unit_id);
  record.host = worker.host->name;
  record.message = message;
  if (is_failure) {
    ++record.failure_count;
    record.failed_hosts.insert(record.host);
    pool_.RecordFailure(*worker.host, now);
  } else {
    ++record.loss_count;
  }
  SendToMaster(AttemptReport{unit_id, record, state_.ensemble().generation});
  const RangeSet units = SelectAbandoned(RangeSet::Of(unit_id));
  const uint32_t max_attempts = context_.job.max_attempts;
  // The master gives the last attempt to another site if there is one, in case this site is at fault.
  const bool moves =
      is_failure && record.failure_count + 1 == max_attempts && context_.job.HasWorkersOutside(context_.site);
  if (record.IsExhausted(max_attempts) || moves) {
    report_.reissue_count += moves ? units.size() : 0;
    parked_units_.Insert(units);
    ReturnParkedUnits();
  } else {
    Reissue(is_failure ? units : RangeSet::Of(unit_id));
  }
}

RangeSet SiteDispatcher::SelectAbandoned(const RangeSet& units) const {
  RangeSet abandoned = state_.SubtractHeld(units.Intersect(state_.leased_units()));
  if (abandoned.Intersect(duplicated_units_).empty()) return abandoned;
  for (const auto& [id, worker] : pool_.workers()) abandoned.Erase(worker.units);
  for (const RangeSet* queue : {&state_.queued_units(), &urgent_units_, &retry_units_})
    abandoned.Erase(*queue);
  return abandoned;
}

// Another worker that has one of the units does not count: it may be the straggler, or silently dead.
void SiteDispatcher::Reissue(const RangeSet& candidates) {
  const RangeSet units = state_.SubtractHeld(candidates.Intersect(state_.leased_units()));
  Unqueue(units);
  RangeSet runnable = units.Intersect(state_.inputs().units());
  parked_units_.Insert(units.Subtract(runnable));
  report_.reissue_count += runnable.size();
  for (const auto& [begin, end] : units.ranges()) {
    for (auto entry = state_.attempts().lower_bound(begin);
         entry != state_.attempts().end() && entry->first < end; ++entry) {
      if (!runnable.Contains(entry->first)) continue;
      runnable.Erase(entry->first);
      (entry->second.IsExhausted(context_.job.max_attempts) ? parked_units_ : retry_units_)
          .Insert(entry->first);
    }
  }
  urgent_units_.Insert(runnable);
  ReturnParkedUnits();
}

void SiteDispatcher::Unqueue(const RangeSet& units) {
  state_.Dequeue(units);
  for (RangeSet* set :
       {&urgent_units_, &retry_units_, &parked_units_, &refused_units_, &suspected_orphans_}) {
    if (!set->empty()) set->Erase(units);
  }
}

void SiteDispatcher::Release(const RangeSet& units) {
  Unqueue(units);
  state_.RemoveLease(units);
}

void SiteDispatcher::HandleBacklogUpdate(const BacklogUpdate& update) {
  model_.RecordBacklogUpdate(update);
  Unqueue(update.added_units);
  Release(update.saved_units);
  const RangeSet unknown_units =
      update.added_units.Subtract(update.removed_units).Subtract(state_.leased_units());
  if (unknown_units.empty()) return;
  state_.AddLease(unknown_units);
  SendToMaster(UnitClaim{unknown_units});
}

void SiteDispatcher::SendToMaster(const Message& message) {
  if (has_session_) send_to_master_(session_, message);
}

void SiteDispatcher::ReturnToMaster(const RangeSet& units, ReturnReason reason, const std::string& message) {
  if (units.empty()) return;
  SendToMaster(UnitReturn{units, reason, message, state_.ensemble().generation});
  Release(RangeSet(units));
}

void SiteDispatcher::ReturnParkedUnits() {
  if (!has_session_) return;
  ReturnToMaster(parked_units_, ReturnReason::kFailure);
  ReturnToMaster(refused_units_, ReturnReason::kRefusal, refusal_message_);
}

void SiteDispatcher::ResetSession(bool has_path, TimePoint now) {
  has_session_ = false;
  session_start_time_ = has_path ? std::optional(now) : std::nullopt;
}

bool SiteDispatcher::IsMasterResponsive(TimePoint now) const {
  return has_session_ && now - guidance_time_ < kMasterSilenceTimeout;
}

void SiteDispatcher::HandleMasterMessage(const SessionId& session, Message message, TimePoint now) {
  if (!has_session_ || session != session_) return;
  std::visit(Overloaded{
                 [&](EnsembleDescription& ensemble) { HandleDescription(std::move(ensemble), now); },
                 [&](const Lease& lease) { HandleLease(lease); },
                 [&](const Recall& recall) { HandleRecall(recall, now); },
                 [&](Guidance& guidance) {
                   Release(guidance.released_units);
                   pool_.SetExcludedHosts(std::move(guidance.excluded_hosts));
                   // Guidance that arrives at once may have been sent before the pause.
                   if (stale_since_ && now - *stale_since_ > kStaleGuidanceTime) stale_since_.reset();
                   guidance_ = std::move(guidance);
                   guidance_time_ = now;
                 },
                 [&](const SessionRejection&) { ResetSession(true, now + kSessionRetryDelay); },
                 [&](const auto&) { ThrowUnexpectedMessage(message, "the master"); },
             },
             message);
}

void SiteDispatcher::HandleDescription(EnsembleDescription ensemble, TimePoint now) {
  if (ensemble.hash == state_.ensemble().hash) return;
  const bool is_new_generation =
      state_.ensemble().hash != 0 && ensemble.generation != state_.ensemble().generation;
  state_.SetEnsemble(std::move(ensemble));
  urgent_units_ = retry_units_ = {};
  RangeSet unstarted_units = state_.SubtractHeld(state_.leased_units());
  for (const auto& [id, worker] : pool_.workers()) {
    unstarted_units.Erase(worker.units);
    if (worker.connection) environment_.Send(*worker.connection, TrafficClass::kBulk, state_.ensemble());
  }
  if (!is_new_generation) return;
  // Acknowledgements and releases of the previous generation may have ended leases on retried units, so the
  // master needs a new snapshot of the leases.
  Release(unstarted_units);
  ResetSession(true, now);
}

void SiteDispatcher::HandleLease(const Lease& lease) {
  report_.lease_size += lease.GetSize();
  is_report_due_ = true;
  const RangeSet units = GetUnits(lease.inputs);
  RangeSet new_units =
      lease.is_duplicate ? state_.SubtractHeld(units) : units.Subtract(state_.leased_units());
  if (lease.is_duplicate) duplicated_units_.Insert(new_units);
  state_.ClearAttempts(units.Subtract(state_.leased_units()));
  state_.AddLease(units, lease.inputs);
  for (const auto& [unit_id, record] : lease.attempts) {
    if (!new_units.Contains(unit_id)) continue;
    state_.ModifyAttempts(unit_id).Merge(record);
    new_units.Erase(unit_id);
    retry_units_.Insert(unit_id);
  }
  state_.Enqueue(new_units);
}

void SiteDispatcher::HandleRecall(const Recall& recall, TimePoint now) {
  // A site keeps its units while its only workers restart.
  const bool has_lost_workers = now - worker_presence_time_ >= orphan_grace_;
  RangeSet units = state_.TakeLastQueued(report_.worker_count > 0 || has_lost_workers ? recall.count : 0);
  // A re-issued unit starts sooner here than after a round trip, unless no worker is left.
  for (RangeSet* queue : {&urgent_units_, &retry_units_}) {
    if (has_lost_workers && report_.worker_count == 0)
      units.Insert(queue->TakeLast(recall.count - units.size()));
  }
  units.Insert(recall.units.Intersect(state_.queued_units()));
  // The queued copy of a unit that is also running here is dropped, and the lease kept.
  Unqueue(units);
  ReturnToMaster(SelectAbandoned(units));
  ++report_.recall_count;
  is_report_due_ = true;
}

std::optional<uint64_t> SiteDispatcher::FindRetryFor(const Worker& worker) const {
  size_t scan_count = 0;
  for (const auto& [begin, end] : retry_units_.ranges()) {
    for (uint64_t unit_id = begin; unit_id < end; ++unit_id) {
      const auto record = state_.attempts().find(unit_id);
      if (record == state_.attempts().end() || pool_.MayRetryOn(*worker.host, record->second.failed_hosts))
        return unit_id;
      if (++scan_count == kMaxRetryScanCount) return std::nullopt;
    }
  }
  return std::nullopt;
}

// Returns whether units remain to be assigned.
bool SiteDispatcher::AssignTo(Worker& worker, TimePoint now) {
  if (pool_.IsExcluded(*worker.host) || now < worker.host->backoff_end) return true;
  RangeSet units;
  if (const std::optional<uint64_t> unit_id = FindRetryFor(worker)) {
    units.Insert(*unit_id);
    retry_units_.Erase(*unit_id);
  }
  // Near the end of the queue, no worker takes more than its share.
  const auto get_share = [&](const RangeSet& queue) {
    return std::clamp<uint64_t>(queue.size() / pool_.workers().size(), 1, worker.requested_count);
  };
  if (units.empty()) units = urgent_units_.TakeFirst(get_share(urgent_units_));
  const bool is_urgent = !units.empty();
  const bool may_start = model_.AllowsBacklog(state_.GetBacklogSize());
  if (!is_urgent && may_start) {
    // Another dispatcher may have worked through the front of a stale queue.
    const uint64_t count = get_share(state_.queued_units());
    units = stale_since_ ? state_.TakeLastQueued(count) : state_.TakeFirstQueued(count);
  }
  if (!units.empty()) {
    if (worker.units.empty()) worker.progress_time = now;
    worker.requested_count = 0;
    // A worker may get the duplicate of its own unit only in a race; it then runs the unit twice.
    worker.units.Insert(units);
    if (is_urgent) unconfirmed_[worker.id] = {units, now + kConfirmationTimeout};
    environment_.Send(*worker.connection, TrafficClass::kBulk,
                      Assignment{is_urgent, state_.inputs().Select(units)});
    if (state_.queued_units().empty()) is_report_due_ = true;
  }
  return !retry_units_.empty() || !urgent_units_.empty() || (may_start && !state_.queued_units().empty());
}

void SiteDispatcher::AssignUnits(TimePoint now) {
  if (guidance_.is_paused || (state_.queued_units().empty() && urgent_units_.empty() && retry_units_.empty()))
    return;
  pool_.ServeRequests([&](Worker& worker) { return AssignTo(worker, now); });
}

void SiteDispatcher::FindOrphans(TimePoint now) {
  next_orphan_check_ = now + orphan_grace_;
  pool_.RemoveDetachedBefore(now - context_.job.reissue_timeout);
  RangeSet orphans = state_.SubtractHeld(state_.leased_units().Subtract(state_.queued_units()));
  for (const RangeSet* set : {&urgent_units_, &retry_units_, &parked_units_, &refused_units_})
    orphans.Erase(*set);
  for (const auto& [id, worker] : pool_.workers()) orphans.Erase(worker.units);
  const RangeSet confirmed = orphans.Intersect(suspected_orphans_);
  suspected_orphans_ = orphans.Subtract(confirmed);
  duplicated_units_ = duplicated_units_.Intersect(state_.leased_units());
  if (confirmed.empty()) return;
  LogMessage(fmt::format("re-issuing {} units that no worker or gateway of the site has", confirmed.size()));
  Reissue(confirmed);
}

void SiteDispatcher::ReissueUnconfirmed(TimePoint now) {
  std::erase_if(unconfirmed_, [&](const auto& entry) {
    const auto& [units, deadline] = entry.second;
    if (now < deadline) return false;
    if (const Worker* worker = pool_.FindWorker(entry.first)) {
      const RangeSet open_units = units.Intersect(worker->units);
      duplicated_units_.Insert(open_units);
      Reissue(open_units);
    }
    return true;
  });
}

void SiteDispatcher::HandlePause(TimePoint now) {
  stale_since_ = now;
  unconfirmed_.clear();
  suspected_orphans_ = {};
  next_orphan_check_ = now + orphan_grace_;
}

void SiteDispatcher::SendReport(TimePoint now) {
  const Duration mean_time = model_.GetUnitTime();
  const Duration overdue_time = std::max(kMinOverdueTime, kOverdueFactor * mean_time);
  const bool may_start = model_.AllowsBacklog(state_.GetBacklogSize());
  SiteReport& report = report_;
  report.worker_count = report.idle_count = report.assigned_count = 0;
  report.overdue_units = {};
  double busy_seconds = 0;
  size_t busy_count = 0;
  for (const auto& [id, worker] : pool_.workers()) {
    report.assigned_count += worker.units.size();
    if (!worker.connection || worker.is_draining || pool_.IsExcluded(*worker.host)) continue;
    ++report.worker_count;
    if (worker.units.empty()) {
      report.idle_count += may_start && now >= worker.host->backoff_end;
      continue;
    }
    ++busy_count;
    busy_seconds += ToSeconds(now - worker.progress_time);
    if (mean_time > Duration::zero() && now - worker.progress_time > overdue_time && may_start &&
        report.overdue_units.size() < kMaxOverdueCount) {
      report.overdue_units.Insert(worker.units.front());
    }
  }
  if (report.worker_count > 0) worker_presence_time_ = now;
  report.running_count = busy_count;
  report.leased_count = state_.leased_units().size();
  report.queued_count = state_.queued_units().size() + urgent_units_.size() + retry_units_.size();
  report.backlog_count = state_.GetBacklogCount();
  report.backlog_size = state_.GetBacklogSize();
  report.unit_time = mean_time;
  report.rate = 0;
  if (mean_time > Duration::zero()) {
    // While units wait, workers that are stuck in long units make the site slower than its mean suggests.
    const double age_seconds =
        busy_count > 0 && report.queued_count > 0 ? busy_seconds / report.worker_count : 0;
    report.rate = report.worker_count / std::max(ToSeconds(mean_time), age_seconds > 0.5 ? age_seconds : 0);
    report.rate = std::min(report.rate, model_.GetTransmitRate().value_or(report.rate));
  }
  report.links = environment_.GetLinkReports();
  SendToMaster(report);
  report_time_ = now;
  is_report_due_ = false;
}

void SiteDispatcher::Flush(TimePoint now) {
  if (session_start_time_ && now >= *session_start_time_) {
    session_start_time_.reset();
    has_session_ = true;
    ++session_.index;
    report_.lease_size = report_.recall_count = 0;
    guidance_time_ = now;
    state_.Prune();
    SendToMaster(SiteHello{term_, state_.ensemble().hash, state_.leased_units(), state_.attempts(),
                           state_.ensemble().generation});
    ReturnParkedUnits();
    SendReport(now);
  }
  AssignUnits(now);
  // A report takes time in proportion to the number of workers.
  const Duration min_interval = kMinReportInterval + 5us * pool_.workers().size();
  const Duration interval = is_report_due_ ? min_interval : std::max(kReportInterval, 4 * min_interval);
  if (IsMasterResponsive(now) && now - report_time_ >= interval) SendReport(now);
}

void SiteDispatcher::Tick(TimePoint now) {
  model_.Advance(now, state_.GetBacklogSize(),
                 IsMasterResponsive(now) ? std::optional(guidance_.remaining_time) : std::nullopt);
  ReissueUnconfirmed(now);
  if (now >= next_orphan_check_) FindOrphans(now);
  // A master that has dropped this session answers a report with a rejection.
  if (has_session_ && now - report_time_ >= kMasterSilenceTimeout) SendReport(now);
}

}  // namespace metacomm
