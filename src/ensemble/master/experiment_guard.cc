#include "ensemble/master/experiment_guard.h"

#include <fmt/format.h>

#include "ensemble/identity/process_code.h"
#include "ensemble/master/contexts/failed_contexts.h"
#include "ensemble/master/generations/stage_changes.h"
#include "ensemble/master/job_reconciliation.h"
#include "ensemble/master/run_stopped.h"
#include "ensemble/observer/observer.h"
#include "result_log/reader/verification.h"
#include "result_log/state/completeness.h"
#include "upgrade/pending_rewrites.h"
#include "upgrade/unobserved_results.h"

namespace metacomm {

ExperimentGuard::ExperimentGuard(const ProcessContext& context, const EnsembleDefinition& ensemble,
                                 const EnsembleDescription& description, ResultLog& log,
                                 const MasterHost& host, std::filesystem::file_time_type start_time)
    : context_(context),
      ensemble_(ensemble),
      log_(log),
      log_directory_(host.file_system, context.data_directory),
      scheduler_(host.scheduler),
      environment_id_(host.environment_id),
      description_hash_(description.GetContentHash()),
      revisions_(context.job, log, log.state().steering.acceptance_id,
                 std::bind_front(&ExperimentGuard::BeginGeneration, this)),
      files_(context, ensemble, log, host) {
  ProcessCode code(ensemble);
  code.UpdateFingerprint();
  Fingerprint fingerprint = code.fingerprint();
  if (!ensemble.shared_input_digest.empty()) {
    fingerprint["shared input"] = ensemble.shared_input_digest;
  } else if (!ensemble.has_custom_fingerprint) {
    fingerprint["shared input"] =
        description.shared_input_type.empty()
            ? "none"
            : ComputeDigest(
                  InputHasher(ensemble.shared_input_type, hash_abi_).NormalizeInput(description.tail));
  }
  const LogState& state = log.state();
  std::vector<std::string> differences = revisions_.ListMasterDifferences(fingerprint);
  std::ranges::move(files_.CompareLegacyArgumentFiles(fingerprint), std::back_inserter(differences));
  // The user may have corrected the files of a site whose results are disputed, and retried those.
  // Or the results of a stage whose file is removed.
  if (!AssessCompleteness(state).disputed_units.empty() || (IsStudy() && state.steering.acceptance_id != 0))
    ApplyRetries();
  // No unit may read these files again. Later masters of this launch leave that to the units.
  if (code.pin().ReadRevision() == 0) {
    for (std::string& difference : files_.ListChangedFiles(start_time)) {
      if (std::ranges::count(differences, difference) == 0) differences.push_back(std::move(difference));
    }
  }
  const JobRecord job = ReconcileJob(state.job, ensemble, differences);
  if (ensemble.compare_unobserved_inputs &&
      upgrade::HasUnobservedResults(state, files_.monitor().unobserved_sites()))
    std::ranges::move(ensemble.compare_unobserved_inputs(state.job->attributes),
                      std::back_inserter(differences));
  if (!differences.empty() && !revisions_.accepts_master_changes())
    RefuseRun(FormatRefusal(differences, state.generations.GetRevision(), IsStudy()));
  const ResumePlan plan = PlanResume();
  BeginLaunchGeneration();
  DiscardUnauditedUnits();
  const bool has_pending_retry = plan.retry.unit_ranges && !plan.retry.unit_ranges->empty() &&
                                 !state.generations.HasAppliedRequest(plan.retry.id);
  if (!differences.empty() || (plan.forgets_inputs && has_pending_retry) || IsNewRecomputation()) {
    revisions_.BeginRevision();
    // Otherwise the saved results stand for themselves, whatever inputs the new revision makes.
    if (!AddsDependentUnits() && (!ensemble.recomputes_changed_inputs || plan.forgets_inputs))
      log.AppendInputs({.forgotten_units = {0, job.unit_count}});
    // A script submits the calls again that it still needs.
    if (ensemble.make_unit_source && state.steering.recomputes && job.round_ends.back() < job.unit_count) {
      if (const FinalResults& results = state.final_results; results.commands)
        log.AppendFinality({.commands = *results.commands, .reopened_units = results.final_units});
      log.AppendWithdrawal({{job.round_ends.back(), job.unit_count}});
    }
  } else {
    repeats_recomputation_ = state.job && state.steering.recomputes && revisions_.accepts_master_changes();
  }
  if (has_pending_retry) BeginGeneration(PlanRetry(state, plan.retry).generation);
  // The log lacks the files that a failed attempt has used, so any change may concern it.
  if (const RangeSet units = state.failed_units.Subtract(state.withdrawn_units);
      IsStudy() && revisions_.accepts_master_changes() && !units.empty())
    BeginGeneration(PlanDiscard(state, units));
  log.AppendJob(job);
  // It shows `metacomm limit` that units will be added.
  if (ensemble.plan_next_round && state.addition_position == 0)
    log.AppendAddition({AdditionKind::kIndependent, job.unit_count, job.unit_count});
  revisions_.RecordMaster(fingerprint);
  // The files that these checks have read are no inputs.
  Observer::GetInstance().TakeReport();
  CheckMasterFiles({});
  code.PinFiles(state.generations.GetRevision());
}

ResumePlan ExperimentGuard::PlanResume() const {
  try {
    return ensemble_.plan_resume && log_.state().job ? ensemble_.plan_resume(log_.state()) : ResumePlan();
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kInvalidArgument) throw;
    RefuseRun(error.what());
  }
}

// A correction may be one that no comparison shows.
bool ExperimentGuard::IsNewRecomputation() const {
  const LogState& state = log_.state();
  return state.job && state.steering.recomputes && revisions_.accepts_master_changes() &&
         !revisions_.IsRecomputedRevision(environment_id_);
}

std::string ExperimentGuard::GetResumeWarning() {
  const uint32_t revision = log_.state().generations.GetRevision();
  if (!repeats_recomputation_ || revisions_.has_begun_revision()) {
    std::string warning = contexts().checker().GetResumeWarning();
    if (!warning.empty()) return warning;
    for (size_t site = 0; site < context_.job.sites.size(); ++site) {
      if (!MustCompareSite(site) || context_.job.sites[site].IsRetired()) continue;
      return fmt::format(
          "no worker of site {0} has compared its programs and files; if they have changed, use `metacomm "
          "retry DIR --site {0}`",
          context_.job.sites[site].name);
    }
    return environments_.FormatWarning(IsStudy() ? "--recompute" : "--accept-changes");
  }
  return fmt::format(
      "--recompute has resumed revision {0}, which it began earlier; to compute its results again, use "
      "`metacomm retry DIR --revision {0}`",
      revision);
}

// Spools may have results of a history that this log lacks, as after the restoration of a backup. Their units
// may have had other inputs, unless the log has recorded them. `metacomm takeover` also gives up records, and
// its master may die before this point, so every later master begins such a generation.
void ExperimentGuard::BeginLaunchGeneration() {
  const LogState& state = log_.state();
  if (state.FindLaunchGeneration() == nullptr || state.takeover_count > 0) {
    const uint64_t unit_count = state.job ? state.job->unit_count : 0;
    RangeSet units(unit_count, INT64_MAX);
    // Release 0.1.0 has recorded neither fingerprints nor inputs.
    if (HashesInputs() && state.fingerprints.contains("")) {
      units.Insert(state.inputs.SelectUnrecorded(0, unit_count)
                       .Subtract(state.saved_units)
                       .Subtract(state.failed_units));
    }
    BeginGeneration({.revision = state.generations.GetRevision(), .discarded_units = std::move(units)});
  }
  InvalidateHeldResults(log_, state.FindLaunchGeneration()->record.id);
}

// Spools may have their results, which the previous master may have computed from changed inputs.
void ExperimentGuard::DiscardUnauditedUnits() {
  const LogState& state = log_.state();
  if (state.unaudited_units.empty()) return;
  if (state.job) BeginGeneration(PlanDiscard(state, state.unaudited_units.Subtract(state.saved_units)));
  log_.AppendUnauditedUnits({});
}

bool ExperimentGuard::HashesInputs() const {
  const Type& type = *ensemble_.input_type;
  return !ensemble_.make_unit_source && (!type.has_fixed_size() || type.size() > 0);
}

void ExperimentGuard::BeginGeneration(GenerationRecord generation) {
  const uint32_t revision = log_.state().generations.GetRevision();
  const bool is_new_revision = generation.revision != revision;
  if (is_new_revision && log_.state().steering.recomputes) {
    files_.stage_files().MarkAllStages();
  } else if (is_new_revision) {
    generation.discarded_units.Insert(
        SelectStageOutcomes(ensemble_, log_.state(), files_.stage_files().changed_stages()));
  }
  if (node_ != nullptr) {
    KeepInputHashes(log_, log_directory_, [&] { node_->BeginGeneration(generation); });
    // The next master discards the outcomes, before the program handles any.
    if (is_new_revision && log_.state().steering.recomputes)
      RunWhenDurable(
          [] { throw RestartRequired("--recompute discards the outcomes of the previous revision"); });
  } else {
    KeepInputHashes(log_, log_directory_, [&] { log_.AppendGeneration(generation); });
  }
  if (is_new_revision) files_.KeepStageFiles(revision);
}

void ExperimentGuard::ApplyRetries() {
  const LogState& state = log_.state();
  for (const RetryRequest& request : std::vector(state.steering.pending_retries)) {
    const RetryPlan plan = PlanRetry(state, request);
    const RangeSet& units = plan.generation.discarded_units;
    const bool has_outcomes =
        !units.Intersect(state.saved_units).empty() || !units.Intersect(state.failed_units).empty();
    const bool changes_handled_outcomes =
        AddsDependentUnits() ? !units.empty() : ensemble_.handle_result && has_outcomes;
    if (node_ != nullptr && changes_handled_outcomes)
      throw RestartRequired("`metacomm retry` discards outcomes that the program has handled");
    if (!plan.skipped_units.empty()) {
      LogMessage(fmt::format("{} units are not retried, because later units were added in response to them",
                             plan.skipped_units.size()));
    }
    BeginGeneration(plan.generation);
  }
}

void ExperimentGuard::ResolveSavedResults() {
  const LogState& state = log_.state();
  if (const std::optional<RetryRequest> retry = upgrade::MakeRewriteRetry(state))
    BeginGeneration(PlanRetry(state, *retry).generation);
  DisputeInterruptedChecks(log_, environment_id_);
  ApplyTolerance(log_, context_.job.result_tolerance);
  if (state.steering.acceptance_id != 0) {
    if (HasFailedResume(state.contexts, environment_id_)) {
      // A check does not show which stages depend on the cause.
      files_.stage_files().MarkAllStages();
      revisions_.BeginRevision();
    }
    if (RangeSet units = SelectResultsOfFailedResumes(state.contexts);
        !units.empty() && revisions_.accepts_master_changes())
      BeginGeneration(PlanDiscard(state, std::move(units)));
  }
  // After a site has failed in this launch, the others finish the job, whose end refuses its results.
  const bool continues_launch = log_.epoch() != state.launch_epoch &&
                                std::ranges::none_of(state.contexts.contexts(), [&](const auto& entry) {
                                  const ContextRecord& record = entry.second.record;
                                  return record.verdict == ContextVerdict::kFailed &&
                                         !entry.second.units.empty() &&
                                         (record.is_resume || record.epoch < state.launch_epoch);
                                });
  if (!continues_launch && (!state.steering.recomputes || !revisions_.accepts_master_changes()))
    RefuseDisputedResults(state.contexts, IsStudy());
  if (state.steering.recomputes) {
    RangeSet units(0, state.job.value().unit_count);
    units.Erase(state.generations.SelectUnitsOfRevision(units, state.generations.GetRevision()));
    units.Insert(AssessCompleteness(state).disputed_units);
    if (!units.empty()) BeginGeneration(PlanDiscard(state, std::move(units)));
    revisions_.RecordRecomputation(environment_id_);
  }
  for (const SiteDescription& site : context_.job.sites) {
    if (!IsSiteRetried(state.contexts, site.name)) continue;
    revisions_.ForgetSite(site.name);
    files_.ForgetSite(site.name);
  }
}

void ExperimentGuard::Start(MasterNode& node, MasterEnvironment& environment) {
  contexts_.emplace(context_, environment_id_, log_, node, environment, scheduler_, files_.monitor(),
                    files_.site_files(), std::bind_front(&ExperimentGuard::RunWhenDurable, this),
                    std::bind_front(&ExperimentGuard::BeginGeneration, this), ensemble_.decode_file);
  node_ = &node;
  environment_ = &environment;
  if (!files_.removed_path().empty() && !AssessCompleteness(log_.state()).missing_units.empty())
    contexts_->checker().HandleChangedPath(context_.job.origin_site,
                                           {"the removed file " + files_.removed_path(), true});
  if (ensemble_.handle_job_commit) RunWhenDurable(ensemble_.handle_job_commit);
  if (!ensemble_.make_unit_source) earlier_inputs_ = log_.state().inputs;
  audit_order_ = ChooseAuditOrder();
  is_audit_pending_ =
      audit_order_ != AuditOrder::kConcurrent && !earlier_inputs_.ListHashes(0, UINT64_MAX).empty();
  if (is_audit_pending_ && audit_order_ == AuditOrder::kBeforeSaving) unaudited_inputs_.SelectStartedUnits();
  if (files_.monitor().has_side_effects()) node.scheduler().RecordSideEffects();
  // This master records inputs before its audit has ended.
  if (const uint64_t version = earlier_inputs_.verified_version; version != 0 && version != input_version_)
    log_.AppendInputs({.verified_version = 0});
}

bool ExperimentGuard::HandleMessage(uint16_t gateway_index, const Message& message) {
  const auto* envelope = std::get_if<SiteEnvelope>(&message);
  if (envelope == nullptr || envelope->session.index != kAdmissionSessionIndex) return false;
  const Message contents = DecodeMessage(envelope->tail);
  if (const auto* result = std::get_if<ContextResult>(&contents)) {
    // The unit's last run may read them at a site that has no marks of their writer.
    if (const auto* context = log_.state().contexts.FindContext(result->context_id);
        context != nullptr && !result->output_paths.empty()) {
      const std::filesystem::path directory = context->record.working_directory;
      std::vector<ObservedFile> outputs;
      outputs.reserve(result->output_paths.size());
      for (const std::string& path : result->output_paths)
        outputs.push_back({ObservedFile::Kind::kOutput, directory / path});
      CheckMasterFiles(outputs);
    }
    contexts().checker().HandleResult(*result);
    return true;
  }
  const auto* request = std::get_if<AdmissionRequest>(&contents);
  if (request == nullptr) ThrowUnexpectedMessage(contents, "a gateway");
  EnsembleDescription current{.hash = description_hash_};
  current.SetGeneration(log_.state().generations.GetGeneration());
  // The worker asks again when it gets the current description.
  if (request->ensemble_hash != current.hash) return true;
  if (const auto conflict = request->fingerprint.find(kConflictComponent);
      conflict != request->fingerprint.end())
    RefuseRunningUnits(conflict->second);
  const SiteIndex site = envelope->session.gateway.site;
  std::optional<AdmissionVerdict> early_verdict = CheckEnvironment(site, *request);
  if (!early_verdict) early_verdict = RequestSiteFiles(site, *request);
  if (!early_verdict && request->changed_files && MustCompareSite(site)) {
    // The worker asks again in the new revision.
    if (const auto comparison = files_.CompareSiteInputs(site, *request); !comparison.differences.empty()) {
      HandleChangedFiles(comparison);
      return true;
    }
  }
  AdmissionVerdict verdict = early_verdict ? *early_verdict : CheckWorkerCode(site, *request);
  if (verdict.kind == AdmissionVerdict::Kind::kAdmitted) {
    verdict.message = worker_directories_.AdmitWorker(site, *request);
    if (verdict.message.empty())
      verdict.message = contexts().checker().AdmitContext(site, *request).value_or("");
    if (!verdict.message.empty())
      verdict.kind =
          request->is_added ? AdmissionVerdict::Kind::kRejected : AdmissionVerdict::Kind::kExcluded;
  }
  if (verdict.kind == AdmissionVerdict::Kind::kAdmitted && RecordsEnvironment(*request)) {
    if (const auto record = environments_.AdmitWorker(site, *request, log_.epoch()))
      log_.AppendEnvironment(*record);
  }
  for (const auto& [id, context] : log_.state().contexts.contexts()) {
    if (context.record.site == context_.job.sites.at(site).name)
      verdict.min_generation = std::max(verdict.min_generation, context.record.min_generation);
  }
  RunWhenDurable([this, gateway_index, session = envelope->session, verdict] {
    environment_->Send(gateway_index, SiteEnvelope{session, false, false, EncodeMessage(verdict).Join()});
  });
  return true;
}

AdmissionVerdict ExperimentGuard::CheckWorkerCode(SiteIndex site, const AdmissionRequest& request) {
  const LogState& state = log_.state();
  std::vector<std::string> differences = files_.CompareStagedComponents(site, request.fingerprint);
  const StageChanges changes =
      IsStudy() ? CompareStageWorker(ensemble_, state, environments_, context_.job.sites.at(site).name,
                                     request, std::bind_front(&InputFileGuard::SelectStageVariables, &files_))
                : StageChanges();
  if (state.steering.acceptance_id == 0)
    std::ranges::copy(changes.differences, std::back_inserter(differences));
  // Once the log has the new code, no later master would find the change.
  return revisions_.CheckWorker(site, request, differences, [&] {
    if (!changes.outdated_units.empty()) BeginGeneration(PlanDiscard(state, changes.outdated_units));
  });
}

// A stage may have ended, so that none of its members reads the site's files again.
bool ExperimentGuard::MustCompareSite(SiteIndex site) const {
  const LogState& state = log_.state();
  return IsStudy() && state.steering.acceptance_id != 0 && !state.steering.recomputes &&
         !revisions_.HasAcceptedSite(context_.job.sites.at(site).name) && HasSavedResults(state, site);
}

std::optional<AdmissionVerdict> ExperimentGuard::RequestSiteFiles(SiteIndex site,
                                                                  const AdmissionRequest& request) const {
  if (request.changed_files || request.is_added || !MustCompareSite(site)) return std::nullopt;
  std::vector<ObservedFile> files = files_.ListSiteInputs(site);
  if (files.empty()) return std::nullopt;
  return AdmissionVerdict{.request_id = request.ComputeId(),
                          .kind = AdmissionVerdict::Kind::kFilesRequested,
                          .files = std::move(files)};
}

bool ExperimentGuard::AwaitsSite(SiteIndex site) const {
  const SiteDescription& description = context_.job.sites.at(site);
  return MustCompareSite(site) && description.worker_count > 0 && !description.IsRetired() &&
         !log_.state().steering.IsSiteDraining(site) && !revisions_.rejections().contains(site);
}

std::string ExperimentGuard::DescribeAwaitedSite() const {
  for (size_t site = 0; site < context_.job.sites.size(); ++site) {
    if (!AwaitsSite(site)) continue;
    return fmt::format(
        "waiting for a worker of site {0} to compare its programs and files with those of its saved results; "
        "`metacomm drain DIR --site {0}` keeps them without that",
        context_.job.sites[site].name);
  }
  return "";
}

// `preflight` resumes a trial with the workers of another site.
bool ExperimentGuard::RecordsEnvironment(const AdmissionRequest& request) const {
  return request.launch_environment && !context_.job.measures_links;
}

std::optional<AdmissionVerdict> ExperimentGuard::CheckEnvironment(SiteIndex site,
                                                                  const AdmissionRequest& request) {
  using enum EnvironmentChecker::Decision::Kind;
  if (!RecordsEnvironment(request)) return std::nullopt;
  EnvironmentChecker::Decision decision = environments_.CheckWorker(site, request);
  // Within a revision, a site gets its recorded values.
  const auto record = log_.state().environments.find(context_.job.sites.at(site).name);
  if (IsStudy() && record != log_.state().environments.end() &&
      (decision.kind == kBeginRevision || record->second.revision < log_.state().generations.GetRevision())) {
    if (std::string refusal =
            RefuseUnnamedVariables(ensemble_, context_.job, log_.state(), environments_, site, request);
        !refusal.empty())
      decision = {kRefuse, std::move(refusal)};
  }
  if (decision.kind == kBeginRevision) {
    revisions_.BeginRevision();
    decision = environments_.CheckWorker(site, request);
  }
  if (decision.kind == kAdmit && files_.monitor().has_side_effects())
    decision = environments_.CheckUnrestoredWorker(site, request);
  if (decision.kind == kAdmit) return std::nullopt;
  if (decision.kind == kRefuse && !request.is_added) RefuseRun(decision.message);
  if (decision.kind == kRefuse) LogMessage(decision.message);
  return AdmissionVerdict{.request_id = request.ComputeId(),
                          .kind = decision.kind == kRestart ? AdmissionVerdict::Kind::kOtherEnvironment
                                                            : AdmissionVerdict::Kind::kRejected,
                          .revision = log_.state().generations.GetRevision(),
                          .message = decision.message,
                          .environment_id = decision.environment_id};
}

void ExperimentGuard::CheckNewCode(const CodeScanner& scan_new_code, CodeScanner scan_all_code) {
  const EnvironmentChecker::Decision decision =
      environments_.CheckNewCode(scan_new_code, std::move(scan_all_code));
  if (decision.kind == EnvironmentChecker::Decision::Kind::kRefuse) RefuseRun(decision.message);
}

// Results that are on their way may have used the same files.
void ExperimentGuard::RefuseRunningUnits(const std::string& message) {
  const LogState& state = log_.state();
  if (node_ != nullptr) {
    const RangeSet units(0, state.job.value().unit_count);
    BeginGeneration({.revision = state.generations.GetRevision(),
                     .discarded_units = units.Subtract(state.saved_units).Subtract(state.failed_units)});
  }
  RefuseRun(message);
}

void ExperimentGuard::HandleChangedFiles(const InputFileGuard::Comparison& comparison) {
  const uint32_t revision = log_.state().generations.GetRevision();
  if (comparison.is_between_sites) RefuseRunningUnits(comparison.differences.front());
  if (comparison.is_accepted && IsStudy()) revisions_.BeginFurtherRevision();
  if (comparison.is_accepted) revisions_.BeginRevision();
  if (log_.state().generations.GetRevision() == revision)
    RefuseRunningUnits(FormatRefusal(comparison.differences, revision, IsStudy()));
}

BatchDecision ExperimentGuard::CheckBatchFiles(const ResultBatch& batch) {
  for (const ObservedFile& file : Deserialize<std::vector<ObservedFile>>(batch.observation)) {
    if (file.kind != ObservedFile::Kind::kPendingAdmission) continue;
    // The code of an earlier launch would use up the acceptance of the code that has replaced it.
    if (log_.state().steering.acceptance_id != 0 &&
        batch.generation < log_.state().FindLaunchGeneration()->record.id)
      return BatchDecision::kDiscard;
    auto request = Deserialize<AdmissionRequest>(SharedBytes::Copy(AsBytes(file.path)));
    request.host = batch.host;
    if (CheckWorkerCode(batch.site, request).kind != AdmissionVerdict::Kind::kAdmitted)
      return BatchDecision::kDiscard;
  }
  ContextChecker& checker = contexts().checker();
  // A new revision makes the batch stale. The monitor reports each change once.
  while (log_.state().SelectStaleUnits(batch) != batch.units) {
    const bool can_repeat_unit = checker.CanRepeatUnit(batch.site);
    InputFileMonitor::BatchContext batch_context{.can_repeat_unit = can_repeat_unit,
                                                 .defers_changes = can_repeat_unit,
                                                 .precedes_check = checker.PrecedesFileCheck(batch)};
    if (const auto* context = log_.state().contexts.FindContext(batch.context_id)) {
      batch_context.is_new = context->record.is_resume && !context->record.IsTrusted();
      batch_context.working_directory = context->record.working_directory;
    }
    if (ensemble_.list_first_unit_paths)
      batch_context.list_first_unit_paths =
          std::bind_front(std::cref(ensemble_.list_first_unit_paths), batch.units.front());
    const InputFileGuard::Comparison comparison = files_.AddBatchFiles(batch, batch_context);
    if (comparison.is_pending) return BatchDecision::kHold;
    // The user may have corrected the site since an earlier launch.
    if (comparison.is_between_sites && batch.generation < log_.state().FindLaunchGeneration()->record.id)
      return BatchDecision::kDiscard;
    if (!comparison.differences.empty()) {
      const std::string rejection =
          fmt::format("an added worker on host {} was turned away, because it differs from the job in: {}",
                      batch.host, comparison.differences.front());
      if (!comparison.is_accepted && std::cmp_greater_equal(batch.rank, context_.job.GetWorldSize()) &&
          worker_directories_.RejectDirectories(batch.site, batch.host, rejection)) {
        LogMessage(rejection);
        // Its workers then ask for admission again.
        BeginGeneration({.revision = log_.state().generations.GetRevision()});
        return BatchDecision::kDiscard;
      }
      HandleChangedFiles(comparison);
      break;
    }
    if (comparison.path_change) checker.HandleChangedPath(batch.site, *comparison.path_change);
    if (comparison.has_changed_listing) checker.HandleChangedListing(batch.site);
    if (comparison.is_applied) break;
    if (!comparison.path_change && !comparison.has_changed_listing) return BatchDecision::kDiscard;
    if (const BatchDecision decision = checker.CheckBatch(batch); decision != BatchDecision::kAppend)
      return decision;
  }
  return BatchDecision::kAppend;
}

void ExperimentGuard::CheckMasterFiles(const std::vector<ObservedFile>& files) {
  for (auto comparison = files_.AddMasterFiles(files); !comparison.differences.empty();
       comparison = files_.AddMasterFiles(files))
    HandleChangedFiles(comparison);
}

void ExperimentGuard::RunWhenDurable(std::function<void()> action) {
  pending_actions_.push_back({log_.state().end_position, std::move(action)});
  HandleCommit(log_.commit_point().position);
}

void ExperimentGuard::HandleCommit(uint64_t sequence) {
  while (!pending_actions_.empty() && pending_actions_.front().sequence <= sequence) {
    const std::function<void()> action = std::move(pending_actions_.front().action);
    pending_actions_.pop_front();
    action();
  }
}

void ExperimentGuard::RecordInputs(const std::vector<InputBlock>& inputs) {
  if (!HashesInputs()) return;
  if (is_audit_pending_ && audit_order_ == AuditOrder::kBeforeSaving)
    return unaudited_inputs_.AddInputs(inputs, hasher_);
  const InputsRecord record{.hashes = hasher_.HashNewInputs(inputs, log_.state())};
  if (!record.hashes.empty()) log_.AppendInputs(record);
}

void ExperimentGuard::RecordAuditEnd() {
  is_audit_pending_ = false;
  unaudited_inputs_.AcceptInputs();
  RecordInputVersion();
}

void ExperimentGuard::RecordInputVersion() {
  RecordHashAbi(log_, hash_abi_);
  if (log_.state().inputs.verified_version != input_version_)
    log_.AppendInputs({.verified_version = input_version_});
}

std::vector<std::string> ExperimentGuard::ListRejections() const {
  std::vector<std::string> rejections;
  for (const auto& [site, rejection] : revisions_.rejections()) rejections.push_back(rejection);
  return rejections;
}

bool ExperimentGuard::MakeAuditedInput(uint64_t unit_id, Bytes& output) const {
  ensemble_.make_input(unit_id, output);
  if (!ensemble_.get_withholding_reason || ensemble_.get_withholding_reason(output).empty()) return true;
  if (earlier_inputs_.verified_version == ensemble_.input_version) return false;
  // The skipped hash could hide a change that preceded this start, of this unit or another one.
  throw RunStopped(
      JobState::kError, ErrorCode::kCorruption,
      fmt::format("the input of unit {} was modified before it had been compared with that of the "
                  "earlier run; resume the run again",
                  unit_id));
}

InputAudit ExperimentGuard::MakeInputAudit() const {
  return {earlier_inputs_.ListHashes(0, UINT64_MAX),
          [this, hasher = hasher_](uint64_t unit_id, Bytes& output) mutable {
            if (!MakeAuditedInput(unit_id, output)) return false;
            if (const ByteView input = hasher.NormalizeInput(output); input.data() != output.data())
              output.assign(input.begin(), input.end());
            return true;
          },
          unaudited_inputs_.started_units()};
}

AuditOrder ExperimentGuard::ChooseAuditOrder() const {
  if (!revisions_.accepts_master_changes() && earlier_inputs_.verified_version == input_version_)
    return AuditOrder::kConcurrent;
  const JobRecord& job = log_.state().job.value();
  return AddsDependentUnits() || job.round_ends.front() < job.unit_count ? AuditOrder::kBeforeLeasing
                                                                         : AuditOrder::kBeforeSaving;
}

bool ExperimentGuard::AddsDependentUnits() const {
  return ensemble_.plan_next_round || !log_.state().dependent_units.empty();
}

void ExperimentGuard::RecordAddition(const AdditionRecord& addition) {
  const uint64_t stored_count = log_.state().job.value().unit_count;
  if (addition.end_unit <= stored_count) return;
  if (log_.state().steering.unit_limit != 0)
    RefuseRun("the program adds units, so the job can have no limit; remove it with `metacomm limit --undo`");
  // A retry would skip the units from which these were planned.
  ApplyRetries();
  log_.AppendAddition({addition.kind, stored_count, addition.end_unit});
}

void ExperimentGuard::RecordExtendedTable(const ExtendedTable& table) {
  CheckUnitCount(table.unit_count);
  JobRecord job = log_.state().job.value();
  job.unit_count = table.unit_count;
  job.round_ends = {table.unit_count};
  job.attributes = table.attributes;
  log_.AppendJob(job);
  // The earlier rows have the same inputs in both versions.
  if (std::exchange(input_version_, table.input_version) == log_.state().inputs.verified_version)
    RecordInputVersion();
}

void ExperimentGuard::HandleChangedInputs(const InputsChanged& change) {
  node_ = nullptr;
  // Some may have failed with a changed input.
  DiscardUnauditedUnits();
  const LogState& state = log_.state();
  if (!revisions_.accepts_master_changes()) {
    RefuseRun(FormatRefusal({change.what()}, state.generations.GetRevision()) +
              (AddsDependentUnits() ? ", which computes those units and all later rounds again"
               : ensemble_.recomputes_changed_inputs ? ", which computes those units again"
                                                     : ""));
  }
  revisions_.BeginRevision();
  if (AddsDependentUnits() || ensemble_.recomputes_changed_inputs) {
    // The program, or the export, pairs each result with the current input.
    BeginGeneration(PlanDiscard(state, change.units));
  } else {
    log_.AppendInputs({.forgotten_units = change.units});
  }
  throw RestartRequired(
      fmt::format("revision {} has other {}", state.generations.GetRevision(), change.what()));
}

}  // namespace metacomm
