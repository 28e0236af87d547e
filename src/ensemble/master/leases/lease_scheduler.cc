#include "ensemble/master/leases/lease_scheduler.h"

#include <fmt/format.h>

#include <ranges>

#include "ensemble/observer/fence_status.h"
#include "wire/trial_units.h"

namespace metacomm {

namespace {

// Expired leases are taken back in steps of this part of those that remain.
constexpr uint64_t kExpiryStepCount = 16;

bool IsWaiting(const SiteRecord& site) {
  return site.contact == SiteContact::kWaiting && !site.is_retired && !site.is_abandoned;
}

// A new revision accepts no result of an earlier one.
void SetCurrentGeneration(EnsembleDescription& ensemble, const GenerationHistory& history) {
  ensemble.SetGeneration(history.GetGeneration());
  ensemble.discards = {};
  uint32_t revision = 1;
  for (const Generation& generation : history.generations()) {
    const GenerationRecord& record = generation.record;
    const bool is_new_revision = std::exchange(revision, record.revision) != record.revision;
    ensemble.discards.AddGeneration(record.id,
                                    is_new_revision ? RangeSet(0, INT64_MAX) : record.discarded_units);
  }
}

}  // namespace

using enum LeaseState;

LeaseScheduler::LeaseScheduler(const JobDescription& job, const LogState& log, EnsembleDescription ensemble,
                               Environment& environment, TimePoint now, const SchedulerTimings& timings)
    : job_(job),
      log_(log),
      ensemble_(std::move(ensemble)),
      environment_(environment),
      timings_(timings),
      start_time_(now),
      sites_(job.sites.size(), SiteRecord(timings_)),
      predictor_(sites_.size()),
      planner_(sites_, predictor_, timings_, job.keeps_id_order),
      attempts_(job, log, sites_) {
  timings_.Validate();
  SetCurrentGeneration(ensemble_, log.generations);
  for (size_t index = 0; index < sites_.size(); ++index) {
    sites_[index].contact_time = now;
    sites_[index].is_retired = job.sites[index].IsRetired();
  }
  sites_.at(job.master_site).is_remote = false;
}

void LeaseScheduler::OpenUnits(uint64_t unit_count) {
  // Units that are added while others lack an outcome join their round.
  if (round_.unleased_units.empty() && attempts_.deferred_units().empty() &&
      std::ranges::all_of(sites_, [&](const SiteRecord& site) {
        return site.leases.units().empty() || site.leases.units().front() >= round_.end_unit;
      })) {
    round_.units = {};
    outages_.RecordProgress(round_.start_time = plan_time_);
  }
  const RangeSet units(std::exchange(round_.end_unit, unit_count), unit_count);
  round_.units.Insert(units);
  previews_.RecordNewUnits();
  RequeueUnits(units);
}

void LeaseScheduler::SetUnitClass(const RangeSet& units, const UnitClass& unit_class) {
  classes_.DeclareClass(units, unit_class);
  classified_units_.Insert(units);
  has_changed_ = true;
}

void LeaseScheduler::SetSourceForecast(SourceForecast forecast) {
  const RangeSet changed_units = predictor_.SetSourceForecast(std::move(forecast));
  for (SiteRecord& site : sites_) site.repredicted_units.Insert(changed_units.Intersect(site.leases.units()));
}

void LeaseScheduler::HandleGeneration(const RangeSet& units) {
  SetCurrentGeneration(ensemble_, log_.generations);
  outages_.RecordProgress(round_.start_time = plan_time_);
  attempts_.EraseRecords(units);
  restrictions_.EraseUnits(units);
  classes_.ReopenUnits(units);
  for (SiteRecord& site : sites_) {
    site.directive.finished_units.Erase(units);
    // The site may still be running them. Its next session claims those, and returns the others.
    const RangeSet restored_units = SelectWithoutOutcome(log_, site.withdrawn_units.Intersect(units));
    site.withdrawn_units.Erase(restored_units);
    site.leases.SetState(restored_units, kStarted);
    if (site.session) SendTransfer(site, ensemble_, {}, ensemble_.tail.size(), plan_time_);
  }
  RequeueUnits(units);
}

void LeaseScheduler::SetControl(bool is_paused, std::set<std::string> excluded_hosts) {
  is_paused_ = is_paused;
  excluded_hosts_ = std::move(excluded_hosts);
}

void LeaseScheduler::HandleGatewayLost(uint16_t gateway_index) {
  for (SiteRecord& site : sites_) {
    if (site.gateway_index == gateway_index) site.session.reset();
  }
}

void LeaseScheduler::HandleSiteMessage(uint16_t gateway_index, const SessionId& session,
                                       const Message& message, TimePoint now) {
  const SiteIndex index = session.gateway.site;
  if (index >= sites_.size())
    throw Error(ErrorCode::kProtocol, fmt::format("a message names the unknown site {}", index));
  if (const auto* hello = std::get_if<SiteHello>(&message))
    return HandleHello(index, gateway_index, session, *hello, now);
  if (session != sites_[index].session || gateway_index != sites_[index].gateway_index)
    return environment_.SendToSite(gateway_index, session, SessionRejection{});
  if (const auto* report = std::get_if<SiteReport>(&message)) return HandleReport(index, *report, now);
  if (!std::holds_alternative<DirectiveRequest>(message)) ThrowUnexpectedMessage(message, "a dispatcher");
  SendDirective(index, now);
}

void LeaseScheduler::HandleHello(SiteIndex index, uint16_t gateway_index, const SessionId& session,
                                 const SiteHello& hello, TimePoint now) {
  SiteRecord& site = sites_[index];
  const bool is_same_process = site.session && site.session->gateway == session.gateway &&
                               site.session->incarnation == session.incarnation;
  // A dispatcher that would lose the site's election replaces the known one only once that has missed its
  // heartbeats.
  const bool wins_election = !site.session || hello.is_first_after_restart || hello.term > site.term ||
                             (hello.term == site.term && session.gateway < site.session->gateway);
  const bool is_superseded =
      is_same_process ? session.index < site.session->index
                      : !wins_election && now - site.contact_time < 2 * timings_.heartbeat_interval;
  if (is_superseded) return environment_.SendToSite(gateway_index, session, SessionRejection{});

  site.session = session;
  site.gateway_index = gateway_index;
  site.term = hello.term;
  site.sent_size = site.load.received_size = site.input_request_count = 0;
  site.transfers.clear();
  site.input_path.RecordProgress(0, 0, site.load.round_trip_time, now);
  site.executions.clear();
  site.canaries = {};
  site.directive_time = {};
  site.repredicted_units = site.reclassified_units = hello.report.claimed_units;
  const RangeSet previous_units = site.leases.units();
  site.leases.SetState(previous_units, kStarted);
  site.leases.Erase(previous_units.Subtract(hello.report.claimed_units));
  HandleReport(index, hello.report, now);
  RequeueUnits(previous_units);
  if (hello.ensemble_hash != ensemble_.hash) SendTransfer(site, ensemble_, {}, ensemble_.tail.size(), now);
  ConfirmTransfers(site, 0, now);
}

void LeaseScheduler::HandleReport(SiteIndex index, const SiteReport& report, TimePoint now) {
  SiteRecord& site = sites_[index];
  if (report.load.received_size < site.load.received_size || report.load.received_size > site.sent_size)
    throw Error(ErrorCode::kProtocol, "a site's received_size does not match the leases that it was sent");
  const Duration outage = now - std::exchange(site.contact_time, now) - 2 * timings_.heartbeat_interval;
  if (outage > 0s) site.input_path.DiscountOutage(outage, now);
  if (outage > 0s && site.contact != SiteContact::kWaiting)
    site.catch_up_time = now + timings_.heartbeat_interval + site.load.round_trip_time;
  site.contact = SiteContact::kConnected;
  site.is_given_up = false;
  const uint64_t previous_size = std::exchange(site.load, report.load).received_size;
  if (site.is_draining) site.load.usable_count = site.load.idle_count = 0;
  ConfirmTransfers(site, site.load.received_size - previous_size, now - report.confirmation_delay);
  DispatcherCounters& counters = site.counters[{site.session->incarnation, site.term}];
  counters.reissue_count = site.load.reissue_count;
  counters.totals = report.totals;
  uint64_t& death_count = site.counters[{site.load.deaths.id, 0}].death_count;
  death_count = std::max(death_count, site.load.deaths.count);
  site.max_worker_count = std::max(site.max_worker_count, site.load.worker_count);
  if (site.load.worker_count > 0) site.worker_time = now;
  if (site.saved_count > 0 &&
      (!site.empty_backlog_time || site.load.backlog_delay < timings_.jitter_allowance))
    site.empty_backlog_time = now;
  classes_.RecordHosts(index, now);
  if (report.links) site.links = *report.links;
  if (report.quarantined_workers) site.quarantined_workers = *report.quarantined_workers;
  planner_.RecordExecutions(index, report.executed_count, report.execution_time + report.overdue_time);
  success_seconds_ += ToSeconds(report.execution_time);
  failure_seconds_ += ToSeconds(report.failure_time);
  success_count_ += static_cast<double>(report.executed_count);
  uint64_t worker_count = 0;
  for (const SiteRecord& record : sites_) worker_count += record.load.worker_count;
  for (const auto& [unit_id, time] : report.unit_times)
    predictor_.AddSample(unit_id, index, ToSeconds(time), worker_count);
  for (const auto& [begin, end] : report.ended_executions.ranges())
    site.executions.erase(site.executions.lower_bound(begin), site.executions.lower_bound(end));
  for (const auto& [id, execution] : report.executions)
    site.executions[id] = {execution.units, execution.host, now - execution.age,
                           execution.checkpoint_progress};

  ClaimUnits(site, report.claimed_units);
  planner_.RecordStarts(report.dequeued_units, now);
  site.leases.SetState(report.dequeued_units.Intersect(site.leases[kQueued]), kStarted);
  site.leases.SetState(report.queued_units.Intersect(site.leases[kStarted]), kQueued);
  has_side_effects_ = has_side_effects_ || site.load.has_side_effects;
  if (report.generation == ensemble_.generation) RecordFailures(index, report, now);
  // A site that holds no lease has none, whatever message was lost.
  const bool has_no_lease = site.load.leased_count == 0 && report.generation == ensemble_.generation;
  const RangeSet returned_units =
      (has_no_lease ? site.leases.units() : report.returned_units).Subtract(site.leases[kInTransit]);
  site.leases.Erase(returned_units);
  site.recalled_units.Erase(returned_units);
  if (!returned_units.empty()) planner_.RecordReturn(returned_units);
  RequeueUnits(returned_units);
  for (const FenceRequest& request : report.fence_requests) HandleFenceRequest(index, request, now);
}

void LeaseScheduler::HandleFenceRequest(SiteIndex index, const FenceRequest& request, TimePoint now) {
  // The blocker's site may be about to claim its lease.
  if (is_starting_ && request.blocker_site < sites_.size() && IsWaiting(sites_[request.blocker_site])) return;
  const std::optional<FenceArbiter::Grant> grant = fences_.GrantEpoch(index, request, now);
  if (!grant) return;
  environment_.AppendFenceEpoch({request.unit_id, grant->logged_epoch}, [=, this] {
    const SiteRecord& site = sites_[index];
    if (site.session)
      environment_.SendToSite(site.gateway_index, *site.session,
                              FenceGrant{request.execution_id, grant->epoch});
  });
}

void LeaseScheduler::RecordFailures(SiteIndex index, const SiteReport& report, TimePoint now) {
  SiteRecord& site = sites_[index];
  for (const auto& [unit_id, record] : report.attempts) {
    if (log_.HasOutcome(unit_id) || !site.leases.units().Contains(unit_id)) continue;
    if (log_.job && unit_id >= log_.job->unit_count) continue;  // A retry has removed its round.
    const std::optional<AttemptCounts> counts = attempts_.MergeRecord(index, unit_id, record, now);
    if (counts && !outages_.provisional_units().Contains(unit_id))
      environment_.AppendAttempts(unit_id, *counts);
  }
  for (const auto& [unit_id, size] : report.exceeded_memory_sizes) RaiseMemory(index, unit_id, size, now);
  outages_.RecordFailedUnits(report.failed_units);
  RangeSet kept_units = restrictions_.RecordReport(index, report).Intersect({0, round_.end_unit});
  // Another site gets a copy of those that this one keeps, if there is one.
  if (has_side_effects_) return;
  kept_units.Erase(attempts_.deferred_units());
  for (const SiteRecord& other : sites_) {
    if (&other != &site) kept_units.Erase(other.leases.units());
  }
  round_.unleased_units.Insert(kept_units);
}

void LeaseScheduler::RaiseMemory(SiteIndex index, uint64_t unit_id, uint64_t exceeded_size, TimePoint now) {
  // A copy may have had less than the unit has by now.
  if (log_.HasOutcome(unit_id) || unit_id >= round_.end_unit ||
      exceeded_size < classes_.GetClass(unit_id).needs.memory_size)
    return;
  if (const uint64_t size = classes_.SelectLargerMemory(unit_id, exceeded_size, now))
    return classes_.RaiseMemory(unit_id, size);
  FailUnit({unit_id,
            fmt::format("killed for lack of memory: it needs more than the {} of the largest host",
                        DescribeMemory(exceeded_size)),
            job_.sites[index].name, "", 1});
}

// Only a queue measures a capacity. Otherwise a site that gets little would seem to have a slow path, and get
// less still.
void LeaseScheduler::ConfirmTransfers(SiteRecord& site, uint64_t delivered_size, TimePoint time) {
  bool is_prompt = false;
  for (; !site.transfers.empty() && site.transfers.front().end_offset <= site.load.received_size;
       site.transfers.pop_front()) {
    is_prompt = time - site.transfers.front().send_time <= planner_.GetPromptTransferTime(site);
    const RangeSet& units = site.transfers.front().units;
    site.leases.SetState(units.Intersect(site.leases[kInTransit]), kStarted);
    // The directive that announced an outcome may have overtaken the lease.
    site.directive.finished_units.Insert(units.Subtract(SelectWithoutOutcome(log_, units)));
  }
  site.input_path.RecordProgress(site.GetUnconfirmedSize(), delivered_size, site.load.round_trip_time,
                                 std::max(time, site.input_path.progress_time()), is_prompt);
}

void LeaseScheduler::ClaimUnits(SiteRecord& site, const RangeSet& units) {
  const RangeSet open_units = SelectWithoutOutcome(log_, units);
  site.directive.finished_units.Insert(units.Subtract(open_units));
  const RangeSet new_units = open_units.Subtract(site.leases.units());
  // A stale dispatcher, or a restart of the master, can give a unit to two sites.
  for (SiteRecord& other : sites_) {
    if (IsWaiting(other)) continue;
    const RangeSet shared_units = other.leases.units().Intersect(new_units);
    for (SiteRecord* holder : {&site, &other}) holder->directive.recalled_units.Insert(shared_units);
  }
  site.leases.SetState(new_units, kStarted);
  round_.unleased_units.Erase(new_units);
}

void LeaseScheduler::RequeueUnits(const RangeSet& candidates) {
  has_changed_ = true;
  RangeSet units = SelectWithoutOutcome(log_, candidates.Intersect({0, round_.end_unit}));
  if (units.empty()) return;
  units.Erase(attempts_.deferred_units());
  for (const SiteRecord& site : sites_) units.Erase(site.leases.units());
  round_.unleased_units.Insert(units);
  predictor_.RestoreUnits(units);
  for (const UnitFailure& failure : restrictions_.ListRefusals(units)) FailUnit(failure);
}

void LeaseScheduler::FailUnit(const UnitFailure& failure) {
  round_.unleased_units.Erase(failure.unit_id);
  attempts_.EraseRecords(RangeSet::Of(failure.unit_id));
  ++failure_count_;
  if (!log_.HasOutcome(failure.unit_id)) environment_.AppendFailure(failure);
}

void LeaseScheduler::HandleOutcomes(const RangeSet& units, std::optional<SiteIndex> site_index) {
  recent_outcomes_[plan_time_] += units.size();
  if (site_index && *site_index < sites_.size()) {
    sites_[*site_index].saved_count += units.size();
    outages_.RecordProgress(plan_time_);
  }
  for (SiteRecord& site : sites_) {
    const RangeSet leased_units = site.leases.units().Intersect(units);
    if (!leased_units.empty()) {
      site.leases.Erase(leased_units);
      site.directive.finished_units.Insert(leased_units);
      if (!site_index) site.withdrawn_units.Insert(leased_units.Intersect(log_.withdrawn_units));
      // Its storage may have limited its queue.
      has_changed_ = has_changed_ || site.leases[kQueued].size() <= site.load.usable_count;
    }
  }
  round_.unleased_units.Erase(units);
  outages_.EraseUnits(units);
  restrictions_.EraseUnits(units);
  classes_.CloseUnits(units);
  attempts_.EraseRecords(units);
  fences_.EraseRecords(units);
}

void LeaseScheduler::RequestInputs(SiteRecord& site, InputRequest request) {
  METACOMM_CHECK(request.units.back() < round_.end_unit);
  request.session = site.session.value();
  request.needs_features = previews_.NeedsFeatures();
  ++site.input_request_count;
  environment_.MakeInputs(std::move(request));
}

void LeaseScheduler::HandleInputs(const InputRequest& request, std::vector<InputBlock> inputs,
                                  Duration production_time, TimePoint now) {
  for (const auto& [unit_id, features] : request.features) predictor_.AddFeatures(unit_id, features);
  for (const auto& [unit_class, units] : request.classes) SetUnitClass(units, unit_class);
  has_input_classes_ = has_input_classes_ || !request.classes.empty();
  if (request.needs_classes) {
    classified_units_.Insert(request.units);
    planner_.RecordProductionTime(request.units.size(), production_time);
    is_classifying_ = false;
    has_changed_ = true;
    return;
  }
  if (request.is_preview) {
    previews_.RecordPreview(request.units.size(), production_time);
    for (SiteRecord& site : sites_)
      site.repredicted_units.Insert(request.units.Intersect(site.leases.units()));
    has_changed_ = true;
    return;
  }
  SiteRecord& site = sites_[request.session.gateway.site];
  Lease lease{
      .kind = request.kind, .inputs = std::move(inputs), .window_scale = planner_.GetWindowScale(site)};
  RangeSet units = GetUnits(lease.inputs);
  const uint64_t size = lease.GetSize();
  if (!units.empty()) planner_.RecordInputs(units.size(), size, production_time);
  if (site.session != request.session) return;
  --site.input_request_count;
  if (!request.withholding_reasons.empty()) HandleWithheldInputs(site, request, now);
  const RangeSet omitted_units = request.units.Subtract(units).Intersect(site.leases[kInTransit]);
  site.leases.Erase(omitted_units);
  planner_.RecordReturn(omitted_units);
  RequeueUnits(omitted_units);
  if (units.empty()) return;
  lease.attempts = attempts_.SelectRecords(units);
  lease.durations = predictor_.ListClasses(units);
  lease.path_lengths = predictor_.ListPathClasses(units);
  if (classes_.is_used()) lease.classes = classes_.SplitUnits(units);
  site.reclassified_units.Erase(units);
  SendTransfer(site, std::move(lease), std::move(units), size, now);
  ConfirmTransfers(site, 0, now);
}

// No worker gets a withheld input, so it counts against none.
void LeaseScheduler::HandleWithheldInputs(SiteRecord& site, const InputRequest& request, TimePoint now) {
  if (request.kind == LeaseKind::kCanary) return;  // OutageDetector selects another one.
  for (const auto& [unit_id, reason] : request.withholding_reasons) {
    if (log_.HasOutcome(unit_id)) continue;
    attempts_.RecordWithheldInput(unit_id, reason, now);
    round_.unleased_units.Erase(unit_id);
    // The site that was to get a copy may itself have the original, so it keeps the lease.
    if (request.kind == LeaseKind::kCopy && site.leases[kInTransit].Contains(unit_id))
      site.leases.SetState(RangeSet::Of(unit_id), kStarted);
  }
}

void LeaseScheduler::SendTransfer(SiteRecord& site, const Message& message, RangeSet units, uint64_t size,
                                  TimePoint now) {
  site.transfers.push_back({std::move(units), site.sent_size += size, now});
  environment_.SendToSite(site.gateway_index, site.session.value(), message);
}

void LeaseScheduler::CheckSilence(SiteRecord& site, TimePoint now) {
  const Duration silence = now - site.contact_time - 2 * site.load.round_trip_time;
  const bool is_given_up = site.is_abandoned || site.is_given_up;
  const Duration lease_time =
      is_given_up ? timings_.silence_timeout : std::max(job_.site_autonomy, timings_.restart_time);
  const bool have_leases_expired =
      silence > lease_time || (site.is_abandoned && site.contact == SiteContact::kWaiting);
  if (site.contact == SiteContact::kConnected && (silence > timings_.silence_timeout || have_leases_expired))
    site.contact = SiteContact::kUnreachable;
  if (!have_leases_expired || site.leases.units().empty()) return;
  site.session.reset();
  // The site may yet return with their results, so they run last, and from the end, which it reaches last.
  const auto lacks_work = [](const SiteRecord& other) {
    return other.IsActive() && other.load.idle_count > 0 && other.leases[kQueued].empty() &&
           other.leases[kInTransit].empty();
  };
  if (!is_given_up && !round_.unleased_units.empty() && std::ranges::none_of(sites_, lacks_work)) return;
  uint64_t count = site.leases.units().size() / (is_given_up ? 1 : kExpiryStepCount);
  for (const SiteRecord& other : sites_) count += other.load.worker_count + 1;
  const RangeSet units = RangeSet(site.leases.units()).TakeLast(count);
  site.leases.Erase(units);
  reissue_count_ += units.size();
  RequeueUnits(units);
}

// Until then no site gets units in advance, or the first to connect would get them all.
void LeaseScheduler::EndStartupIfDue(TimePoint now) {
  const bool is_restart = log_.epochs.size() > 1;
  is_starting_ = now < start_time_ + timings_.restart_time &&
                 (std::ranges::any_of(sites_, IsWaiting) ||
                  !HaveAllWorkersStarted(job_, sites_, now >= start_time_ + timings_.restart_time));
  if (is_starting_ || !is_restart) return;
  // Units are leased in ascending order, so a site that is still silent can only hold units that lie below,
  // or little above, the highest one known to have been leased.
  uint64_t end = log_.saved_units.empty() ? 0 : log_.saved_units.back();
  for (const SiteRecord& site : sites_)
    end = std::max(end, site.leases.units().empty() ? 0 : site.leases.units().back());
  // A unit that a check was repeating has finished at its site, and may fail in another execution.
  for (const auto& [id, context] : log_.contexts.contexts()) {
    if (const auto unit_id = context.record.GetRepeatedUnit()) end = std::max(end, *unit_id + 1);
  }
  const RangeSet unclaimed_units = round_.unleased_units.Intersect({0, end});
  for (SiteRecord& site : sites_ | std::views::filter(IsWaiting)) {
    site.leases.SetState(unclaimed_units, kStarted);
    round_.unleased_units.Erase(unclaimed_units);
  }
}

void LeaseScheduler::SendDirective(SiteIndex index, TimePoint now) {
  SiteRecord& site = sites_[index];

  SiteDirective& directive = site.directive;
  if (!site.is_draining)
    directive.recalled_units.Erase(fences_.SelectContestedUnits(index, directive.recalled_units));
  const DurationDirective durations = planner_.DescribeDurations(index);
  // A directive may overtake a lease with the earlier class. A unit's class is known once it is open.
  RangeSet reclassified_units =
      site.reclassified_units.Subtract(site.leases[kInTransit]).Intersect({0, round_.end_unit});
  site.reclassified_units.Erase(reclassified_units);
  reclassified_units = classes_.is_used() ? reclassified_units.Intersect(site.leases.units()) : RangeSet();
  StoreLimits store_limits;
  if (const auto& forecast = predictor_.source_forecast()) store_limits = forecast->store_limits.at(index);
  // The order must be right before the next units start.
  const bool is_urgent =
      !reclassified_units.empty() || store_limits != directive.store_limits ||
      directive.has_classes != classes_.is_used() || !site.repredicted_units.empty() ||
      durations.due_seconds > 2 * directive.durations.due_seconds ||
      durations.due_seconds < 0.8 * directive.durations.due_seconds ||
      durations.max_seconds > 2 * directive.durations.max_seconds || !directive.recalled_units.empty() ||
      directive.is_paused != is_paused_ || directive.is_draining != site.is_draining ||
      directive.confirms_failures != outages_.confirms_failures() ||
      directive.has_side_effects != has_side_effects_ || directive.excluded_hosts != excluded_hosts_;
  const Duration interval =
      directive.finished_units.empty() ? timings_.heartbeat_interval : timings_.report_interval;
  if (!is_urgent && now < site.directive_time + interval) return;
  // A recall that the site has declined is repeated.
  if (!is_urgent || now > site.recall_time + 2 * timings_.heartbeat_interval) site.recalled_units = {};
  if (!directive.recalled_units.empty()) site.recall_time = now;
  site.directive_time = now;
  const UnitCosts costs = planner_.EstimateCosts(index);
  directive = {std::move(directive.finished_units),
               std::move(directive.recalled_units),
               FromSeconds(costs.seconds),
               static_cast<uint64_t>(costs.result_size),
               site.input_path.GetRate(),
               is_paused_,
               outages_.confirms_failures(),
               excluded_hosts_,
               has_side_effects_,
               durations,
               predictor_.ListClasses(site.repredicted_units)};
  directive.changed_path_lengths = predictor_.ListPathClasses(std::exchange(site.repredicted_units, {}));
  directive.launch_epoch = MakeFenceLaunch(log_.takeover_count, log_.launch_epoch);
  directive.store_limits = std::move(store_limits);
  directive.has_classes = classes_.is_used();
  directive.changed_classes = classes_.SplitUnits(reclassified_units);
  directive.startable_count = CountStartableUnits(index);
  directive.is_draining = site.is_draining;
  directive.unsaved_units = directive.finished_units.Subtract(log_.saved_units);
  environment_.SendToSite(site.gateway_index, *site.session, directive);
  directive.finished_units = directive.recalled_units = {};
  directive.changed_durations = directive.changed_path_lengths = {};
  directive.changed_classes = {};
}

void LeaseScheduler::ProvideCanaries(TimePoint now) {
  if (std::ranges::none_of(sites_, [](const SiteRecord& site) { return site.load.needs_health_check; }))
    return;
  bool has_canary = false;
  for (SiteRecord& site : sites_) {
    if (has_side_effects_) break;
    if (site.is_draining) continue;
    OutageDetector::CanaryPlan plan = outages_.PlanCanary(site, now);
    has_canary = has_canary || plan.has_canary;
    if (plan.units.empty()) continue;
    site.canaries.Insert(plan.units);
    if (!classes_.FitsSite(classes_.GetClass(plan.units.front()), &site - sites_.data())) continue;
    RequestInputs(site, {.units = plan.units.TakeFirst(1), .kind = LeaseKind::kCanary});
  }
  if (!has_canary) outages_.UpdateConfirmation(now);
}

void LeaseScheduler::ResolveDeferredUnits(TimePoint now) {
  if (attempts_.deferred_units().empty()) return;
  const auto has_queue = [](const SiteRecord& site) {
    return site.IsActive() && site.load.usable_count > 0 &&
           site.leases[kQueued].size() > site.load.usable_count;
  };
  if (round_.unleased_units.empty() && std::ranges::none_of(sites_, has_queue))
    RequeueUnits(attempts_.TakeUnitsToRunLast());
  const bool has_other_work =
      !SelectWithoutOutcome(log_, round_.units).Subtract(attempts_.deferred_units()).empty();
  const Duration unit_time = FromSeconds(planner_.EstimateCosts(job_.master_site).seconds);
  RangeSet held_units =
      has_other_work && !outages_.confirms_failures() ? outages_.provisional_units() : RangeSet();
  // The audit may yet find that their inputs have changed.
  held_units.Insert(log_.unaudited_units);
  RangeSet retried_units;
  for (const UnitFailure& failure : attempts_.FindFailures(held_units, has_other_work, unit_time, now)) {
    if (outages_.confirms_failures() && outages_.provisional_units().Contains(failure.unit_id)) {
      retried_units.Insert(failure.unit_id);
    } else {
      FailUnit(failure);
    }
  }
  if (retried_units.empty()) return;
  attempts_.EraseRecords(retried_units);
  outages_.EraseUnits(retried_units);
  RequeueUnits(retried_units);
}

bool LeaseScheduler::UpdatePredictions(TimePoint now) {
  if (now >= prune_time_ + timings_.silence_timeout && !predictor_.known_units().empty()) {
    prune_time_ = now;
    predictor_.Prune(SelectWithoutOutcome(log_, predictor_.known_units()));
  }
  const RangeSet changed_units = predictor_.UpdatePredictions();
  for (SiteRecord& site : sites_) site.repredicted_units.Insert(changed_units.Intersect(site.leases.units()));
  if (is_paused_) return false;
  PreviewPlanner::Plan plan = previews_.PlanPreview(now);
  if (!plan.units.empty())
    environment_.MakeInputs({.units = std::move(plan.units), .needs_features = true, .is_preview = true});
  return plan.delays_leases;
}

// A program may respond to each outcome with a new unit, so a worker that has just ended one is not spare.
bool LeaseScheduler::AreWorkersReserved() const {
  if (log_.addition_position == 0) return false;
  uint64_t busy_count = round_.unleased_units.size(), usable_count = 0;
  for (const auto& [time, count] : recent_outcomes_) busy_count += count;
  for (const SiteRecord& site : sites_) {
    if (site.contact != SiteContact::kConnected) continue;
    // The steady state recalls no units.
    if (site.load.usable_count == 0 && !site.leases[kQueued].empty()) return false;
    busy_count += std::max<uint64_t>(site.leases.units().size(), site.load.running_count);
    usable_count += site.load.usable_count;
  }
  return busy_count >= usable_count;
}

std::vector<LeasePlanner::SitePlan> LeaseScheduler::PlanLeases(TimePoint now) {
  // While it replays earlier rounds, the sites hold units whose inputs the program cannot make yet.
  RangeSet excluded_units(round_.end_unit, UINT64_MAX);
  excluded_units.Insert(attempts_.deferred_units());
  const bool is_steady_state = AreWorkersReserved();
  const bool copies_late_units = !has_side_effects_ && !is_steady_state;
  for (const SiteRecord& site : sites_) {
    if ((!copies_late_units && site.contact == SiteContact::kConnected) || site.load.has_unobserved_workers)
      excluded_units.Insert(site.leases.units());
    // A unit stays leased until its outcome is durable, which an unreachable replica can delay.
    excluded_units.Insert(site.leases.units().Subtract(SelectWithoutOutcome(log_, site.leases.units())));
  }
  RangeSet leasable_units =
      round_.unleased_units.Subtract(restrictions_.SelectUnrunnableUnits(round_.unleased_units));
  if (has_input_classes_) leasable_units = leasable_units.Intersect(classified_units_);
  if (job_.measures_links) {
    const RangeSet trial_units = SelectWithoutOutcome(log_, SelectTrialUnits(round_.end_unit));
    if (!trial_units.empty()) leasable_units = leasable_units.Intersect(trial_units);
  }
  std::vector<RangeSet> health_check_units;
  health_check_units.reserve(sites_.size());
  for (const SiteRecord& site : sites_) {
    OutageDetector::HealthCheckPlan plan = site.is_draining ? OutageDetector::HealthCheckPlan()
                                                            : outages_.PlanHealthChecks(site, leasable_units);
    leasable_units.Erase(plan.leased_units);
    sites_[plan.donor].RecallUnits(plan.recalled_units);
    health_check_units.push_back(std::move(plan.leased_units));
  }
  const UnitClassIndex& classes = classes_.open_classes();
  planner_.SetClassifiedUnits(classes.units(),
                              !classes.empty() && classes.classes().rbegin()->first.priority < 0);
  std::vector<LeasePlanner::SitePlan> plans =
      planner_.PlanLeases(leasable_units, excluded_units,
                          is_starting_ ? Duration::zero() : job_.site_autonomy, now, is_steady_state);
  if (classes_.is_used()) AddClassPlans(plans, leasable_units, now);
  for (size_t index = 0; index < sites_.size(); ++index) {
    if (!health_check_units[index].empty()) plans[index] = {health_check_units[index]};
  }
  return plans;
}

void LeaseScheduler::RequestClasses() {
  if (!has_input_classes_ || is_classifying_ || is_paused_) return;
  RangeSet units =
      round_.unleased_units.Subtract(classified_units_)
          .TakeFirst(std::max<uint64_t>(timings_.queue_delay / planner_.input_production_time(), 1));
  is_classifying_ = !units.empty();
  if (is_classifying_)
    environment_.MakeInputs({.units = std::move(units), .is_preview = true, .needs_classes = true});
}

void LeaseScheduler::AddClassPlans(std::vector<LeasePlanner::SitePlan>& plans, const RangeSet& leasable_units,
                                   TimePoint now) {
  std::vector<ClassPlanner::SiteEstimate> estimates(sites_.size());
  std::vector<uint64_t> size_limits(sites_.size());
  for (size_t index = 0; index < sites_.size(); ++index)
    estimates[index] = planner_.EstimateSite(index, now, size_limits[index]);
  const Duration autonomy = is_starting_ ? Duration::zero() : job_.site_autonomy;
  const std::vector<ClassPlanner::SitePlan> class_plans =
      class_planner_.PlanLeases(leasable_units, estimates, autonomy, now);
  for (size_t index = 0; index < sites_.size(); ++index) {
    LeasePlanner::SitePlan& plan = plans[index];
    plan.recalled_units.Insert(class_plans[index].recalled_units);
    if (plan.kind == LeaseKind::kCopy) {
      const RangeSet excess_units = class_planner_.LimitCopies(plan.leased_units, index, estimates);
      planner_.RecordReturn(excess_units);
      plan.leased_units.Erase(excess_units);
    }
    const RangeSet& units = class_plans[index].leased_units;
    if (class_plans[index].lacks_urgent_units || (plan.kind == LeaseKind::kCopy && !units.empty())) {
      planner_.RecordReturn(plan.leased_units);
      plan = {.recalled_units = std::move(plan.recalled_units)};
    }
    if (units.empty()) continue;
    // One lease has both, so that the site sees them at once.
    plan.leased_units.Insert(units);
    plan.size_limit = 2 * size_limits[index];
  }
}

TimePoint LeaseScheduler::ScheduleUnits(TimePoint now) {
  // A range of a class costs a plan far less than a class does.
  const UnitClassIndex& classes = classes_.open_classes();
  size_t worker_count = 0;
  size_t range_count =
      round_.unleased_units.ranges().size() + 4 * classes.classes().size() + classes.range_count() / 16;
  for (const SiteRecord& site : sites_) {
    worker_count += site.load.worker_count;
    range_count += site.leases[kQueued].ranges().size();
  }
  const Duration min_interval = timings_.GetMinInterval(worker_count, range_count);
  const TimePoint due_time =
      plan_time_ + std::max(min_interval, has_changed_ ? 0s : timings_.report_interval);
  if (now < due_time) return due_time;
  const Duration interval = now - std::exchange(plan_time_, now);
  planner_.SetPlanInterval(min_interval);
  if (is_paused_) {
    stalls_.ResetDuration();
  } else {
    stalls_.UpdateDuration(interval, outages_.progress_time(), now);
  }
  for (size_t index = 0; index < sites_.size(); ++index) {
    sites_[index].is_draining = log_.steering.IsSiteDraining(index) || sites_[index].has_full_store;
    sites_[index].is_abandoned = log_.steering.IsSiteAbandoned(index);
    CheckSilence(sites_[index], now);
  }
  if (is_starting_) EndStartupIfDue(now);
  recent_outcomes_.erase(recent_outcomes_.begin(),
                         recent_outcomes_.lower_bound(now - timings_.jitter_allowance));
  if (classes_.is_used()) {
    classes_.UpdateUnfitUnits();
    for (const UnitFailure& failure : classes_.ListOversizedUnits(round_.unleased_units, now))
      FailUnit(failure);
  }
  RequestClasses();
  ProvideCanaries(now);
  ResolveDeferredUnits(now);
  std::vector<LeasePlanner::SitePlan> plans(sites_.size());
  // A restarted master first learns what the sites have leased from its predecessor.
  const bool awaits_claims = is_starting_ && log_.epochs.size() > 1 && std::ranges::any_of(sites_, IsWaiting);
  const bool awaits_preview = UpdatePredictions(now);
  if (!is_paused_ && !awaits_claims && !awaits_preview) plans = PlanLeases(now);
  for (size_t index = 0; index < sites_.size(); ++index) {
    SiteRecord& site = sites_[index];
    LeasePlanner::SitePlan& plan = plans[index];
    if (!site.IsActive()) continue;
    if (site.is_draining) plan = {.recalled_units = site.leases[kQueued]};
    site.RecallUnits(plan.recalled_units);
    SendDirective(index, now);
    if (plan.leased_units.empty()) continue;
    if (plan.kind == LeaseKind::kCopy) reissue_count_ += plan.leased_units.size();
    round_.unleased_units.Erase(plan.leased_units);
    site.leases.SetState(plan.leased_units, kInTransit);
    const uint64_t max_count = planner_.CountUnitsPerLease();
    while (!plan.leased_units.empty())
      RequestInputs(site, {{}, plan.leased_units.TakeFirst(max_count), plan.size_limit, plan.kind});
  }
  has_changed_ = predictor_.has_stale_predictions();
  return now + (has_changed_ ? min_interval : timings_.report_interval);
}

std::optional<double> LeaseScheduler::EstimateRemainingSeconds() const {
  if (success_seconds_ == 0) return std::nullopt;
  // The forecasts take each unit for a success.
  const double work_factor =
      (1 + failure_seconds_ / success_seconds_) / (1 + failure_count_ / success_count_);
  const std::optional<double> seconds = planner_.EstimateRemainingSeconds(work_factor);
  return seconds ? std::max(seconds, {work_factor * class_planner_.remaining_seconds()}) : std::nullopt;
}

uint64_t LeaseScheduler::CountStartableUnits(SiteIndex site) const {
  if (is_paused_ || sites_[site].is_draining) return 0;
  if (!classes_.is_used()) return stalls_.CountStartableUnits(site);
  // A batch site sizes its allocations by this, so it counts in workers.
  uint64_t core_count = 0;
  for (const WaitingUnits& units : ListWaitingUnits(site))
    core_count += units.may_fit ? units.unit_count * units.host_count * units.amounts.core_count : 0;
  const uint32_t cores_per_worker = job_.sites[site].cores_per_worker;
  return (core_count + cores_per_worker - 1) / cores_per_worker;
}

std::vector<WaitingUnits> LeaseScheduler::ListWaitingUnits(SiteIndex site) const {
  if (!classes_.is_used()) return {};
  RangeSet units = round_.unleased_units;
  for (const SiteRecord& other : sites_) {
    units.Insert(other.contact == SiteContact::kConnected
                     ? other.leases.units().Subtract(other.leases[kStarted])
                     : other.leases.units());
  }
  return classes_.ListWaitingUnits(
      site, units.Subtract(sites_[site].refused_units).Subtract(sites_[site].outlasting_units));
}

std::vector<RunningUnit> LeaseScheduler::ListRunningUnits(TimePoint now) const {
  std::vector<RunningUnit> units;
  for (size_t index = 0; index < sites_.size(); ++index) {
    for (const auto& [id, execution] : sites_[index].executions) {
      // What an unreachable site runs now is unknown.
      if (execution.units.empty() || sites_[index].contact != SiteContact::kConnected) continue;
      // A report also has the worker's earlier units whose results were not yet delivered.
      const RangeSet open_units =
          execution.units.size() > 1 ? SelectWithoutOutcome(log_, execution.units) : RangeSet();
      units.push_back({(open_units.empty() ? execution.units : open_units).front(),
                       static_cast<SiteIndex>(index), execution.host,
                       execution.checkpoint_progress + (now - execution.start_time)});
    }
  }
  std::ranges::stable_sort(units, std::greater(), &RunningUnit::age);
  return units;
}

}  // namespace metacomm
