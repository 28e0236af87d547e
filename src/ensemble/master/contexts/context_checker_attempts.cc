// The executions by which a check compares one unit.

#include <fmt/format.h>

#include <algorithm>

#include "ensemble/master/contexts/context_checker.h"

namespace metacomm {
namespace {

// At the end of a round, a site that has shown no difference and has no workers is awaited this long.
constexpr Duration kAbsentSiteTimeout = 15s;
// A connected site reports every second.
constexpr Duration kMaxSiteSilence = 3s;
constexpr Duration kProbeInterval = 1s;
// A context that has had no worker for this long is checked by a peer, or else not at all.
constexpr Duration kReversalTimeout = 5s, kAbsentWorkerTimeout = 20s;
constexpr int kHangTimeoutFactor = 16;
constexpr const char* kSideEffectReason = "units may write files outside their private directories";

using enum ContextVerdict;

}  // namespace

void ContextChecker::HandleReference(std::optional<Reference> reference) {
  if (!std::exchange(is_loading_reference_, false)) return;
  const auto request = std::exchange(input_request_, std::nullopt);
  if (!request) {
    reference_ = std::move(reference);
  } else if (const auto check = checks_.find(request->first); check != checks_.end()) {
    if (!reference) check->second.failed_units.Insert(request->second);
    check->second.peer_input = std::move(reference);
  }
}

void ContextChecker::HandleResult(const ContextResult& result) {
  if (result.activity) return HandleActivity(result.context_id, *result.activity);
  if (checked_revision_ != log_.state().generations.GetRevision()) return;
  for (auto& [id, check] : checks_) {
    if (result.has_erased_file) {
      check.has_erased_file |= check.task && check.task->context_id == result.context_id;
      continue;
    }
    if (!check.task || check.task->id != result.task_id) continue;
    check.task->id = 0;
    if (result.is_lost) {
      EndAttempt(id, check);
    } else if (check.reproduction) {
      PairFiles(history().FindContext(id)->record, check, result);
      check.reproduction->AddExecution(result.sample, progress_.now - check.stage_start_time);
    } else if (check.tests_replacement) {
      FailAttempt(id, check, result.sample.has_value());
    } else if (result.sample) {
      check.peer_files = result.data_files;
      check.task->context_id = id;
      BeginReproduction(check, *result.sample);
    } else {
      check.has_peer_failed = true;
      // The peer may have damaged the held unit's files. Its own context shows whether it can replace them.
      if (check.uses_held_unit) {
        check.task->context_id = id;
        check.tests_replacement = true;
      } else {
        FailAttempt(id, check);
      }
    }
  }
}

void ContextChecker::SendProbe(SiteIndex site, uint32_t context_id) {
  if (!environment_.GetSiteView(site).session || progress_.now < probe_times_[context_id]) return;
  probe_times_[context_id] = progress_.now + kProbeInterval;
  environment_.SendTask(site, {.context_id = context_id, .is_probe = true});
}

void ContextChecker::HandleActivity(uint32_t context_id, const ContextActivity& activity) {
  bool has_own_task = false;
  for (auto& [id, check] : checks_) {
    if (!check.task || check.task->context_id != context_id) continue;
    has_own_task = true;
    check.absence_time =
        activity.has_worker ? std::nullopt : std::optional(check.absence_time.value_or(progress_.now));
  }
  if (!activity.has_task || has_own_task) inherited_context_ids_.erase(context_id);
  if (!activity.has_worker && inherited_context_ids_.contains(context_id)) CancelTask(context_id);
}

void ContextChecker::ProbeInheritedTasks() {
  if (!first_update_time_) first_update_time_ = progress_.now;
  for (const uint32_t id : std::set(inherited_context_ids_)) {
    const auto* context = history().FindContext(id);
    const std::optional<SiteIndex> site = context != nullptr ? FindSite(context->record) : std::nullopt;
    const bool is_connected = site && environment_.GetSiteView(*site).session;
    if (is_connected) SendProbe(*site, id);
    if (!site || progress_.now - *first_update_time_ >
                     (is_connected ? kHangTimeoutFactor * GetStageTimeout(*site) : kAbsentSiteTimeout))
      inherited_context_ids_.erase(id);
  }
  if (!inherited_context_ids_.empty()) return;
  for (const auto& [id, unit_id] : std::map(repeated_units_)) {
    if (FindHeldUnit(id) == nullptr) ReleaseHeldUnit(id);
  }
}

void ContextChecker::BeginReproduction(Check& check, ValueSample reference) {
  const ContextRecord& executor = history().FindContext(check.task.value().context_id)->record;
  check.reproduction.emplace(std::move(reference), job_.result_tolerance,
                             !check.uses_held_unit && IsUnobserved(executor));
}

// A revision fixes the files of one site.
void ContextChecker::PairFiles(const ContextRecord& record, Check& check, const ContextResult& result) const {
  std::set<std::string> trusted_sites;
  for (const auto& [id, other] : history().contexts()) {
    if (other.record.IsTrusted() || other.record.is_resume) trusted_sites.insert(other.record.site);
  }
  if (trusted_sites.contains(record.site) || record.has_changed_files || !check.file_difference.empty())
    return;
  check.file_difference =
      check.is_reversed
          ? site_files_.DescribeUnpairedFiles(history().FindContext(result.context_id)->record.site,
                                              result.data_files, {record.site}, {})
          : site_files_.DescribeUnpairedFiles(record.site, result.data_files, trusted_sites,
                                              check.peer_files);
}

bool ContextChecker::IsBusy(uint32_t context_id) const {
  return std::ranges::any_of(checks_, [&](const auto& entry) {
    return entry.second.task && (entry.first == context_id || entry.second.task->context_id == context_id);
  });
}

std::string ContextChecker::BeginPeerAttempt(const ContextRecord& record, Check& check,
                                             const RangeSet& units) {
  const ContextRecord* peer = FindPeer(record);
  if (peer == nullptr) return "no checked worker was running";
  const auto has_input = [&] { return check.peer_input && units.Contains(check.peer_input->unit_id); };
  if (!has_input() && !std::exchange(is_loading_reference_, true)) {
    input_request_ = {record.id, units.front()};
    if (check.is_reversed && !check.uses_held_unit) {
      environment_.LoadReference(RangeSet(units).TakeFirst(ContextHistory::kReferenceUnitCount));
    } else {
      environment_.LoadInput(units.front());
    }
  }
  if (!has_input() || IsBusy(peer->id)) return "";
  check.task = {
      .context_id = peer->id, .unit_id = check.peer_input->unit_id, .tail = check.peer_input->input};
  if (check.is_reversed)
    BeginReproduction(check, check.uses_held_unit ? SampleHeldResult(record.id) : check.peer_input->sample);
  if (check.uses_held_unit) RecordRepetition(record.id, check.task->unit_id);
  if (peer->verdict == kPending) {
    // Otherwise it would agree with the contexts that have agreed with it.
    ContextRecord unchecked = *peer;
    unchecked.verdict = kUnchecked;
    RecordUnchecked(unchecked, {CompareWithTrusted(*history().FindContext(peer->id))}, kSideEffectReason);
  }
  return "";
}

std::string ContextChecker::BeginAttempt(const ContextHistory::Context& context, Check& check) {
  const ContextRecord& record = context.record;
  const auto get_reason = [&](const std::string& reason) {
    return check.failed_units.empty() || reason.empty()
               ? reason
               : fmt::format("unit {} fails when it is repeated", check.failed_units.front());
  };
  if (!inherited_context_ids_.empty()) return "";
  // The input of a held unit has no sample.
  if (std::exchange(check.uses_held_unit, NeedsUnsavedUnit(record)) != NeedsUnsavedUnit(record))
    check.peer_input.reset();
  if (check.uses_held_unit) {
    check.is_reversed = false;
    const HeldUnit* held = FindHeldUnit(record.id);
    if (held != nullptr && !check.failed_units.Contains(held->units.front())) {
      check.is_reversed = held->is_recomputed;
      // A replay may have yet to reach its round.
      return held->units.front() <= progress_.open_units.back()
                 ? BeginPeerAttempt(record, check, RangeSet::Of(held->units.front()))
                 : kSideEffectReason;
    }
    ReleaseHeldUnit(record.id);
    return get_reason(kSideEffectReason);
  }
  // The context may have an outage.
  if (check.HasTriedEnoughUnits() && CanReverseCheck(context, check)) {
    check.is_reversed = true;
    check.failed_units = {};
    check.peer_input.reset();
  }
  const RangeSet own_units = context.units.Intersect(progress_.open_units).Subtract(check.failed_units);
  if (check.is_reversed) {
    return own_units.empty() || check.HasTriedEnoughUnits() || FindPeer(record) == nullptr
               ? "none of its workers has answered"
               : BeginPeerAttempt(record, check, own_units);
  }
  const RangeSet candidates = SelectReferenceUnits(log_.state()).Intersect(progress_.open_units);
  // A retry may have replaced its result.
  if (reference_ && (!progress_.open_units.Contains(reference_->unit_id) ||
                     reference_generation_ != log_.state().generations.GetGeneration())) {
    reference_.reset();
    requested_units_ = {};
  }
  if (!reference_ && !is_loading_reference_ && !candidates.empty() && candidates != requested_units_) {
    is_loading_reference_ = true;
    reference_generation_ = log_.state().generations.GetGeneration();
    environment_.LoadReference(requested_units_ = candidates);
  }
  if (reference_ && !check.failed_units.Contains(reference_->unit_id) && !check.HasTriedEnoughUnits()) {
    check.task = {.context_id = record.id, .unit_id = reference_->unit_id, .tail = reference_->input};
    BeginReproduction(check, reference_->sample);
    return "";
  }
  if (is_loading_reference_) return "";
  // A peer may find the same changed files.
  if (own_units.empty() || record.has_changed_files || check.HasTriedEnoughUnits())
    return get_reason("no saved unit could be repeated");
  return get_reason(BeginPeerAttempt(record, check, own_units));
}

void ContextChecker::FailAttempt(uint32_t context_id, Check& check, bool can_replace_output) {
  // The unit may refuse to replace its own output, and would then fail in another execution too.
  if (!can_replace_output && !check.has_erased_file && repeated_units_.contains(context_id))
    RecordRepetition(context_id, std::nullopt);
  check.failed_units.Insert(check.task.value().unit_id);
  EndAttempt(context_id, check);
}

void ContextChecker::CancelTask(uint32_t context_id) {
  const auto* context = history().FindContext(context_id);
  const std::optional<SiteIndex> site = context != nullptr ? FindSite(context->record) : std::nullopt;
  if (site && environment_.GetSiteView(*site).session)
    environment_.SendTask(*site, {.context_id = context_id, .stage = ReproductionStage::kEnded});
}

void ContextChecker::EndAttempt(uint32_t context_id, Check& check) {
  if (check.task && check.task->id != 0) CancelTask(check.task->context_id);
  check.task.reset();
  check.reproduction.reset();
  check.tests_replacement = check.has_erased_file = false;
  if (check.uses_held_unit) ReleaseHeldUnit(context_id);
}

// A peer may find the same changed files.
bool ContextChecker::CanReverseCheck(const ContextHistory::Context& context, const Check& check) const {
  return !check.is_reversed && (!check.task || check.task->context_id == context.record.id) &&
         !check.uses_held_unit && !context.record.has_changed_files && FindPeer(context.record) != nullptr &&
         !context.units.Intersect(progress_.open_units).empty();
}

bool ContextChecker::ContinueAttempt(const ContextHistory::Context& context, Check& check) {
  const bool is_required = context.record.has_replaced_file || IsPreflightResume();
  ContextTask& task = check.task.value();
  const SiteIndex site = FindSite(history().FindContext(task.context_id)->record).value();
  const SiteView view = environment_.GetSiteView(site);
  const Duration stage_timeout = GetStageTimeout(site);
  if (log_.state().steering.is_paused) {
    check.stage_start_time = progress_.now;
    check.deadline.reset();
    return true;
  }
  if (task.id == 0) {
    task.id = log_.epoch() << 32 | ++task_count_;
    if (check.reproduction) {
      task.stage = check.reproduction->stage();
      task.scale_factor = check.reproduction->GetScaleFactor();
    }
    check.stage_start_time = progress_.now;
    check.session.reset();
    check.absence_time.reset();
    check.deadline.reset();
  }
  // The answer follows the backlog of a site that was cut off.
  const bool is_cut_off = !view.session || view.contact_time < progress_.now - kMaxSiteSilence;
  if (is_cut_off) check.stage_start_time = progress_.now;
  // A held unit must not run twice at once, and a new dispatcher does not know whether it is running.
  task.is_exclusive = check.uses_held_unit;
  const bool may_send = !task.is_exclusive || !check.session || view.session == check.session;
  if (may_send && view.session && (view.session != check.session || progress_.now >= check.resend_time)) {
    check.resend_interval = view.session == check.session ? 2 * check.resend_interval : stage_timeout;
    check.resend_time = progress_.now + check.resend_interval;
    check.session = view.session;
    environment_.SendTask(site, task);
  }
  if ((progress_.has_round_ended || check.uses_held_unit) && !check.deadline) {
    // A difference that has been seen is worth the wait for its verdict.
    const bool has_full_timeout =
        task.stage != ReproductionStage::kFirst || is_required || check.uses_held_unit;
    const Duration first_timeout = std::max(kAbsentSiteTimeout, view.worker_count > 0 ? stage_timeout : 0s);
    check.deadline = progress_.now + (has_full_timeout ? 2 * stage_timeout : first_timeout);
  }
  if (check.deadline) {
    SendProbe(site, task.context_id);
    if (is_cut_off) check.absence_time = check.absence_time.value_or(progress_.now);
    const Duration absence = progress_.now - check.absence_time.value_or(progress_.now);
    if (absence > kReversalTimeout && CanReverseCheck(context, check)) return false;
    // Another site may have a result for it, which is held too.
    if (absence > kAbsentSiteTimeout && is_cut_off && check.uses_held_unit) return false;
    const bool has_doubtful_results =
        task.stage != ReproductionStage::kFirst && (was_finished_ || !context.units.empty());
    // A site that was cut off meanwhile may still be running the task.
    if (absence > kAbsentWorkerTimeout && !has_doubtful_results && !is_required &&
        progress_.now - check.stage_start_time > kAbsentWorkerTimeout)
      return false;
  }
  // The dispatcher answers an exclusive task that has no worker, so this one is running or queued.
  const bool is_in_progress = task.is_exclusive && view.session && view.session == check.session;
  return !check.deadline ||
         progress_.now < *check.deadline + (is_in_progress ? kHangTimeoutFactor * stage_timeout : 0s);
}

}  // namespace metacomm
