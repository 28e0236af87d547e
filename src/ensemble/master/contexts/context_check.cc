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

constexpr const char* kSideEffectReason = "units may write files outside their private directories";
constexpr const char* kSilenceReason = "none of its workers has answered";

}  // namespace

void ContextCheck::Reset() {
  comparison_ = {};
  attempt_.reset();
  stage_index_.reset();
  skipped_stages_.clear();
}

void ContextCheck::RevokeTrust(const PathChange& change) {
  ContextRecord record = context().record;
  record.is_being_checked = context().units.empty() && registry_.CanCompareResults();
  record.is_resume |= std::exchange(record.verdict, kPending) == kReference;
  record.has_changed_files = true;
  record.has_replaced_file |= change.is_replacement;
  record.epoch = registry_.epoch();
  path_change_ = change;
  EndAttempt();
  Reset();
  registry_.RecordCheckedStages(id_, {});
  held_units_.ReleaseUnit(id_);
  registry_.AppendRecord(record);
}

bool ContextCheck::Occupies(uint32_t context_id) const {
  return attempt_ && (context_id == id_ || context_id == attempt_->task.executor_id());
}

bool ContextCheck::HasAwaitedResultFor(Duration duration) const {
  return attempt_ && attempt_->task.IsAwaitingResult() && attempt_->task.GetStageDuration() > duration;
}

// Otherwise it does not matter yet what the context computes.
bool ContextCheck::IsRelevant() const {
  const ContextRecord& record = context().record;
  const std::optional<SiteIndex> site = registry_.FindSite(record);
  return site && (HasResults() || (record.master_environment_id == registry_.master_environment_id() &&
                                   (record.is_resume || site == registry_.job().origin_site ||
                                    registry_.IsPreflightResume())));
}

bool ContextCheck::Advance() {
  if (!IsRelevant()) return false;
  if (services_.stages != nullptr) return AdvanceStages();
  ContextRecord record = context().record;
  if (comparison_.differences.empty()) {
    comparison_.differences = record.has_changed_files && path_change_
                                  ? std::vector{path_change_->description}
                                  : CompareWithTrusted(registry_, record);
  }
  if (comparison_.differences.empty()) {
    record.verdict = kAgreed;
    record.is_being_checked = false;
    if (HasResults()) registry_.AppendRecord(record);
    return false;
  }
  if (attempt_ && attempt_->reproduction && attempt_->reproduction->stage() == ReproductionStage::kEnded) {
    if (attempt_->reproduction->outcome().is_compared) {
      RecordOutcome();
      return false;
    }
    if (!HandleFailedReproduction()) return true;
  }
  // The unit has been saved meanwhile, or the first side effect has been seen.
  const bool has_held_unit = held_units_.FindHeldUnit(id_) != nullptr;
  if (attempt_ &&
      (comparison_.uses_held_unit ? !has_held_unit : has_held_unit && registry_.NeedsUnsavedUnit(record)))
    EndAttempt();
  const std::string reason = attempt_ ? "" : BeginAttempt();
  if (attempt_) return ContinueAttempt();
  if (!reason.empty()) PostponeVerdict(reason);
  return reason.empty();
}

// ---- The stages of a study. ----

bool ContextCheck::NeedsHeldRow(uint64_t unit_id) const {
  const std::optional<uint32_t> index = services_.stage_services.find_unit_stage(unit_id);
  if (!index || *index >= services_.stages->size() || skipped_stages_.contains(*index)) return false;
  const CheckedStage& stage = (*services_.stages)[*index];
  return (services_.stage_services.has_side_effects(*index) || LacksCompleteReference(stage)) &&
         !registry_.GetCheckedStages(id_).contains(stage.name);
}

bool ContextCheck::LacksCompleteReference(const CheckedStage& stage) const {
  const std::optional<SiteIndex> site = registry_.FindSite(context().record);
  if (!site || stage.latest_units.empty() || (HasResults() && comparison_.differences.empty())) return false;
  // If only its own site has run the stage, its row shows whether another site's will be kept.
  const bool has_other_site = stage.latest_units.size() > stage.latest_units.count(*site);
  const auto is_complete = [&](uint64_t unit_id) {
    return !stage.incomplete_units.contains(unit_id) &&
           !(has_other_site && context().units.Contains(unit_id));
  };
  return std::ranges::none_of(stage.repeatable_rows | std::views::keys, is_complete) &&
         registry_.FindPeer(context().record) != nullptr;
}

std::string ContextCheck::DescribeUnit(uint64_t unit_id) const {
  if (services_.stages == nullptr) return fmt::format("unit {}", unit_id);
  for (const CheckedStage& stage : *services_.stages) {
    if (const auto row = stage.repeatable_rows.find(unit_id); row != stage.repeatable_rows.end())
      return fmt::format("row {} of stage {}", row->second, stage.name);
  }
  const std::optional<uint32_t> index = services_.stage_services.find_unit_stage(unit_id);
  return index ? "a row of stage " + services_.stages->at(*index).name : "a row of the study";
}

// If no trusted context has run the stage by the end, the others are compared with each other.
RangeSet ContextCheck::SelectStageReferences(const CheckedStage& stage) const {
  const GenerationHistory& generations = registry_.state().generations;
  RangeSet units;
  for (const auto& [unit_id, row] : stage.repeatable_rows) units.Insert(unit_id);
  units = generations.SelectUnitsOfRevision(units.Intersect(registry_.state().saved_units),
                                            generations.GetRevision());
  units = registry_.environment().SelectFittingUnits(context().record.site,
                                                     units.Subtract(comparison_.failed_units));
  // Its results precede the change.
  if (context().record.has_changed_files) return units;
  units = units.Subtract(context().units);
  RangeSet trusted_units = units;
  for (const auto& [id, other] : registry_.contexts()) {
    trusted_units = trusted_units.Subtract(other.units);
    if (other.record.verdict == kFailed) units = units.Subtract(other.units);
  }
  return trusted_units.empty() && registry_.progress().has_round_ended ? units : trusted_units;
}

bool ContextCheck::BeginStageAttempt(size_t stage_index) {
  const CheckedStage& stage = (*services_.stages)[stage_index];
  RangeSet units = SelectStageReferences(stage);
  if (units.empty() || services_.stage_services.has_side_effects(stage_index)) return false;
  RangeSet complete_units = units;
  for (const uint64_t unit_id : stage.incomplete_units) complete_units.Erase(unit_id);
  if (!complete_units.empty()) units = complete_units;
  // A held row may yet compare all fields.
  if (const ContextRecord& record = context().record;
      complete_units.empty() && !record.AwaitsVerdict() && !record.has_changed_files &&
      !registry_.progress().has_round_ended && registry_.FindPeer(record) != nullptr)
    return false;
  const std::optional<CheckedUnit>& unit = comparison_.peer_unit;
  if (!unit || !units.Contains(unit->unit_id)) {
    services_.loader.RequestPeerUnit(id_, units, true);
  } else if (!services_.is_busy(id_)) {
    stage_index_ = stage_index;
    attempt_.emplace(Attempt{{registry_, *unit, id_, false}, {}, unit->site});
    BeginReproduction(unit->sample);
  }
  return true;
}

void ContextCheck::SkipStage(const std::string& reason) {
  skipped_stages_[std::exchange(stage_index_, std::nullopt).value()] = reason;
  EndAttempt();
  comparison_ = {};
}

void ContextCheck::FinishStage(std::string remark) {
  ContextRegistry::StageRemarks stages = registry_.GetCheckedStages(id_);
  stages[(*services_.stages)[std::exchange(stage_index_, std::nullopt).value()].name] = std::move(remark);
  registry_.RecordCheckedStages(id_, std::move(stages));
}

bool ContextCheck::HasRunStage(const CheckedStage& stage) const {
  const auto latest = stage.latest_units.find(registry_.FindSite(context().record).value());
  if (latest == stage.latest_units.end()) return false;
  const LogState& state = registry_.state();
  return !state.saved_units.Contains(latest->second) ||
         !state.generations
              .SelectUnitsOfRevision(RangeSet::Of(latest->second), state.generations.GetRevision())
              .empty();
}

std::string ContextCheck::DescribeStages(bool is_final) const {
  const ContextRegistry::StageRemarks checked_stages = registry_.GetCheckedStages(id_);
  std::vector<std::string> remarks;
  for (size_t index = 0; index < services_.stages->size(); ++index) {
    const CheckedStage& stage = (*services_.stages)[index];
    std::string reason;
    if (const auto remark = checked_stages.find(stage.name); remark != checked_stages.end()) {
      if (!remark->second.empty()) remarks.push_back(remark->second);
    } else if (skipped_stages_.contains(index)) {
      reason = skipped_stages_.at(index);
    } else if (is_final && !comparison_.differences.empty() && HasRunStage(stage)) {
      reason = services_.stage_services.has_side_effects(index) ? kSideEffectReason
               : stage.latest_units.size() == 1 && !stage.repeatable_rows.empty()
                   ? "no other site has saved a row of it"
                   : "no saved row can be repeated with the data that is left";
    }
    if (!reason.empty())
      remarks.push_back(fmt::format("was not checked in stage {}, because {}", stage.name, reason));
  }
  return remarks.empty() ? ""
                         : DescribeContext(context().record, fmt::to_string(fmt::join(remarks, "; and ")),
                                           comparison_.differences);
}

// No further stage can be checked now.
void ContextCheck::ConcludeStages() {
  ContextRecord record = context().record;
  const size_t checked_count = registry_.GetCheckedStages(id_).size();
  const bool has_round_ended = registry_.progress().has_round_ended;
  if (record.has_changed_files && checked_count == 0)
    return PostponeVerdict(registry_.NeedsUnsavedUnit(record) ? kSideEffectReason
                                                              : "no saved row could be repeated");
  record.message = DescribeStages(has_round_ended || record.has_changed_files);
  if (std::exchange(record.has_changed_files, false)) {
    // Its own results do not show that it agrees with another site.
    const bool is_trusted = record.is_resume || CompareWithTrusted(registry_, record).empty();
    return RecordAgreement(std::move(record), is_trusted ? kAgreed : kPending);
  }
  // A resume may give the site a stage that it has not run yet.
  if (checked_count == services_.stages->size() ||
      (has_round_ended && comparison_.differences.empty() && HasResults()))
    return RecordAgreement(std::move(record));
  if (std::exchange(record.is_being_checked, false) || record.message != context().record.message)
    registry_.AppendRecord(record);
}

bool ContextCheck::AdvanceHeldRow() {
  const HeldUnitTracker::HeldUnit* held = held_units_.FindHeldUnit(id_);
  if (attempt_) {
    if (!comparison_.uses_held_unit) return false;
    if (attempt_->reproduction && attempt_->reproduction->stage() == ReproductionStage::kEnded) {
      if (attempt_->reproduction->outcome().is_compared) {
        RecordOutcome();
        return true;
      }
      if (!HandleFailedReproduction()) return true;
    }
    if (held == nullptr) EndAttempt();
    if (attempt_) ContinueAttempt();
    return true;
  }
  if (comparison_.uses_held_unit && !comparison_.failed_units.empty())
    SkipStage(DescribeFailedUnits(kSideEffectReason));
  const std::optional<uint32_t> index =
      held != nullptr ? services_.stage_services.find_unit_stage(held->units.front()) : std::nullopt;
  const bool can_begin =
      index && !held_units_.HasInheritedTasks() && registry_.FindPeer(context().record) != nullptr;
  // A saved row has a sample, and a held one has none.
  if (std::exchange(comparison_.uses_held_unit, can_begin) != can_begin) comparison_.peer_unit.reset();
  comparison_.is_reversed = false;
  if (!can_begin) return false;
  stage_index_ = index;
  comparison_.differences = CompareWithTrusted(registry_, context().record);
  if (const std::string reason = BeginHeldAttempt(); !reason.empty()) SkipStage(reason);
  return true;
}

bool ContextCheck::AdvanceStages() {
  if (AdvanceHeldRow()) return context().record.verdict == kPending;
  if (attempt_) {
    const Reproduction& reproduction = attempt_->reproduction.value();
    if (reproduction.stage() != ReproductionStage::kEnded) {
      if (!attempt_->task.IsAwaitingResult())
        attempt_->task.SetStage(reproduction.stage(), reproduction.GetScaleFactor());
      if (attempt_->task.Advance(
              {.has_doubtful_results = services_.was_job_finished || !context().units.empty()}))
        return true;
      SkipStage(kSilenceReason);
    } else if (reproduction.outcome().is_compared) {
      RecordOutcome();
    } else {
      SkipStage(DescribeUnit(attempt_->task.unit_id()) + " fails when it is repeated");
    }
    return context().record.verdict == kPending;
  }
  // The planner has yet to read the log.
  if (services_.stages->empty()) return true;
  const ContextRecord& record = context().record;
  // The code and the files of a stage are known only once the site has run it.
  comparison_.differences = record.has_changed_files && path_change_ ? std::vector{path_change_->description}
                                                                     : CompareWithTrusted(registry_, record);
  const ContextRegistry::StageRemarks checked_stages = registry_.GetCheckedStages(id_);
  for (size_t index = 0; index < services_.stages->size() && !comparison_.differences.empty(); ++index) {
    const CheckedStage& stage = (*services_.stages)[index];
    // The first results of a stage at this site may be among the batches that are held.
    if (!checked_stages.contains(stage.name) && !skipped_stages_.contains(index) &&
        (record.has_changed_files || HasRunStage(stage)) && BeginStageAttempt(index))
      return true;
  }
  ConcludeStages();
  return false;
}

// ---- The choice of a unit. ----

// A peer may find the same changed files.
bool ContextCheck::CanReverse() const {
  const ContextRecord& record = context().record;
  return !comparison_.is_reversed && (!attempt_ || attempt_->task.executor_id() == id_) &&
         !comparison_.uses_held_unit && !record.has_changed_files && registry_.FindPeer(record) != nullptr &&
         !GetOwnUnits().empty();
}

void ContextCheck::Reverse() {
  comparison_.is_reversed = true;
  comparison_.peer_unit.reset();
}

std::string ContextCheck::DescribeFailedUnits(const std::string& reason) const {
  if (comparison_.failed_units.empty() || reason.empty()) return reason;
  return DescribeUnit(comparison_.failed_units.front()) + " fails when it is repeated";
}

std::string ContextCheck::BeginAttempt() {
  const ContextRecord& record = context().record;
  if (held_units_.HasInheritedTasks()) return "";
  // The input of a held unit has no sample.
  const bool needs_unsaved_unit = registry_.NeedsUnsavedUnit(record);
  if (std::exchange(comparison_.uses_held_unit, needs_unsaved_unit) != needs_unsaved_unit)
    comparison_.peer_unit.reset();
  if (needs_unsaved_unit) return BeginHeldAttempt();
  if (comparison_.has_other_inputs) return "the script has changed a file since the saved units have read it";
  // The context may have an outage.
  if (HasTriedEnoughUnits() && CanReverse()) {
    Reverse();
    comparison_.failed_units = {};
  }
  const RangeSet own_units = GetOwnUnits().Subtract(comparison_.failed_units);
  if (comparison_.is_reversed) {
    return own_units.empty() || HasTriedEnoughUnits() || registry_.FindPeer(record) == nullptr
               ? kSilenceReason
               : BeginPeerAttempt(own_units);
  }
  if (const CheckedUnit* reference = services_.loader.RequestReference();
      reference != nullptr && !comparison_.failed_units.Contains(reference->unit_id) &&
      !HasTriedEnoughUnits() &&
      !registry_.environment().SelectFittingUnits(record.site, RangeSet::Of(reference->unit_id)).empty()) {
    attempt_.emplace(Attempt{{registry_, *reference, id_, false}, {}, reference->site});
    BeginReproduction(reference->sample);
    return "";
  }
  if (services_.loader.is_loading()) return "";
  // A peer may find the same changed files.
  if (own_units.empty() || record.has_changed_files || HasTriedEnoughUnits())
    return DescribeFailedUnits("no saved unit could be repeated");
  return DescribeFailedUnits(BeginPeerAttempt(own_units));
}

std::string ContextCheck::BeginHeldAttempt() {
  comparison_.is_reversed = false;
  const HeldUnitTracker::HeldUnit* held = held_units_.FindHeldUnit(id_);
  if (held == nullptr || comparison_.failed_units.Contains(held->units.front())) {
    held_units_.ReleaseUnit(id_);
    return DescribeFailedUnits(kSideEffectReason);
  }
  comparison_.is_reversed = held->is_recomputed;
  // A replay may have yet to reach its round.
  if (held->units.front() > registry_.progress().open_units.back()) return kSideEffectReason;
  return BeginPeerAttempt(RangeSet::Of(held->units.front()));
}

std::string ContextCheck::BeginPeerAttempt(const RangeSet& candidates) {
  const ContextRecord* peer = registry_.FindPeer(context().record);
  if (peer == nullptr) return "no checked worker was running";
  const RangeSet units = registry_.environment().SelectFittingUnits(peer->site, candidates);
  if (units.empty()) {
    if (comparison_.uses_held_unit) held_units_.ReleaseUnit(id_);
    return "its units fit no host of site " + peer->site;
  }
  const std::optional<CheckedUnit>& unit = comparison_.peer_unit;
  if (!unit || !units.Contains(unit->unit_id))
    services_.loader.RequestPeerUnit(id_, units, comparison_.is_reversed && !comparison_.uses_held_unit);
  if (!unit || !units.Contains(unit->unit_id) || services_.is_busy(peer->id)) return "";
  attempt_.emplace(Attempt{{registry_, *unit, peer->id, comparison_.uses_held_unit}});
  if (comparison_.is_reversed)
    BeginReproduction(comparison_.uses_held_unit ? held_units_.SampleHeldResult(id_) : unit->sample);
  if (comparison_.uses_held_unit) registry_.RecordRepetition(id_, unit->unit_id);
  if (peer->verdict == kPending) {
    // Otherwise it would agree with the contexts that have agreed with it.
    ContextRecord unchecked = *peer;
    unchecked.verdict = kUnchecked;
    unchecked.message = DescribeContext(*peer, std::string("was not checked, because ") + kSideEffectReason,
                                        CompareWithTrusted(registry_, *peer));
    registry_.AppendRecord(unchecked);
  }
  return "";
}

void ContextCheck::HandlePeerUnit(uint64_t requested_unit_id, std::optional<CheckedUnit> unit) {
  if (!unit) comparison_.failed_units.Insert(requested_unit_id);
  comparison_.peer_unit = std::move(unit);
}

// ---- The executions of that unit. ----

void ContextCheck::BeginReproduction(ValueSample reference) {
  attempt_.value().omits_fields =
      std::ranges::any_of(reference, [](const auto& entry) { return entry.second.is_omitted; });
  attempt_.value().reproduction.emplace(std::move(reference), registry_.job().result_tolerance);
}

bool ContextCheck::ContinueAttempt() {
  const ContextRecord& record = context().record;
  Attempt& attempt = attempt_.value();
  if (attempt.reproduction && !attempt.task.IsAwaitingResult())
    attempt.task.SetStage(attempt.reproduction->stage(), attempt.reproduction->GetScaleFactor());
  if (attempt.task.Advance({.is_required = record.has_replaced_file || registry_.IsPreflightResume(),
                            .has_doubtful_results = services_.was_job_finished || !context().units.empty(),
                            .can_use_peer = CanReverse()}))
    return true;
  if (comparison_.uses_held_unit || attempt.task.executor_id() != id_) {
    registry_.SetRunning(attempt.task.executor_id(), false);
    EndAttempt();
    return true;
  }
  if (CanReverse()) {
    EndAttempt();
    Reverse();
    return true;
  }
  // Its batches stay held, and no saved result is in doubt unless it has some.
  if (!context().units.empty() || !record.AwaitsVerdict() ||
      record.master_environment_id == registry_.master_environment_id())
    RecordUnchecked(record, kSilenceReason);
  return false;
}

bool ContextCheck::HandleActivity(uint32_t context_id, const ContextActivity& activity) {
  if (!attempt_ || attempt_->task.executor_id() != context_id) return false;
  attempt_->task.HandleActivity(activity);
  return true;
}

void ContextCheck::HandleResult(const ContextResult& result) {
  if (!attempt_) return;
  Attempt& attempt = *attempt_;
  if (result.has_erased_file) {
    attempt.has_erased_file |= attempt.task.executor_id() == result.context_id;
    return;
  }
  if (!attempt.task.TakeResult(result)) return;
  if (result.is_lost) return EndAttempt();
  CompareFiles(result);
  if (attempt.reproduction)
    return attempt.reproduction->AddExecution(result.sample, attempt.task.GetStageDuration());
  if (attempt.tests_replacement) return FailAttempt(result.sample.has_value());
  attempt.task.SetExecutor(id_);
  if (result.sample) {
    attempt.peer_files = result.input_files;
    return BeginReproduction(*result.sample);
  }
  comparison_.has_peer_failed = true;
  // The peer may have damaged the held unit's files. Its own context shows whether it can replace them.
  attempt.tests_replacement = true;
  if (!comparison_.uses_held_unit) FailAttempt();
}

void ContextCheck::CompareFiles(const ContextResult& result) {
  const ContextRecord& record = context().record;
  const Attempt& attempt = attempt_.value();
  const std::string& executor_site = registry_.FindContext(attempt.task.executor_id())->record.site;
  if (!comparison_.uses_held_unit && registry_.environment().AllowsFileChangesBetweenRounds())
    comparison_.has_other_inputs |=
        registry_.environment().HasSeveralVersions(executor_site, result.input_files);
  std::set<std::string> trusted_sites;
  for (const auto& [id, other] : registry_.contexts()) {
    if (other.record.IsTrusted() || other.record.is_resume) trusted_sites.insert(other.record.site);
  }
  // A revision fixes the files of one site.
  if (!attempt.reproduction || trusted_sites.contains(record.site) || record.has_changed_files ||
      !comparison_.file_difference.empty())
    return;
  // That site was trusted then, and no other may have read the unit's own files.
  if (attempt.reference_site) trusted_sites.insert(registry_.job().sites.at(*attempt.reference_site).name);
  comparison_.file_difference = services_.site_files.DescribeUnpairedFiles(
      executor_site, result.input_files, comparison_.is_reversed ? std::set{record.site} : trusted_sites,
      attempt.peer_files);
}

// The failure may have damaged the held unit's files. The peer, which has computed it once, shows whether it
// can replace them.
bool ContextCheck::HandleFailedReproduction() {
  const ContextRecord* peer = comparison_.uses_held_unit ? registry_.FindPeer(context().record) : nullptr;
  if (peer == nullptr) {
    FailAttempt();
    return true;
  }
  if (services_.is_busy(peer->id)) return false;
  Attempt& attempt = attempt_.value();
  attempt.reproduction.reset();
  attempt.task.SetExecutor(peer->id);
  attempt.task.SetStage(ReproductionStage::kFirst, 1);
  attempt.tests_replacement = true;
  return true;
}

void ContextCheck::FailAttempt(bool can_replace_output) {
  const Attempt& attempt = attempt_.value();
  // The unit may refuse to replace its own output, and would then fail in another execution too.
  if (!can_replace_output && !attempt.has_erased_file && registry_.repeated_units().contains(id_))
    registry_.RecordRepetition(id_, std::nullopt);
  comparison_.failed_units.Insert(attempt.task.unit_id());
  EndAttempt();
}

void ContextCheck::EndAttempt() {
  if (attempt_) attempt_->task.Cancel();
  attempt_.reset();
  if (comparison_.uses_held_unit) held_units_.ReleaseUnit(id_);
}

// ---- The verdict. ----

// No attempt can begin now. The context's batches no longer wait, and a later one may bring a unit.
void ContextCheck::PostponeVerdict(const std::string& reason) {
  ContextRecord record = context().record;
  const bool needs_unsaved_unit = registry_.NeedsUnsavedUnit(record),
             has_round_ended = registry_.progress().has_round_ended;
  if (std::exchange(record.is_being_checked, false)) registry_.AppendRecord(record);
  if (needs_unsaved_unit && (record.has_changed_files || (record.is_resume && has_round_ended)))
    record.verdict = kUnchecked;
  if (has_round_ended || record.has_replaced_file || HasTriedEnoughUnits() || comparison_.has_other_inputs ||
      (needs_unsaved_unit && (record.has_changed_files || record.is_resume)))
    RecordUnchecked(record, reason);
}

void ContextCheck::RecordUnchecked(ContextRecord record, const std::string& reason) {
  const std::string message =
      DescribeContext(record, "was not checked, because " + reason, comparison_.differences);
  const bool is_new =
      std::exchange(record.message, message) != message || record.verdict != context().record.verdict;
  // Only other code or files explain that units fail there, and nowhere else.
  const bool fails_saved_units = !record.has_changed_files &&
                                 !std::ranges::all_of(comparison_.differences, IsVariableDifference) &&
                                 HasTriedEnoughUnits() && !comparison_.has_peer_failed &&
                                 !comparison_.uses_held_unit && !comparison_.is_reversed;
  if (record.has_replaced_file || fails_saved_units) {
    record.difference = INFINITY;
    return RecordFailure(std::move(record));
  }
  if (is_new) registry_.AppendRecord(record);
}

void ContextCheck::RecordOutcome() {
  const Reproduction::Outcome outcome = attempt_.value().reproduction.value().outcome();
  const uint64_t unit_id = attempt_.value().task.unit_id();
  const bool omits_fields = attempt_.value().omits_fields;
  EndAttempt();
  // Other inputs explain any difference.
  if (comparison_.has_other_inputs && !comparison_.uses_held_unit &&
      (!outcome.description.empty() || !comparison_.file_difference.empty())) {
    comparison_.file_difference.clear();
    return PostponeVerdict(BeginAttempt());
  }
  held_units_.ReleaseUnit(id_);
  const Comparison comparison = std::exchange(comparison_, {});
  ContextRecord record = context().record;
  const std::string change = fmt::format("changes {} in {}", outcome.description, DescribeUnit(unit_id));
  record.difference = outcome.difference;
  if (outcome.difference > 0) {
    const bool is_saved = comparison.is_reversed && !comparison.uses_held_unit;
    const std::string predicate =
        comparison.is_reversed
            ? fmt::format("has {} a result that a checked worker does not reproduce: that worker ",
                          is_saved ? "saved" : "computed")
            : "does not reproduce a saved result: it ";
    record.message = DescribeContext(record, predicate + change, comparison.differences);
    if (is_saved) registry_.AttributeSavedUnit(id_, unit_id);
    return RecordFailure(std::move(record));
  }
  if (!comparison.file_difference.empty()) {
    record.difference = INFINITY;
    record.message = fmt::format("site {} (host {}) fails its check, because {}", record.site, record.host,
                                 comparison.file_difference);
    return RecordFailure(std::move(record));
  }
  const char* explanation = outcome.is_inconclusive ? ", which may be harmless" : ", which may be rounding";
  std::string remark = outcome.description.empty() ? "" : change + explanation;
  const char* separator = remark.empty() ? "" : "; and ";
  if (stage_index_) {
    if (const CheckedStage& stage = (*services_.stages)[*stage_index_];
        omits_fields || stage.incomplete_units.contains(unit_id))
      remark += fmt::format("{}was not checked in the stored fields of stage {}, which are deleted",
                            separator, stage.name);
    return FinishStage(std::move(remark));
  }
  if (omits_fields)
    remark += fmt::format("{}was not checked in the stored fields of unit {}, which are deleted", separator,
                          unit_id);
  record.message = remark.empty() ? "" : DescribeContext(record, remark, comparison.differences);
  RecordAgreement(std::move(record));
}

void ContextCheck::RecordAgreement(ContextRecord record, ContextVerdict verdict) {
  record.has_changed_files = record.has_replaced_file = record.is_being_checked = false;
  record.verdict = verdict;
  registry_.AppendRecord(record);
  registry_.RecordCheckedStages(id_, {});
  held_units_.SetHeldBatch(id_, false);
  if (const auto change = std::exchange(path_change_, std::nullopt); change && !change->is_listing) {
    registry_.environment().RevokeAdmissions();
    file_check_generation_ = registry_.state().generations.GetGeneration();
  }
}

void ContextCheck::RecordFailure(ContextRecord record) {
  const JobDescription& job = registry_.job();
  registry_.environment().RevokeAdmissions();
  record.verdict = kFailed;
  record.epoch = registry_.epoch();
  record.master_environment_id = registry_.master_environment_id();
  record.min_generation = registry_.state().generations.GetGeneration();
  registry_.AppendRecord(record);
  registry_.RecordCheckedStages(id_, {});
  LogMessage(record.message);
  const bool has_other_workers =
      job.GetWorldSize() - 1 > job.sites[registry_.FindSite(record).value()].worker_count ||
      std::ranges::any_of(registry_.contexts() | std::views::values, [&](const auto& other) {
        return other.record.IsTrusted() && other.record.site == record.site;
      });
  const std::optional<PathChange> change = std::exchange(path_change_, std::nullopt);
  const bool is_accepted =
      registry_.state().steering.acceptance_id != 0 && (!change || change->is_acceptable);
  const bool is_refused = record.is_resume ? !is_accepted : !has_other_workers;
  // After an accepted resume, the next master begins a revision.
  if (is_refused || record.is_resume)
    registry_.EndMaster(!is_refused, DescribeRemedy(context(), services_.stages != nullptr));
}

}  // namespace metacomm
