// The part of ContextCheck that has one unit executed.
#include "ensemble/master/contexts/context_check.h"

namespace metacomm {
namespace {

constexpr const char* kRepetitionFailure = "fails when it is repeated";
// The unit itself may end its workers.
constexpr int kMaxLossCount = 3;

// A search selects the rare outcomes of a random model, which no execution repeats. Removes the dry fields of
// `agreement` that are informative only in `saved_sample`, and returns whether there were any.
bool RemoveUnrepeatedFields(const ValueSample& saved_sample, const ValueSample& sample,
                            StageAgreement& agreement) {
  const FieldCoverage saved_coverage = MeasureCoverage(saved_sample), coverage = MeasureCoverage(sample);
  const size_t count = std::erase_if(agreement.dry_fields, [&](const std::string& path) {
    return saved_coverage.informative_fields.contains(path) && coverage.dry_fields.contains(path);
  });
  agreement.is_informative |= count > 0;
  return count > 0;
}

}  // namespace

bool ContextCheck::Occupies(uint32_t context_id) const {
  return attempt_ && (context_id == id_ || context_id == attempt_->task.executor_id());
}

bool ContextCheck::HasAwaitedResultFor(Duration duration) const {
  return attempt_ && attempt_->task.IsAwaitingResult() && attempt_->task.GetStageDuration() > duration;
}

void ContextCheck::BeginReproduction(ValueSample reference) {
  attempt_.value().expected_sample = reference;
  attempt_.value().reproduction.emplace(std::move(reference), registry_.job().result_tolerance);
}

void ContextCheck::AdvanceAttempt() {
  const CheckScope scope = attempt_.value().scope;
  Comparison& comparison = GetComparison(scope);
  if (const std::optional<Reproduction>& reproduction = attempt_->reproduction;
      reproduction && reproduction->stage() == ReproductionStage::kEnded) {
    if (attempt_->has_reused_output && reproduction->outcome().difference == 0)
      return FailAttempt("skips the model when it is repeated", true);
    if (reproduction->outcome().is_compared)
      return RecordOutcome(Reproduction::Outcome(reproduction->outcome()));
    HandleFailedReproduction();
    if (!attempt_ || attempt_->reproduction) return;
  }
  // The unit has been saved meanwhile, or the first side effect has been seen.
  if (comparison.uses_held_unit ? !HoldsUnitOf(scope) : HoldsUnitOf(scope) && scope.NeedsUnsavedUnit())
    return EndAttempt();
  Attempt& attempt = *attempt_;
  if (attempt.reproduction && !attempt.task.IsAwaitingResult())
    attempt.task.SetStage(attempt.reproduction->stage(), attempt.reproduction->GetScaleFactor());
  if (attempt.task.Advance(
          {.is_required = context().record.has_replaced_file || registry_.IsPreflightResume(),
           .has_doubtful_results = services_.was_job_finished || !context().units.empty(),
           .can_use_peer = registry_.progress().has_round_ended && CanReverse(scope)}))
    return;
  if (comparison.uses_held_unit && attempt.task.HasLostDispatcher()) return AbandonAttempt();
  if (comparison.uses_held_unit || attempt.task.executor_id() != id_) {
    registry_.RecordMissedTask(attempt.task.executor_id());
  } else {
    comparison.series.is_silent = true;
  }
  EndAttempt();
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
  if (result.is_lost) return AbandonAttempt();
  if (result.needed_memory_size > 0) return attempt.task.RaiseMemory(result.needed_memory_size);
  CompareFiles(result);
  if (attempt.tests_replacement) {
    attempt.tests_replacement = false;
    return FailAttempt(kRepetitionFailure, result.sample.has_value());
  }
  // The attempt goes on, since only the context's own execution names the output that a last run will read.
  if (result.sample && result.context_id != id_ && result.lacks_side_effects &&
      attempt.scope.HasSideEffects() &&
      services_.site_files.HasSkippedBuild(registry_.FindContext(result.context_id)->record.site,
                                           result.input_files, context().record.site))
    attempt.has_reused_output = true;
  if (!attempt.reproduction) return HandlePeerResult(result);
  Comparison& comparison = GetComparison(attempt.scope);
  if (std::optional<StageAgreement> agreement = registry_.FindAgreement(id_, attempt.scope.GetName());
      agreement && result.sample && attempt.reproduction->stage() == ReproductionStage::kFirst &&
      (attempt.reference_site || comparison.series.is_reversed) && !comparison.uses_held_unit &&
      RemoveUnrepeatedFields(attempt.expected_sample, *result.sample, *agreement)) {
    registry_.RecordAgreement(id_, attempt.scope.GetName(), *agreement);
    const ContextRecord* peer = attempt.scope.FindPeer();
    if (peer == nullptr || (peer->id != result.context_id && services_.is_busy(peer->id)))
      return EndAttempt();
    // Two new executions show whether the field is random.
    comparison.series.is_reversed = false;
    attempt.reference_site.reset();
    attempt.reproduction.reset();
    return attempt.task.SetExecutor(peer->id);
  }
  attempt.reproduction->AddExecution(result.sample, attempt.task.GetStageDuration());
}

void ContextCheck::HandlePeerResult(const ContextResult& result) {
  Attempt& attempt = attempt_.value();
  Comparison& comparison = GetComparison(attempt.scope);
  attempt.task.SetExecutor(id_);
  if (result.sample) {
    attempt.peer_files = result.input_files;
    return BeginReproduction(*result.sample);
  }
  comparison.series.has_peer_failed = true;
  // The peer may have damaged the held unit's files. Its own context shows whether it can replace them.
  attempt.tests_replacement = true;
  if (!comparison.uses_held_unit) FailAttempt(kRepetitionFailure);
}

void ContextCheck::CompareFiles(const ContextResult& result) {
  const ContextRecord& record = context().record;
  Attempt& attempt = attempt_.value();
  Comparison& comparison = GetComparison(attempt.scope);
  const std::string& executor_site = registry_.FindContext(attempt.task.executor_id())->record.site;
  if (!comparison.uses_held_unit && registry_.environment().AllowsFileChangesBetweenRounds())
    comparison.has_other_inputs |=
        registry_.environment().HasSeveralVersions(executor_site, result.input_files);
  std::set<std::string> trusted_sites;
  for (const auto& [id, other] : registry_.contexts()) {
    if (other.record.IsTrusted() || other.record.is_resume) trusted_sites.insert(other.record.site);
  }
  // A revision fixes the files of one site.
  if (!attempt.reproduction || trusted_sites.contains(record.site) || record.has_changed_files ||
      !attempt.file_difference.empty())
    return;
  // That site was trusted then, and no other may have read the unit's own files.
  if (attempt.reference_site) trusted_sites.insert(registry_.job().sites.at(*attempt.reference_site).name);
  attempt.file_difference = services_.site_files.DescribeUnpairedFiles(
      executor_site, result.input_files,
      comparison.series.is_reversed ? std::set{record.site} : trusted_sites, attempt.peer_files);
}

// The failure may have damaged the held unit's files. The peer, which has computed it once, shows whether it
// can replace them.
void ContextCheck::HandleFailedReproduction() {
  Attempt& attempt = attempt_.value();
  const Comparison& comparison = GetComparison(attempt.scope);
  const ContextRecord* peer = comparison.uses_held_unit ? attempt.scope.FindPeer() : nullptr;
  if (peer == nullptr) return FailAttempt(kRepetitionFailure);
  if (peer->id != attempt.task.executor_id() && services_.is_busy(peer->id)) return;
  // A unit that refuses to replace its output has still run once in each context.
  if (std::optional<ValueSample> sample = held_units_.SampleHeldResult(id_, attempt.task.unit_id());
      sample && !comparison.series.is_reversed) {
    Reproduction reproduction(attempt.expected_sample, registry_.job().result_tolerance);
    reproduction.AddExecution(std::move(sample), 0s);
    if (reproduction.stage() == ReproductionStage::kEnded) attempt.held_outcome = reproduction.outcome();
  }
  attempt.reproduction.reset();
  attempt.task.SetExecutor(peer->id);
  attempt.task.SetStage(ReproductionStage::kFirst, 1);
  attempt.tests_replacement = true;
}

void ContextCheck::FailAttempt(const char* failure, bool can_replace_output) {
  const Attempt& attempt = attempt_.value();
  Comparison& comparison = GetComparison(attempt.scope);
  // The unit may refuse to replace its own output, and would then fail in another execution too.
  if (!can_replace_output && !attempt.has_erased_file && comparison.uses_held_unit &&
      registry_.repeated_units().contains(id_))
    registry_.RecordRepetition(id_, std::nullopt);
  if (const auto outcome = attempt.held_outcome) return RecordOutcome(*outcome);
  comparison.series.failed_units.Insert(attempt.task.unit_id());
  comparison.series.failure = failure;
  EndAttempt();
}

void ContextCheck::AbandonAttempt() {
  // The context may compute no other unit.
  if (++GetComparison(attempt_.value().scope).loss_count <= kMaxLossCount)
    held_units_.AllowSecondHold(attempt_->task.unit_id());
  EndAttempt();
}

void ContextCheck::EndAttempt() {
  if (!attempt_) return;
  Comparison& comparison = GetComparison(attempt_->scope);
  attempt_->task.Cancel();
  attempt_.reset();
  comparison.unit.reset();
  comparison.series.is_last |= registry_.progress().has_round_ended;
  if (comparison.uses_held_unit) held_units_.ReleaseUnit(id_);
}

}  // namespace metacomm
