#include "ensemble/master/contexts/check_scope.h"

#include <fmt/format.h>

namespace metacomm {

std::string CheckScope::DescribeUnit(uint64_t unit_id) const {
  if (stage() == nullptr) return fmt::format("unit {}", unit_id);
  const auto row = stage()->repeatable_rows.find(unit_id);
  return row == stage()->repeatable_rows.end() ? "a row of stage " + GetName()
                                               : fmt::format("row {} of stage {}", row->second, GetName());
}

bool CheckScope::Contains(uint64_t unit_id) const {
  return stage() == nullptr || services_->find_unit_stage(unit_id) == index_;
}

bool CheckScope::ContainsAny(const RangeSet& units) const {
  for (const auto& [begin, end] : units.ranges()) {
    for (uint64_t unit_id = begin; unit_id < end; ++unit_id) {
      if (Contains(unit_id)) return true;
    }
  }
  return false;
}

bool CheckScope::HasSideEffects() const {
  if (stage() != nullptr) return services_->has_side_effects(index_);
  return registry_->environment().GetSiteView(registry_->job().origin_site).has_side_effects;
}

bool CheckScope::NeedsUnsavedUnit() const {
  const ContextRecord& record = context().record;
  // The call of an unsaved unit cannot return, so its script changes no file during the check.
  const bool needs_open_call = registry_->environment().AllowsFileChangesBetweenRounds() &&
                               !record.is_resume && !record.has_changed_files &&
                               !registry_->progress().has_round_ended;
  return needs_open_call || HasSideEffects();
}

bool CheckScope::LacksRepeatableRow() const {
  return stage() != nullptr && stage()->repeatable_rows.empty() &&
         (stage()->has_large_inputs || !stage()->latest_units.empty());
}

bool CheckScope::HasRunAtSite() const {
  if (stage() == nullptr) return true;
  const auto latest = stage()->latest_units.find(registry_->FindSite(context().record).value());
  if (latest == stage()->latest_units.end()) return false;
  const LogState& state = registry_->state();
  return !state.saved_units.Contains(latest->second) ||
         !state.generations
              .SelectUnitsOfRevision(RangeSet::Of(latest->second), state.generations.GetRevision())
              .empty();
}

bool CheckScope::HasRunAtOtherSite() const {
  if (stage() == nullptr) return true;
  const auto& latest_units = stage()->latest_units;
  return latest_units.size() > latest_units.count(registry_->FindSite(context().record).value());
}

bool CheckScope::MixesResults() const {
  const LogState& state = registry_->state();
  const RangeSet units = state.saved_units.Subtract(state.withdrawn_units);
  return ContainsAny(units.Intersect(context().units)) && ContainsAny(units.Subtract(context().units));
}

// A study has discarded the rows of earlier revisions that a change concerns.
RangeSet CheckScope::ListRepeatableRows() const {
  RangeSet units;
  for (const auto& [unit_id, row] : stage()->repeatable_rows) units.Insert(unit_id);
  return units.Intersect(registry_->state().saved_units);
}

RangeSet CheckScope::SelectOwnUnits() const {
  return context().units.Intersect(stage() != nullptr ? ListRepeatableRows()
                                                      : registry_->progress().open_units);
}

// If no trusted context has run the stage by the end, the others are compared with each other.
RangeSet CheckScope::SelectUnitsOfOthers() const {
  const LogState& state = registry_->state();
  RangeSet units = stage() != nullptr ? ListRepeatableRows()
                                      : state.generations.SelectUnitsOfRevision(
                                            state.saved_units.Intersect(registry_->progress().open_units),
                                            state.generations.GetRevision());
  units = registry_->environment().SelectFittingUnits(context().record.site, std::move(units));
  // Its results precede the change.
  if (context().record.has_changed_files) return units;
  units = units.Subtract(context().units);
  RangeSet trusted_units = units;
  for (const auto& [id, other] : registry_->contexts()) {
    if (other.record.verdict == ContextVerdict::kFailed) units = units.Subtract(other.units);
    if (const auto agreement = registry_->FindAgreement(id, GetName());
        !agreement || !agreement->dry_fields.empty())
      trusted_units = trusted_units.Subtract(other.units);
  }
  return trusted_units.empty() && stage() != nullptr && registry_->progress().has_round_ended ? units
                                                                                              : trusted_units;
}

}  // namespace metacomm
