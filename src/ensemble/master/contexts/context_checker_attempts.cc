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
  if (checked_revision_ != log_.state().generations.GetRevision()) return;
  for (auto& [id, check] : checks_) {
    if (!check.task || check.task->id != result.task_id) continue;
    check.task->id = 0;
    if (check.reproduction) {
      check.reproduction->AddExecution(result.sample, progress_.now - check.stage_start_time);
    } else if (result.sample) {
      BeginReproduction(id, check, *result.sample);
    } else {
      check.has_peer_failed = true;
      FailAttempt(id, check);
    }
  }
}

void ContextChecker::BeginReproduction(uint32_t context_id, Check& check, ValueSample reference) {
  const SiteIndex site = FindSite(history().FindContext(context_id)->record).value();
  check.task->context_id = context_id;
  check.reproduction.emplace(std::move(reference), job_.result_tolerance,
                             !check.uses_held_unit && environment_.GetSiteView(site).is_unobserved);
}

std::string ContextChecker::BeginPeerAttempt(const ContextRecord& record, Check& check, uint64_t unit_id) {
  const ContextRecord* peer = FindPeer(record);
  if (peer == nullptr) return "no checked worker was running";
  const auto has_input = [&] { return check.peer_input && check.peer_input->unit_id == unit_id; };
  if (!has_input() && !std::exchange(is_loading_reference_, true)) {
    input_request_ = {record.id, unit_id};
    environment_.LoadInput(unit_id);
  }
  // A context has one task at a time.
  const bool is_peer_busy = std::ranges::any_of(checks_, [&](const auto& entry) {
    return entry.second.task && (entry.first == peer->id || entry.second.task->context_id == peer->id);
  });
  if (!has_input() || is_peer_busy) return "";
  check.task = {.context_id = peer->id, .unit_id = unit_id, .tail = check.peer_input->input};
  if (check.uses_held_unit) RecordRepetition(record.id, true);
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
  check.uses_held_unit = NeedsUnsavedUnit(record);
  if (check.uses_held_unit) {
    const HeldUnit* held = FindHeldUnit(record.id);
    if (held != nullptr && !check.failed_units.Contains(held->units.front())) {
      // A replay may have yet to reach its round.
      return held->units.front() <= progress_.open_units.back()
                 ? BeginPeerAttempt(record, check, held->units.front())
                 : kSideEffectReason;
    }
    ReleaseHeldUnit(record.id);
    return get_reason(kSideEffectReason);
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
    check.task = {.unit_id = reference_->unit_id, .tail = reference_->input};
    BeginReproduction(record.id, check, reference_->sample);
    return "";
  }
  if (is_loading_reference_) return "";
  // A peer may find the same changed files.
  const RangeSet own_units = context.units.Intersect(progress_.open_units).Subtract(check.failed_units);
  if (own_units.empty() || record.has_changed_files || check.HasTriedEnoughUnits())
    return get_reason("no saved unit could be repeated");
  const bool keeps_unit = check.peer_input && own_units.Contains(check.peer_input->unit_id);
  return get_reason(
      BeginPeerAttempt(record, check, keeps_unit ? check.peer_input->unit_id : own_units.front()));
}

void ContextChecker::FailAttempt(uint32_t context_id, Check& check) {
  // The unit may refuse to replace its own output, and would then fail in another execution too.
  RecordRepetition(context_id, false);
  check.failed_units.Insert(check.task.value().unit_id);
  EndAttempt(context_id, check);
}

void ContextChecker::EndAttempt(uint32_t context_id, Check& check) {
  if (check.task && check.task->id != 0) {
    const uint32_t id = check.task->context_id;
    const SiteIndex site = FindSite(history().FindContext(id)->record).value();
    if (environment_.GetSiteView(site).session)
      environment_.SendTask(site, {.context_id = id, .stage = ReproductionStage::kEnded});
  }
  check.task.reset();
  check.reproduction.reset();
  if (check.uses_held_unit) ReleaseHeldUnit(context_id);
}

bool ContextChecker::ContinueAttempt(Check& check, bool is_required) {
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
    check.deadline.reset();
  }
  // The answer follows the backlog of a site that was cut off.
  if (!view.session || view.contact_time < progress_.now - kMaxSiteSilence)
    check.stage_start_time = progress_.now;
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
  // The dispatcher answers an exclusive task that has no worker, so this one is running or queued.
  const bool is_in_progress = task.is_exclusive && view.session && view.session == check.session;
  return !check.deadline ||
         progress_.now < *check.deadline + (is_in_progress ? kHangTimeoutFactor * stage_timeout : 0s);
}

}  // namespace metacomm
