// The comparison of two running contexts, for units that have no saved result to reproduce.

#include <algorithm>
#include <cmath>
#include <ranges>

#include "ensemble/master/contexts/context_checker.h"
#include "result_log/state/completeness.h"

namespace metacomm {

using enum ContextVerdict;

bool ContextChecker::NeedsUnsavedUnit(const ContextRecord& record) const {
  const SiteView view = environment_.GetSiteView(FindSite(record).value_or(job_.master_site));
  // Unobserved units may have side effects, so a saved one is the last resort.
  return view.has_side_effects ||
         ((view.is_unobserved || environment_.GetSiteView(job_.master_site).is_unobserved) &&
          !record.is_resume && !record.has_changed_files && !progress_.has_round_ended);
}

const ContextRecord* ContextChecker::FindPeer(const ContextRecord& record) const {
  const auto get_priority = [&](const ContextRecord& other) {
    return std::tuple(other.IsTrusted(), other.verdict == kReference, FindSite(other) == job_.master_site);
  };
  const ContextRecord* peer = nullptr;
  for (const auto& [id, context] : history().contexts()) {
    const ContextRecord& other = context.record;
    const std::optional<SiteIndex> site = FindSite(other);
    if (!running_context_ids_.contains(id) || !site) continue;
    const SiteView view = environment_.GetSiteView(*site);
    // No saved unit can show whether such a resume agrees. It stands for the reference, which it follows.
    const bool replaces_reference = view.has_side_effects && other.is_resume && !record.is_resume &&
                                    other.verdict != kFailed && !other.has_replaced_file;
    if (view.session && (other.IsTrusted() || replaces_reference) &&
        (peer == nullptr || get_priority(other) > get_priority(*peer)))
      peer = &other;
  }
  return peer;
}

bool ContextChecker::NeedsHeldUnit(const ContextHistory::Context& context) const {
  const ContextRecord& record = context.record;
  const auto check = checks_.find(record.id);
  if (record.verdict != kPending || record.has_changed_files || std::isinf(job_.result_tolerance) ||
      !NeedsUnsavedUnit(record) || (check != checks_.end() && check->second.HasTriedEnoughUnits()))
    return false;
  if (!SelectReferenceUnits(log_.state()).empty())
    return (!record.is_resume || FindPeer(record) != nullptr) && !CompareWithTrusted(context).empty();
  // The reference has yet to be selected.
  const SiteDescription& master_site = job_.sites[job_.master_site];
  const auto is_candidate = [&](const ContextRecord& other) {
    return other.verdict == kPending && (other.site == master_site.name || master_site.worker_count == 0);
  };
  bool has_earlier_candidate = false;
  for (const auto& [id, other] : history().contexts()) {
    if (id == record.id || !is_candidate(other.record)) continue;
    if (other.record.SharesFiles(record) && ListDifferences(other.record, record).empty()) return false;
    has_earlier_candidate |= !other.units.empty();
  }
  return !is_candidate(record) || (has_earlier_candidate && context.units.empty());
}

BatchDecision ContextChecker::CheckHeldUnit(const ResultBatch& batch) {
  const auto* context = history().FindContext(batch.context_id);
  // A result is not saved without its first fragment.
  if (batch.fragment && batch.fragment->offset != 0) return BatchDecision::kAppend;
  for (const auto& [id, unit_id] : repeated_units_) {
    if (!batch.units.Contains(unit_id)) continue;
    // A new master checks the same unit again, which shows whether it can have a last run.
    if (id == batch.context_id && context != nullptr && !inherited_context_ids_.empty() &&
        std::isfinite(job_.result_tolerance) && log_.state().SelectAcceptedUnits(batch).Contains(unit_id)) {
      HoldUnits(id, batch.units.Subtract({0, unit_id}));
      KeepHeldResult(batch, unit_id);
    }
    return BatchDecision::kHold;
  }
  if (context != nullptr && HoldRecomputedUnit(batch)) return BatchDecision::kHold;
  if (context == nullptr || repeated_units_.contains(batch.context_id)) return BatchDecision::kAppend;
  const auto held = held_units_.find(batch.context_id);
  if (held != held_units_.end()) {
    if (!batch.units.Contains(held->second.units.front())) return BatchDecision::kAppend;
    if (!held->second.is_released) return BatchDecision::kHold;
    held_units_.erase(held);
    return BatchDecision::kAppend;
  }
  if (!NeedsHeldUnit(*context)) return BatchDecision::kAppend;
  const RangeSet units = log_.state().SelectAcceptedUnits(batch).Subtract(log_.state().withdrawn_units);
  if (units.empty() || !formerly_held_units_.Intersect(units).empty()) return BatchDecision::kAppend;
  HoldUnits(batch.context_id, units);
  KeepHeldResult(batch, units.front());
  return BatchDecision::kHold;
}

void ContextChecker::KeepHeldResult(const ResultBatch& batch, uint64_t unit_id) {
  // A model's restart file may not have its whole state.
  if (!batch.fragment && batch.cost.restart_count == 0) held_results_[batch.context_id] = {unit_id, batch};
}

ValueSample ContextChecker::SampleHeldResult(uint32_t context_id) const {
  const auto& [unit_id, batch] = held_results_.at(context_id);
  return SampleValues(*ParseType(log_.state().types.at(batch.type_id)),
                      SelectResults(batch, RangeSet::Of(unit_id)).payload, decode_file_);
}

// The unit has passed to another site. While that site's batch is held, no worker runs the unit.
bool ContextChecker::HoldRecomputedUnit(const ResultBatch& batch) {
  for (const auto& [id, result] : held_results_) {
    const auto* context = batch.units.Contains(result.unit_id) ? history().FindContext(id) : nullptr;
    if (context == nullptr || id == batch.context_id) continue;
    if (const auto held = held_units_.find(id); held != held_units_.end()) {
      if (held->second.is_recomputed && !held->second.is_released) return true;
      if (held->second.is_recomputed || !held->second.is_released) continue;
    }
    if (context->units.empty() || !NeedsHeldUnit(*context) ||
        !log_.state().SelectAcceptedUnits(batch).Contains(result.unit_id))
      continue;
    HoldUnits(id, batch.units.Subtract({0, result.unit_id}));
    held_units_[id].is_recomputed = true;
    return true;
  }
  return false;
}

void ContextChecker::HoldUnits(uint32_t context_id, const RangeSet& units) {
  formerly_held_units_.Insert(units);
  held_context_ids_.insert(context_id);
  held_units_[context_id] = {units};
}

ContextChecker::HeldUnit* ContextChecker::FindHeldUnit(uint32_t context_id) {
  const auto held = held_units_.find(context_id);
  return held != held_units_.end() && !held->second.is_released ? &held->second : nullptr;
}

void ContextChecker::RecordRepetition(uint32_t context_id, std::optional<uint64_t> unit_id) {
  repeated_units_.erase(context_id);
  if (unit_id) repeated_units_[context_id] = *unit_id;
  if (const auto* context = history().FindContext(context_id)) AppendRecord(context->record);
}

void ContextChecker::ReleaseHeldUnit(uint32_t context_id) {
  if (HeldUnit* held = FindHeldUnit(context_id)) held->is_released = true;
  const auto repeated = repeated_units_.find(context_id);
  if (repeated == repeated_units_.end()) return;
  if (!log_.state().HasOutcome(repeated->second)) environment_.DiscardExecutions(repeated->second);
  RecordRepetition(context_id, std::nullopt);
}

void ContextChecker::UpdateHeldUnits() {
  if (held_units_.empty() || progress_.open_units.empty() || !inherited_context_ids_.empty()) return;
  RangeSet missing_units =
      AssessCompleteness(log_.state(), {0, progress_.open_units.back() + 1}).missing_units;
  std::erase_if(held_units_, [&](const auto& entry) {
    const uint64_t unit_id = entry.second.units.front();
    return log_.state().HasOutcome(unit_id) || log_.state().withdrawn_units.Contains(unit_id);
  });
  for (const auto& [id, held] : held_units_) missing_units.Erase(held.units);
  if (missing_units.empty()) SelectReferenceContext(true);
  const bool has_reference = !SelectReferenceUnits(log_.state()).empty();
  for (auto& [id, held] : held_units_) {
    const ContextRecord& record = history().FindContext(id)->record;
    // If only held units are left, no peer will appear, except that the first one's context becomes the
    // reference.
    const bool lacks_peer = missing_units.empty() && FindPeer(record) == nullptr &&
                            (has_reference || id == held_units_.begin()->first);
    // The reference will be the first result of the master's site, however slow that is.
    const SiteView master_view = environment_.GetSiteView(job_.master_site);
    if (!held.start_time || (!has_reference && master_view.session && master_view.worker_count > 0))
      held.start_time = progress_.now;
    const bool is_overdue = progress_.now > *held.start_time + 2 * GetStageTimeout(job_.master_site);
    const bool is_repeating = repeated_units_.contains(id) && checks_.contains(id) && checks_.at(id).task;
    if (record.verdict != kPending || (!is_repeating && (lacks_peer || is_overdue))) ReleaseHeldUnit(id);
  }
}

}  // namespace metacomm
