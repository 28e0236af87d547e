// The part of ContextCheck that selects the unit of an attempt.
#include <algorithm>

#include "ensemble/master/contexts/context_check.h"
#include "ensemble/master/contexts/context_differences.h"

namespace metacomm {
namespace {

// It doubles after each series of failed attempts.
constexpr Duration kFirstRetryInterval = 5s;
// A search for an informative unit follows each growth of the job's results by one part in this many.
constexpr uint64_t kSearchGrowthRatio = 4;
// At the end of a round, it is repeated this often if the unit that it has found could not be compared.
constexpr int kMaxFinalSearchCount = 3;
// If only dry results have been compared by then, it reads all the others, this many at a time.
constexpr uint64_t kExhaustiveSearchUnitCount = 16384;
// Batches that cannot be sampled are held whenever the context's results have grown by this factor.
constexpr uint64_t kHoldGrowthFactor = 4;
// It keeps the sampling of batches to a few percent of the master's time.
constexpr Duration kSampleDelayPerByte = 500ns;

// Returns `count` values that are spread evenly over `units`, or all.
RangeSet SelectSpreadUnits(RangeSet units, uint64_t count) {
  RangeSet selected_units;
  for (; count > 0 && !units.empty(); --count)
    selected_units.Insert(units.TakeFirst((units.size() + count - 1) / count).back());
  return selected_units;
}

}  // namespace

bool ContextCheck::HoldsUnitOf(const CheckScope& scope) const {
  const HeldUnitTracker::HeldUnit* held = held_units_.FindHeldUnit(id_);
  return held != nullptr && scope.Contains(held->units.front());
}

bool ContextCheck::NeedsHeldUnit(const ResultBatch& batch) {
  const StageServices& study = services_.study;
  const std::optional<uint32_t> index = study.stages ? study.find_unit_stage(batch.units.front()) : 0;
  if (!index || (study.stages && *index >= study.stages->size())) return false;
  const CheckScope scope = GetScope(*index);
  if (!scope.NeedsUnsavedUnit() &&
      !(scope.LacksRepeatableRow() && (scope.FindPeer() != nullptr || registry_.MayGetPeer())))
    return false;
  // One stays held for the next series, in case the job has no later unit.
  const Series& series = GetComparison(scope).series;
  const std::optional<StageAgreement> agreement = registry_.FindAgreement(id_, scope.GetName());
  if (!agreement) return !series.HasTriedEnoughUnits() || !series.is_last;
  return !agreement->dry_fields.empty() && !series.HasTriedEnoughUnits() && scope.FindPeer() != nullptr &&
         MayBeInformative(scope, batch, *agreement);
}

bool ContextCheck::MayBeInformative(const CheckScope& scope, const ResultBatch& batch,
                                    const StageAgreement& agreement) {
  Search& search = GetComparison(scope).search;
  const TimePoint now = registry_.progress().now;
  if (now < search.next_sample_time) return false;
  if (const std::optional<ValueSample> sample = held_units_.SampleFirstResult(batch)) {
    if (MeasureCoverage(*sample).Covers(agreement.dry_fields)) return true;
    search.next_sample_time = now + static_cast<int64_t>(batch.payload.size()) * kSampleDelayPerByte;
    if (!HasOmittedField(*sample)) return false;
  }
  if (agreement.is_informative || context().units.size() <= kHoldGrowthFactor * search.held_count)
    return false;
  search.held_count = context().units.size();
  return true;
}

const CheckedUnit* ContextCheck::LoadUnit(const CheckScope& scope, const RangeSet& candidates,
                                          bool needs_sample) {
  Comparison& comparison = GetComparison(scope);
  // A retry may have replaced its result.
  if (const std::optional<CheckedUnit>& unit = comparison.unit;
      unit && candidates.Contains(unit->unit_id) &&
      (!needs_sample ||
       (unit->site && comparison.unit_generation == registry_.state().generations.GetGeneration())))
    return &*unit;
  comparison.unit.reset();
  services_.loader.RequestUnit(
      {id_, scope.index(),
       RangeSet(candidates).TakeFirst(needs_sample ? ContextHistory::kReferenceUnitCount : 1), needs_sample});
  return nullptr;
}

void ContextCheck::HandleLoadedUnit(const ReferenceLoader::Request& request,
                                    std::optional<CheckedUnit> unit) {
  Comparison& comparison = comparisons_[request.scope_index];
  if (!request.sought_fields.empty()) {
    comparison.search.examined_units.Insert(unit ? request.units.Intersect({0, unit->unit_id})
                                                 : request.units);
    comparison.search.has_found_unit |= unit.has_value();
  } else if (!unit) {
    comparison.series.failed_units.Insert(request.units.front());
    comparison.series.failure = "cannot be repeated with the data that is left";
  }
  comparison.unit = std::move(unit);
  comparison.unit_generation = request.generation;
}

void ContextCheck::ListUnits(RangeSet& used_units, RangeSet& useless_units) const {
  if (attempt_) used_units.Insert(attempt_->task.unit_id());
  for (const auto& [index, comparison] : comparisons_) {
    if (comparison.unit) used_units.Insert(comparison.unit->unit_id);
    useless_units.Insert(comparison.search.examined_units);
    useless_units.Insert(comparison.series.failed_units);
  }
}

// A peer may find the same changed files.
bool ContextCheck::CanReverse(const CheckScope& scope) {
  const Comparison& comparison = GetComparison(scope);
  return !comparison.series.is_reversed && (!attempt_ || attempt_->task.executor_id() == id_) &&
         !comparison.uses_held_unit && !context().record.has_changed_files && scope.FindPeer() != nullptr &&
         !scope.SelectOwnUnits().empty();
}

void ContextCheck::RenewSeries(const CheckScope& scope) {
  Series& series = GetComparison(scope).series;
  const ContextRegistry::Progress& progress = registry_.progress();
  // The attempt of another scope may have followed its last failure.
  if (!series.retry_time && (series.failed_units.empty() || !progress.has_round_ended)) return;
  const bool is_due = !progress.has_round_ended && progress.now >= series.retry_time;
  if (!is_due && (series.is_last || !(progress.has_round_ended || held_units_.is_idle()))) return;
  // No unit would show whether the failure has ended.
  if (scope.NeedsUnsavedUnit() && !HoldsUnitOf(scope)) {
    series.is_last &= !is_due;
    return;
  }
  series = {.is_last = !is_due};
  registry_.ForgetMissedTasks();
}

std::string ContextCheck::BeginAttempt(const CheckScope& scope) {
  if (held_units_.HasInheritedTasks()) return "";
  RenewSeries(scope);
  Comparison& comparison = GetComparison(scope);
  Series& series = comparison.series;
  comparison.uses_held_unit = scope.NeedsUnsavedUnit() || (scope.stage() != nullptr && HoldsUnitOf(scope));
  std::string obstacle = SelectUnit(scope);
  const auto has_failed = [&] {
    return !obstacle.empty() && (series.is_silent || !series.failed_units.empty());
  };
  // The context may have an outage.
  if (has_failed() && !comparison.has_other_inputs && CanReverse(scope)) {
    series = {.is_reversed = true, .is_last = series.is_last};
    obstacle = SelectUnit(scope);
  }
  if (!has_failed()) return obstacle;
  if (!series.retry_time) {
    comparison.retry_interval = std::max(kFirstRetryInterval, 2 * comparison.retry_interval);
    series.retry_time = registry_.progress().now + comparison.retry_interval;
  }
  series.is_last |= registry_.progress().has_round_ended;
  if (series.is_last && HoldsUnitOf(scope)) held_units_.ReleaseUnit(id_);
  comparison.is_reported |= series.HasTriedEnoughUnits() || !comparison.uses_held_unit;
  return series.is_silent ? obstacle : scope.DescribeUnit(series.failed_units.front()) + " " + series.failure;
}

std::string ContextCheck::SelectUnit(const CheckScope& scope) {
  const Comparison& comparison = GetComparison(scope);
  const Series& series = comparison.series;
  if (series.is_silent || series.HasTriedEnoughUnits()) return kSilenceObstacle;
  if (comparison.uses_held_unit) return BeginHeldAttempt(scope);
  if (comparison.has_other_inputs) return "the script has changed a file since the saved units have read it";
  if (!series.is_reversed) {
    std::string obstacle = BeginReferenceAttempt(scope);
    // A peer may find the same changed files. Another site may yet run the stage.
    if (obstacle.empty() || context().record.has_changed_files ||
        !(scope.HasRunAtOtherSite() || registry_.progress().has_round_ended))
      return obstacle;
  }
  const RangeSet own_units = scope.SelectOwnUnits().Subtract(series.failed_units);
  if (series.is_reversed && (own_units.empty() || scope.FindPeer() == nullptr)) return kSilenceObstacle;
  if (!own_units.empty()) return BeginPeerAttempt(scope, own_units);
  if (scope.stage() == nullptr) return "no saved unit could be repeated";
  return "the inputs of the saved rows of stage " + scope.GetName() + " are deleted";
}

std::string ContextCheck::BeginReferenceAttempt(const CheckScope& scope) {
  const RangeSet& failed_units = GetComparison(scope).series.failed_units;
  if (scope.stage() != nullptr) {
    const RangeSet units = scope.SelectUnitsOfOthers().Subtract(failed_units);
    if (units.empty()) return "no saved row of another site can be repeated";
    if (const CheckedUnit* unit = LoadUnit(scope, units, true)) BeginOwnAttempt(scope, *unit);
    return "";
  }
  const CheckedUnit* reference = services_.loader.RequestReference();
  if (reference == nullptr || failed_units.Contains(reference->unit_id) ||
      registry_.environment()
          .SelectFittingUnits(context().record.site, RangeSet::Of(reference->unit_id))
          .empty())
    return services_.loader.is_loading_reference() ? "" : "no saved unit could be repeated";
  BeginOwnAttempt(scope, *reference);
  return "";
}

void ContextCheck::BeginOwnAttempt(const CheckScope& scope, const CheckedUnit& unit) {
  // A peer computes the stored fields that are deleted.
  const ContextRecord* peer =
      HasOmittedField(unit.sample) && !context().record.has_changed_files ? scope.FindPeer() : nullptr;
  if (peer != nullptr &&
      !registry_.environment().SelectFittingUnits(peer->site, RangeSet::Of(unit.unit_id)).empty()) {
    if (!services_.is_busy(peer->id) && !services_.is_busy(id_))
      attempt_.emplace(Attempt{scope, {registry_, unit, peer->id, false}});
  } else if (!services_.is_busy(id_)) {
    attempt_.emplace(Attempt{scope, {registry_, unit, id_, false}, {}, unit.site});
    BeginReproduction(unit.sample);
  }
}

std::string ContextCheck::BeginHeldAttempt(const CheckScope& scope) {
  Series& series = GetComparison(scope).series;
  series.is_reversed = false;
  if (!HoldsUnitOf(scope)) return kSideEffectObstacle;
  const HeldUnitTracker::HeldUnit& held = *held_units_.FindHeldUnit(id_);
  if (series.failed_units.Contains(held.units.front())) {
    held_units_.ReleaseUnit(id_);
    return kSideEffectObstacle;
  }
  series.is_reversed = held.is_recomputed;
  // A replay may have yet to reach its round.
  if (held.units.front() > registry_.progress().open_units.back()) return kSideEffectObstacle;
  return BeginPeerAttempt(scope, RangeSet::Of(held.units.front()));
}

std::string ContextCheck::BeginPeerAttempt(const CheckScope& scope, const RangeSet& candidates) {
  const Comparison& comparison = GetComparison(scope);
  const bool is_reversed = comparison.series.is_reversed;
  const ContextRecord* peer = scope.FindPeer();
  if (peer == nullptr) return "no checked worker was running";
  const RangeSet units = registry_.environment().SelectFittingUnits(peer->site, candidates);
  if (units.empty()) {
    if (comparison.uses_held_unit) held_units_.ReleaseUnit(id_);
    return "its units fit no host of site " + peer->site;
  }
  const CheckedUnit* unit = LoadUnit(scope, units, is_reversed && !comparison.uses_held_unit);
  if (unit == nullptr || services_.is_busy(peer->id) || services_.is_busy(id_)) return "";
  attempt_.emplace(Attempt{scope, {registry_, *unit, peer->id, comparison.uses_held_unit}});
  if (is_reversed)
    BeginReproduction(comparison.uses_held_unit ? held_units_.SampleHeldResult(id_, unit->unit_id).value()
                                                : unit->sample);
  if (comparison.uses_held_unit) registry_.RecordRepetition(id_, unit->unit_id);
  return "";
}

bool ContextCheck::SeekInformativeUnit(const CheckScope& scope, const StageAgreement& agreement) {
  using enum Search::Phase;
  Comparison& comparison = GetComparison(scope);
  Search& search = comparison.search;
  if (held_units_.HasInheritedTasks()) return true;
  comparison.uses_held_unit = scope.NeedsUnsavedUnit() || HoldsUnitOf(scope);
  if (comparison.uses_held_unit) return BeginHeldAttempt(scope).empty();
  if (comparison.has_other_inputs) return false;
  if (services_.loader.IsLoadingFor(id_)) return true;
  if (comparison.unit && comparison.unit->site &&
      comparison.unit_generation == registry_.state().generations.GetGeneration()) {
    const uint64_t unit_id = comparison.unit->unit_id;
    comparison.series.is_reversed = context().units.Contains(unit_id);
    search.has_found_own_unit |= comparison.series.is_reversed;
    if (!comparison.series.is_reversed) BeginOwnAttempt(scope, *comparison.unit);
    if (!comparison.series.is_reversed || BeginPeerAttempt(scope, RangeSet::Of(unit_id)).empty()) return true;
  }
  comparison.unit.reset();
  const uint64_t saved_count = registry_.state().saved_units.size();
  const uint64_t growth = registry_.progress().has_round_ended ? 0 : search.saved_count / kSearchGrowthRatio;
  const bool may_repeat = registry_.progress().has_round_ended && search.has_found_unit &&
                          search.repetition_count < kMaxFinalSearchCount &&
                          (scope.FindPeer() != nullptr || !search.has_found_own_unit);
  const bool is_first_at_end = registry_.progress().has_round_ended && !search.was_at_end;
  if (search.phase == kIdle && (saved_count > search.saved_count + growth || is_first_at_end || may_repeat)) {
    search.was_at_end = registry_.progress().has_round_ended;
    search.repetition_count += may_repeat ? 1 : 0;
    search.saved_count = saved_count;
    search.has_found_unit = false;
    search.phase = comparison.series.is_silent && may_repeat ? kOwnUnits : kUnitsOfOthers;
  }
  while (search.phase != kIdle) {
    if (services_.loader.is_loading()) return true;
    const bool is_own = search.phase == kOwnUnits;
    search.phase = is_own ? kIdle : kOwnUnits;
    if (is_own && agreement.is_informative && scope.FindPeer() == nullptr) break;
    RangeSet units =
        (is_own ? scope.SelectOwnUnits() : scope.SelectUnitsOfOthers()).Subtract(search.examined_units);
    // One that has failed is tried again only if there is no other.
    if (RangeSet others = units.Subtract(comparison.series.failed_units); !others.empty())
      units = std::move(others);
    if (units.empty()) continue;
    const bool is_exhaustive = registry_.progress().has_round_ended && !agreement.is_informative;
    const uint64_t count = is_exhaustive ? kExhaustiveSearchUnitCount : ContextHistory::kReferenceUnitCount;
    if (is_exhaustive && units.size() > count && !search.has_found_unit)
      search.phase = is_own ? kOwnUnits : kUnitsOfOthers;
    services_.loader.RequestUnit({id_, scope.index(),
                                  is_exhaustive ? units.TakeFirst(count) : SelectSpreadUnits(units, count),
                                  true, agreement.dry_fields});
    return true;
  }
  return false;
}

}  // namespace metacomm
