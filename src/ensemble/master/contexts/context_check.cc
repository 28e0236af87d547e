// The part of ContextCheck that reaches the verdict.
#include "ensemble/master/contexts/context_check.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "ensemble/master/contexts/context_differences.h"
#include "ensemble/master/contexts/failed_contexts.h"

namespace metacomm {
namespace {

using enum ContextVerdict;

// The EnvironmentChecker has refused the variables that the code names. Libraries read thread counts unseen.
bool IsUnnamedSetting(const std::string& difference) {
  return IsVariableDifference(difference) && !difference.ends_with("_NUM_THREADS");
}

std::string DescribeObstacle(const CheckScope& scope, const std::string& obstacle) {
  return fmt::format("was not checked{}, because {}",
                     scope.stage() != nullptr ? " in stage " + scope.GetName() : "", obstacle);
}

}  // namespace

void ContextCheck::Reset() {
  differences_.clear();
  comparisons_.clear();
  attempt_.reset();
}

void ContextCheck::RevokeTrust(const PathChange& change) {
  ContextRecord record = context().record;
  record.is_being_checked = context().units.empty() && registry_.CanCompareResults();
  record.is_resume |= std::exchange(record.verdict, kPending) == kReference;
  record.has_changed_files = true;
  record.has_replaced_file |= change.is_replacement;
  record.epoch = registry_.epoch();
  record.difference = 0;
  path_change_ = change;
  EndAttempt();
  Reset();
  registry_.ForgetAgreements(id_);
  held_units_.ReleaseUnit(id_);
  registry_.AppendRecord(record);
}

// Otherwise it does not matter yet what the context computes.
bool ContextCheck::IsRelevant() const {
  const ContextRecord& record = context().record;
  const std::optional<SiteIndex> site = registry_.FindSite(record);
  return site && (HasResults() || (record.master_environment_id == registry_.master_environment_id() &&
                                   (record.is_resume || site == registry_.job().origin_site ||
                                    registry_.IsPreflightResume())));
}

std::vector<CheckScope> ContextCheck::ListScopes() const {
  const auto* stages = services_.study.stages;
  std::vector<CheckScope> scopes;
  for (uint32_t index = 0; index < (stages != nullptr ? stages->size() : 1); ++index)
    scopes.insert(HoldsUnitOf(GetScope(index)) ? scopes.begin() : scopes.end(), GetScope(index));
  return scopes;
}

bool ContextCheck::Advance() {
  if (!IsRelevant()) return false;
  const auto* stages = services_.study.stages;
  // The planner has yet to read the log.
  if (stages != nullptr && stages->empty()) return true;
  const ContextRecord& record = context().record;
  if (!differences_.empty() && registry_.FindPeer(record) == nullptr) registry_.ProbePeers();
  if (attempt_) AdvanceAttempt();
  if (attempt_ || record.verdict != kPending) return attempt_.has_value();
  // The code and the files of a stage are known only once the site has run it.
  if (differences_.empty() || stages != nullptr) {
    differences_ = record.has_changed_files && path_change_ ? std::vector{path_change_->description}
                                                            : CompareWithTrusted(registry_, record);
  }
  if (differences_.empty()) {
    AcceptEqualContext();
    return false;
  }
  Obstacles obstacles;
  for (const CheckScope& scope : ListScopes()) {
    // The first results of a stage at this site may be among the batches that are held.
    if (registry_.FindAgreement(id_, scope.GetName()) ||
        !(record.has_changed_files || scope.HasRunAtSite() || HoldsUnitOf(scope)))
      continue;
    std::string obstacle = BeginAttempt(scope);
    if (obstacle.empty()) {
      if (attempt_) AdvanceAttempt();
      return true;
    }
    obstacles[scope.index()] = std::move(obstacle);
  }
  return Conclude(std::move(obstacles));
}

void ContextCheck::AcceptEqualContext() {
  ContextRecord record = context().record;
  if (!HasResults() && services_.study.stages == nullptr) return;
  bool has_run_all_stages = true;
  for (const CheckScope& scope : ListScopes()) {
    has_run_all_stages &= scope.HasRunAtSite();
    if (scope.stage() != nullptr && scope.HasRunAtSite() && registry_.progress().has_round_ended &&
        !registry_.FindAgreement(id_, scope.GetName()))
      registry_.RecordAgreement(id_, scope.GetName(), {});
  }
  record.difference = 0;
  record.message = Describe({});
  // A resume may give the site a stage that it has not run yet.
  if (has_run_all_stages && HasResults() &&
      (services_.study.stages == nullptr || registry_.progress().has_round_ended))
    return RecordAgreement(std::move(record));
  if (std::exchange(record.is_being_checked, false) || context().record.IsUnchecked() ||
      record.message != context().record.message)
    registry_.AppendRecord(record);
}

void ContextCheck::RecordOutcome(const Reproduction::Outcome& outcome) {
  const CheckScope scope = attempt_.value().scope;
  const uint64_t unit_id = attempt_->task.unit_id();
  const std::string file_difference = attempt_->file_difference;
  const bool omits_fields = HasOmittedField(attempt_->expected_sample);
  const FieldCoverage coverage = MeasureCoverage(attempt_->expected_sample);
  const ContextRecord& record = context().record;
  Comparison& comparison = GetComparison(scope);
  EndAttempt();
  // Other inputs explain any difference.
  if (comparison.has_other_inputs && !comparison.uses_held_unit &&
      (!outcome.description.empty() || !file_difference.empty()))
    return;
  const std::string change =
      fmt::format("changes {} in {}", outcome.description, scope.DescribeUnit(unit_id));
  if (outcome.difference > 0) {
    const bool is_saved = comparison.series.is_reversed && !comparison.uses_held_unit;
    const std::string predicate =
        comparison.series.is_reversed
            ? fmt::format("has {} a result that a checked worker does not reproduce: that worker ",
                          is_saved ? "saved" : "computed")
            : "does not reproduce a saved result: it ";
    if (is_saved) registry_.AttributeSavedUnit(id_, unit_id);
    return RecordFailure(DescribeContext(record, predicate + change, differences_), outcome.difference);
  }
  if (!file_difference.empty()) {
    return RecordFailure(fmt::format("site {} (host {}) fails its check, because {}", record.site,
                                     record.host, file_difference),
                         INFINITY);
  }
  if (outcome.has_only_binary_fields && !record.has_changed_files &&
      !std::ranges::all_of(differences_, IsVariableDifference)) {
    const std::string obstacle = fmt::format(
        "it {}, and the result has no numbers to compare. Save some, as with --output-array", change);
    return RecordFailure(DescribeContext(record, DescribeObstacle(scope, obstacle), differences_), INFINITY,
                         true);
  }
  const std::optional<StageAgreement> earlier = registry_.FindAgreement(id_, scope.GetName());
  if (omits_fields && coverage.informative_fields.empty() && coverage.dry_fields.empty() && !earlier) {
    comparison.series.failed_units.Insert(unit_id);
    comparison.series.failure = "has only stored fields, which are deleted";
    return;
  }
  std::vector<std::string> remarks;
  if (!outcome.description.empty())
    remarks.push_back(change +
                      (outcome.is_inconclusive ? ", which may be harmless" : ", which may be rounding"));
  if (omits_fields) {
    remarks.push_back(
        fmt::format("was not checked in the stored fields of {}, which are deleted",
                    scope.stage() != nullptr ? "stage " + scope.GetName() : scope.DescribeUnit(unit_id)));
  }
  StageAgreement agreement{.remark = fmt::to_string(fmt::join(remarks, "; and ")),
                           .dry_fields = earlier ? earlier->dry_fields : coverage.dry_fields,
                           .is_informative = coverage.Covers({}) || (earlier && earlier->is_informative)};
  for (const std::string& path : coverage.informative_fields) agreement.dry_fields.erase(path);
  // Those that only the held execution has had are random.
  if (const auto held_sample = earlier ? held_units_.SampleHeldResult(id_, unit_id) : std::nullopt) {
    const FieldCoverage held_coverage = MeasureCoverage(*held_sample);
    for (const std::string& path : held_coverage.informative_fields) agreement.dry_fields.erase(path);
  }
  if (earlier && agreement.remark.empty()) agreement.remark = earlier->remark;
  // A trial has no other unit, and changed files are no other build.
  if (registry_.IsPreflightResume() || record.has_changed_files) agreement.dry_fields.clear();
  agreement.is_informative |= agreement.dry_fields.empty();
  Search search{.held_count = comparison.search.held_count};
  if (!agreement.dry_fields.empty()) {
    search.examined_units = std::move(comparison.search.examined_units);
    search.examined_units.Insert(unit_id);
  }
  comparison = {.search = std::move(search)};
  registry_.RecordAgreement(id_, scope.GetName(), agreement);
}

std::string ContextCheck::Describe(const Obstacles& obstacles) const {
  const ContextRecord& record = context().record;
  std::vector<std::string> remarks;
  for (const CheckScope& scope : ListScopes()) {
    const auto comparison = comparisons_.find(scope.index());
    if (const auto obstacle = obstacles.find(scope.index()); obstacle != obstacles.end()) {
      if (registry_.progress().has_round_ended || record.has_changed_files ||
          (comparison != comparisons_.end() && comparison->second.is_reported))
        remarks.push_back(DescribeObstacle(scope, obstacle->second));
    } else if (const auto agreement = registry_.FindAgreement(id_, scope.GetName());
               agreement && !agreement->remark.empty()) {
      remarks.push_back(agreement->remark);
    }
  }
  return remarks.empty()
             ? ""
             : DescribeContext(record, fmt::to_string(fmt::join(remarks, "; and ")), differences_);
}

bool ContextCheck::RefuseUncheckedContext(const Obstacles& obstacles) {
  const ContextRecord& record = context().record;
  if (obstacles.empty() || registry_.HasAgreements(id_)) return false;
  const CheckScope scope = GetScope(obstacles.begin()->first);
  Comparison& comparison = GetComparison(scope);
  const Series& series = comparison.series;
  // Only other code or files explain that units fail there, and nowhere else.
  const bool fails_saved_units = !std::ranges::all_of(differences_, IsVariableDifference) &&
                                 series.HasTriedEnoughUnits() && !series.has_peer_failed &&
                                 !comparison.uses_held_unit && !series.is_reversed;
  // No later unit of this launch can check it.
  const bool is_hopeless_resume = record.is_resume && scope.HasSideEffects() && HasResults() &&
                                  scope.FindPeer() == nullptr && !registry_.MayGetPeer();
  if (!record.has_replaced_file &&
      (record.has_changed_files || scope.stage() != nullptr || !(fails_saved_units || is_hopeless_resume)))
    return false;
  comparison.is_reported = true;
  RecordFailure(Describe(obstacles), INFINITY);
  return true;
}

// The context has the build and the variables with which it was checked. The observer refuses the changes
// that it knows to matter.
void ContextCheck::AcceptChangedFiles(const Obstacles& obstacles) {
  ContextRecord record = context().record;
  record.message = Describe(obstacles);
  record.has_changed_files = false;
  if (!registry_.HasAgreements(id_)) path_change_.reset();
  // Its own results do not show that it agrees with another site.
  const bool is_trusted = services_.study.stages == nullptr || record.is_resume || context().units.empty() ||
                          CompareWithTrusted(registry_, record).empty();
  RecordAgreement(std::move(record), is_trusted ? kAgreed : kPending);
}

bool ContextCheck::AwaitsPeer(const Obstacles& obstacles) const {
  return registry_.IsPeerStarting() && std::ranges::any_of(obstacles | std::views::keys, [&](uint32_t index) {
           const CheckScope scope = GetScope(index);
           return !scope.HasSideEffects() && scope.FindPeer() == nullptr && !scope.SelectOwnUnits().empty();
         });
}

void ContextCheck::ReportLastingObstacle(const CheckScope& scope) {
  Comparison& comparison = GetComparison(scope);
  const TimePoint now = registry_.progress().now;
  if (context().units.empty() || !scope.HasRunAtOtherSite() || scope.FindPeer() != nullptr ||
      registry_.MayGetPeer()) {
    comparison.peer_absence_time.reset();
  } else if (!comparison.peer_absence_time) {
    comparison.peer_absence_time = now;
  }
  comparison.is_reported |=
      comparison.has_other_inputs || now > comparison.peer_absence_time.value_or(now) + kAbsentSiteTimeout ||
      (scope.HasSideEffects() && context().record.is_resume && scope.FindPeer() == nullptr);
}

// No scope that lacks an agreement can be compared now.
bool ContextCheck::Conclude(Obstacles obstacles) {
  ContextRecord record = context().record;
  const bool has_round_ended = registry_.progress().has_round_ended;
  const bool is_silent = std::ranges::count(obstacles | std::views::values, kSilenceObstacle) > 0;
  // Its batches stay held, and no saved result is in doubt.
  if (is_silent && record.AwaitsVerdict() && context().units.empty() &&
      record.master_environment_id != registry_.master_environment_id())
    return false;
  const bool has_live_variables = AreLiveVariables(registry_.job(), differences_);
  bool may_be_refused = false;
  std::erase_if(obstacles, [&](const auto& entry) {
    const CheckScope scope = GetScope(entry.first);
    ReportLastingObstacle(scope);
    const bool is_final =
        scope.HasSideEffects() && record.is_resume && scope.FindPeer() == nullptr && !registry_.MayGetPeer();
    may_be_refused |= is_final && !has_live_variables && scope.stage() == nullptr;
    // The user has declared that no result depends on them, or no code of the Pool names them.
    const bool is_harmless = has_live_variables || (GetComparison(scope).has_other_inputs &&
                                                    std::ranges::all_of(differences_, IsUnnamedSetting));
    if (!is_harmless || !(has_round_ended || is_final)) return false;
    registry_.RecordAgreement(id_, scope.GetName(), {.remark = DescribeObstacle(scope, entry.second)});
    return true;
  });
  if (RefuseUncheckedContext(obstacles)) return false;
  if (record.has_changed_files && !is_silent &&
      (registry_.HasAgreements(id_) || has_round_ended ||
       std::ranges::all_of(ListScopes(), &CheckScope::HasSideEffects))) {
    AcceptChangedFiles(obstacles);
    return has_round_ended && context().record.verdict == kPending;
  }
  bool is_searching = false, has_agreed = obstacles.empty();
  for (const CheckScope& scope : ListScopes()) {
    const std::optional<StageAgreement> agreement = registry_.FindAgreement(id_, scope.GetName());
    has_agreed &= agreement.has_value();
    if (!agreement || agreement->dry_fields.empty()) continue;
    is_searching = is_searching || SeekInformativeUnit(scope, *agreement);
    has_agreed &= has_round_ended && !is_searching;
    if (has_round_ended && !agreement->is_informative && GetComparison(scope).search.has_found_own_unit) {
      obstacles[scope.index()] = "only dry results could be compared";
      has_agreed = false;
    }
  }
  if (attempt_) AdvanceAttempt();
  const bool is_unchecked = has_round_ended && !is_searching && !record.has_changed_files &&
                            std::ranges::any_of(obstacles | std::views::keys, [&](uint32_t index) {
                              return GetScope(index).MixesResults();
                            });
  if (is_unchecked && AwaitsPeer(obstacles)) return true;
  record.message = Describe(is_searching && has_round_ended ? Obstacles() : obstacles);
  record.difference = is_unchecked ? INFINITY : 0;
  if (has_agreed) {
    RecordAgreement(std::move(record));
    return false;
  }
  // The context's batches no longer wait, and a later one may bring a unit.
  record.is_being_checked &= is_silent || may_be_refused;
  const ContextRecord& logged = context().record;
  if (record.message != logged.message && !record.message.empty() && !obstacles.empty() && !has_round_ended &&
      !has_live_variables && !record.has_changed_files && !may_be_refused)
    LogMessage(record.message + ". Unless a later check succeeds, the run ends with status 2");
  if (record.is_being_checked != logged.is_being_checked || record.message != logged.message ||
      is_unchecked != logged.IsUnchecked())
    registry_.AppendRecord(record);
  return is_searching;
}

void ContextCheck::RecordAgreement(ContextRecord record, ContextVerdict verdict) {
  record.has_changed_files = record.has_replaced_file = record.is_being_checked = false;
  record.verdict = verdict;
  record.difference = 0;
  registry_.AppendRecord(record);
  registry_.ForgetAgreements(id_);
  held_units_.SetHeldBatch(id_, false);
  Reset();
  if (const auto change = std::exchange(path_change_, std::nullopt); change && !change->is_listing) {
    registry_.environment().RevokeAdmissions();
    file_check_generation_ = registry_.state().generations.GetGeneration();
  }
}

void ContextCheck::RecordFailure(std::string message, double difference, bool ends_run) {
  const JobDescription& job = registry_.job();
  held_units_.ReleaseUnit(id_);
  Reset();
  registry_.environment().RevokeAdmissions();
  ContextRecord record = context().record;
  record.verdict = kFailed;
  record.message = std::move(message);
  record.difference = difference;
  record.epoch = registry_.epoch();
  record.master_environment_id = registry_.master_environment_id();
  record.min_generation = registry_.state().generations.GetGeneration();
  registry_.AppendRecord(record);
  registry_.ForgetAgreements(id_);
  LogMessage(record.message);
  const bool has_other_context = std::ranges::any_of(
      registry_.contexts() | std::views::values,
      [&](const auto& other) { return other.record.IsTrusted() && other.record.site == record.site; });
  const bool has_other_site =
      !ends_run && job.GetWorldSize() - 1 > job.sites[registry_.FindSite(record).value()].worker_count;
  const std::optional<PathChange> change = std::exchange(path_change_, std::nullopt);
  const bool is_accepted =
      registry_.state().steering.acceptance_id != 0 && (!change || change->is_acceptable);
  const bool is_refused = record.is_resume ? !is_accepted : !has_other_context && !has_other_site;
  // After an accepted resume, the next master begins a revision.
  if (is_refused || record.is_resume)
    registry_.EndMaster(!is_refused, DescribeRemedy(context(), services_.study.stages != nullptr));
}

}  // namespace metacomm
