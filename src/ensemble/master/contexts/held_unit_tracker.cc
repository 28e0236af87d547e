#include "ensemble/master/contexts/held_unit_tracker.h"

#include <cmath>

#include "ensemble/context/logged_sample.h"
#include "ensemble/master/contexts/reference_units.h"
#include "result_log/state/completeness.h"
#include "store/stored_field.h"

namespace metacomm {

HeldUnitTracker::HeldUnitTracker(ContextRegistry& registry, ResultFileDecoder decode_file)
    : registry_(registry), decode_file_(std::move(decode_file)) {
  if (registry.repeated_units().empty() || registry.epoch() == registry.state().launch_epoch) return;
  for (const auto& [id, context] : registry.contexts()) inherited_context_ids_.insert(id);
}

BatchDecision HeldUnitTracker::CheckBatch(const ResultBatch& batch, const ContextPredicate& needs_held_unit,
                                          const StageFinder& find_unit_stage) {
  const LogState& state = registry_.state();
  const auto* context = registry_.FindContext(batch.context_id);
  // A result is not saved without its first fragment.
  if (batch.fragment && batch.fragment->offset != 0) return BatchDecision::kAppend;
  for (const auto& [id, unit_id] : registry_.repeated_units()) {
    if (!batch.units.Contains(unit_id)) continue;
    // A new master checks the same unit again, which shows whether it can have a last run.
    if (id == batch.context_id && context != nullptr && HasInheritedTasks() &&
        std::isfinite(registry_.job().result_tolerance) &&
        state.SelectAcceptedUnits(batch).Contains(unit_id)) {
      HoldUnits(id, batch.units.Subtract({0, unit_id}));
      KeepResult(batch, unit_id);
    }
    return BatchDecision::kHold;
  }
  if (context != nullptr && HoldRecomputedUnit(batch, needs_held_unit)) return BatchDecision::kHold;
  if (context == nullptr) return BatchDecision::kAppend;
  const auto held = held_units_.find(batch.context_id);
  if (const auto stage_index = find_unit_stage ? find_unit_stage(batch.units.front()) : std::nullopt) {
    // It may be the only row of its stage that the context computes.
    const std::pair key(batch.context_id, *stage_index);
    const bool may_queue = !queued_units_.contains(key) || queued_units_.at(key) == batch.units;
    if (may_queue) queued_units_.erase(key);
    if (may_queue && held != held_units_.end() && !batch.units.Contains(held->second.units.front()) &&
        find_unit_stage(held->second.units.front()) != stage_index && needs_held_unit(*context)) {
      queued_units_[key] = batch.units;
      return BatchDecision::kHold;
    }
  }
  if (registry_.repeated_units().contains(batch.context_id)) return BatchDecision::kAppend;
  if (held != held_units_.end()) {
    if (!batch.units.Contains(held->second.units.front())) return BatchDecision::kAppend;
    if (!held->second.is_released) return BatchDecision::kHold;
    held_units_.erase(held);
    return BatchDecision::kAppend;
  }
  if (!needs_held_unit(*context)) return BatchDecision::kAppend;
  const RangeSet units = state.SelectAcceptedUnits(batch).Subtract(state.withdrawn_units);
  if (units.empty() || !formerly_held_units_.Intersect(units).empty()) return BatchDecision::kAppend;
  HoldUnits(batch.context_id, units);
  KeepResult(batch, units.front());
  return BatchDecision::kHold;
}

void HeldUnitTracker::KeepResult(const ResultBatch& batch, uint64_t unit_id) {
  // A model's restart file may not have its whole state.
  if (!batch.fragment && batch.cost.restart_count == 0 &&
      !HasStoredFields(*ParseType(registry_.state().types.at(batch.type_id))))
    held_results_[batch.context_id] = {unit_id, batch};
}

std::optional<ValueSample> HeldUnitTracker::SampleFirstResult(const ResultBatch& batch) const {
  const auto type = registry_.state().types.find(batch.type_id);
  if (batch.fragment || type == registry_.state().types.end()) return std::nullopt;
  return SampleLoggedResult(ParseType(type->second),
                            SelectResults(batch, RangeSet::Of(batch.units.front())).payload, {}, nullptr);
}

std::optional<ValueSample> HeldUnitTracker::SampleHeldResult(uint32_t context_id, uint64_t unit_id) const {
  const auto result = held_results_.find(context_id);
  if (result == held_results_.end() || result->second.unit_id != unit_id) return std::nullopt;
  const ResultBatch& batch = result->second.batch;
  return SampleValues(*ParseType(registry_.state().types.at(batch.type_id)),
                      SelectResults(batch, RangeSet::Of(unit_id)).payload, decode_file_);
}

// The unit has passed to another site. While that site's batch is held, no worker runs the unit.
bool HeldUnitTracker::HoldRecomputedUnit(const ResultBatch& batch, const ContextPredicate& needs_held_unit) {
  for (const auto& [id, result] : held_results_) {
    const auto* context = batch.units.Contains(result.unit_id) ? registry_.FindContext(id) : nullptr;
    if (context == nullptr || id == batch.context_id) continue;
    if (const auto held = held_units_.find(id); held != held_units_.end()) {
      if (held->second.is_recomputed && !held->second.is_released) return true;
      if (held->second.is_recomputed || !held->second.is_released) continue;
    }
    if (context->units.empty() || !needs_held_unit(*context) ||
        !registry_.state().SelectAcceptedUnits(batch).Contains(result.unit_id))
      continue;
    HoldUnits(id, batch.units.Subtract({0, result.unit_id}));
    held_units_[id].is_recomputed = true;
    return true;
  }
  return false;
}

void HeldUnitTracker::HoldUnits(uint32_t context_id, const RangeSet& units) {
  formerly_held_units_.Insert(units);
  held_context_ids_.insert(context_id);
  held_units_[context_id] = {units};
}

void HeldUnitTracker::SetHeldBatch(uint32_t context_id, bool is_held) {
  if (is_held) {
    held_context_ids_.insert(context_id);
  } else {
    held_context_ids_.erase(context_id);
  }
}

const HeldUnitTracker::HeldUnit* HeldUnitTracker::FindHeldUnit(uint32_t context_id) const {
  const auto held = held_units_.find(context_id);
  return held != held_units_.end() && !held->second.is_released ? &held->second : nullptr;
}

void HeldUnitTracker::ReleaseUnit(uint32_t context_id) {
  if (const auto held = held_units_.find(context_id); held != held_units_.end())
    held->second.is_released = true;
  const auto repeated = registry_.repeated_units().find(context_id);
  if (repeated == registry_.repeated_units().end()) return;
  if (!registry_.state().HasOutcome(repeated->second))
    registry_.environment().DiscardExecutions(repeated->second);
  registry_.RecordRepetition(context_id, std::nullopt);
}

bool HeldUnitTracker::RemoveFinishedUnits() {
  const LogState& state = registry_.state();
  const RangeSet& open_units = registry_.progress().open_units;
  is_idle_ = false;
  if (held_units_.empty() || open_units.empty() || HasInheritedTasks()) return false;
  RangeSet missing_units = AssessCompleteness(state, {0, open_units.back() + 1}).missing_units;
  std::erase_if(held_units_, [&](const auto& entry) {
    const uint64_t unit_id = entry.second.units.front();
    return state.HasOutcome(unit_id) || state.withdrawn_units.Contains(unit_id);
  });
  for (const auto& [id, held] : held_units_) missing_units.Erase(held.units);
  for (const auto& [key, units] : queued_units_) missing_units.Erase(units);
  return is_idle_ = missing_units.empty();
}

void HeldUnitTracker::ReleaseUnusedUnits(bool is_idle, const ContextPredicate& has_task) {
  if (held_units_.empty() || registry_.progress().open_units.empty() || HasInheritedTasks()) return;
  const bool has_reference = !SelectReferenceUnits(registry_.state()).empty();
  const SiteIndex origin_site = registry_.job().origin_site;
  const CheckEnvironment::SiteView master_view = registry_.environment().GetSiteView(origin_site);
  const TimePoint now = registry_.progress().now;
  for (auto& [id, held] : held_units_) {
    const ContextHistory::Context& context = *registry_.FindContext(id);
    // If only held units are left, no peer will appear, except that the first one's context becomes the
    // reference.
    const bool lacks_peer = is_idle && registry_.FindPeer(context.record) == nullptr &&
                            (has_reference ? !registry_.IsPeerStarting() : id == held_units_.begin()->first);
    // The peer may be repeating another context's unit, which has its own timeout.
    const bool awaits_other_check = registry_.repeated_units().size() > registry_.repeated_units().count(id);
    // The reference will be the first result of the master's site, however slow that is.
    if (!held.start_time || awaits_other_check ||
        (!has_reference && master_view.session && master_view.worker_count > 0))
      held.start_time = now;
    const bool is_overdue = now > *held.start_time + 2 * registry_.GetStageTimeout(origin_site);
    const bool is_repeating = registry_.repeated_units().contains(id) && has_task(context);
    if (context.record.verdict != ContextVerdict::kPending || (!is_repeating && (lacks_peer || is_overdue)))
      ReleaseUnit(id);
  }
}

void HeldUnitTracker::Reset() {
  held_units_.clear();
  held_results_.clear();
  queued_units_.clear();
}

void HeldUnitTracker::HandleActivity(uint32_t context_id, const ContextActivity& activity,
                                     bool has_own_task) {
  if (!activity.has_task || has_own_task) inherited_context_ids_.erase(context_id);
  if (!activity.has_worker && inherited_context_ids_.contains(context_id)) registry_.CancelTask(context_id);
}

void HeldUnitTracker::ProbeInheritedTasks() {
  const TimePoint now = registry_.progress().now;
  if (!first_probe_time_) first_probe_time_ = now;
  for (const uint32_t id : std::set(inherited_context_ids_)) {
    const auto* context = registry_.FindContext(id);
    const std::optional<SiteIndex> site = registry_.FindConnectedSite(id);
    registry_.SendProbe(id);
    if (context == nullptr || !registry_.FindSite(context->record) ||
        now - *first_probe_time_ >
            (site ? kHangTimeoutFactor * registry_.GetStageTimeout(*site) : kAbsentSiteTimeout))
      inherited_context_ids_.erase(id);
  }
  if (HasInheritedTasks()) return;
  for (const auto& [id, unit_id] : std::map(registry_.repeated_units())) {
    if (FindHeldUnit(id) == nullptr) ReleaseUnit(id);
  }
}

}  // namespace metacomm
