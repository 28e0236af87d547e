#include "ensemble/master/contexts/context_checker.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "ensemble/context/environment.h"
#include "ensemble/master/contexts/failed_contexts.h"
#include "result_log/state/completeness.h"

namespace metacomm {
namespace {

// For a worker to start, and for the messages.
constexpr Duration kResponseTimeout = 10s;
// Bounds the cost of a variable that differs for every worker.
constexpr size_t kMaxNewContextsPerSite = 64;
constexpr Duration kUpdateInterval = 20ms;
constexpr size_t kMaxListedComponentCount = 12;
constexpr const char* kUnobservedFiles = "any file that its units read unobserved";

using enum ContextVerdict;

bool IsVariable(const std::string& difference) { return difference.starts_with('$'); }

std::string DescribeContext(const ContextRecord& record, const std::string& predicate,
                            std::span<const std::string> differences) {
  const size_t count = std::min(differences.size(), kMaxListedComponentCount);
  return fmt::format(
      "{}site {} (host {}) {}. It differs in {}{}",
      record.is_resume && !record.has_changed_files ? "this resume at " : "", record.site, record.host,
      predicate, fmt::join(differences.first(count), ", "),
      count < differences.size() ? fmt::format(" and {} more", differences.size() - count) : "");
}

}  // namespace

ContextChecker::ContextChecker(const JobDescription& job, ResultLog& log, Environment& environment,
                               const SiteFileComparator& site_files, uint32_t master_environment_id,
                               ResultFileDecoder decode_file)
    : job_(job),
      log_(log),
      environment_(environment),
      site_files_(site_files),
      master_environment_id_(master_environment_id),
      decode_file_(std::move(decode_file)),
      was_finished_(AssessCompleteness(log.state()).missing_units.empty()),
      checked_revision_(log.state().generations.GetRevision()) {
  for (const auto& [id, context] : history().contexts()) {
    if (const auto unit_id = context.record.GetRepeatedUnit()) repeated_units_[id] = *unit_id;
  }
  if (repeated_units_.empty() || log.epoch() == log.state().launch_epoch) return;
  for (const auto& [id, context] : history().contexts()) inherited_context_ids_.insert(id);
}

void ContextChecker::AppendRecord(ContextRecord record) {
  record.has_repeated_unit = repeated_units_.contains(record.id);
  if (record.has_repeated_unit) record.difference = static_cast<double>(repeated_units_.at(record.id));
  log_.AppendContext(record);
}

bool ContextChecker::IsUnobserved(const ContextRecord& record) const {
  return environment_.GetSiteView(FindSite(record).value_or(job_.master_site)).is_unobserved;
}

std::optional<SiteIndex> ContextChecker::FindSite(const ContextRecord& record) const {
  const auto site = std::ranges::find(job_.sites, record.site, &SiteDescription::name);
  return site == job_.sites.end() ? std::nullopt : std::optional<SiteIndex>(site - job_.sites.begin());
}

bool ContextChecker::ExceedsContextLimit(const std::string& site_name, const Fingerprint& environment) {
  std::vector<const ContextRecord*> records;
  for (const auto& [id, context] : history().contexts()) {
    if (context.record.site == site_name && context.record.epoch == log_.epoch())
      records.push_back(&context.record);
  }
  // A failure shows that such a variable may change results.
  if (records.size() < kMaxNewContextsPerSite ||
      std::ranges::count(records, kFailed, &ContextRecord::verdict) > 0)
    return false;
  std::map<std::string, std::set<std::string>> digests;  // By variable. That of an unset one is empty.
  for (const auto& [name, digest] : environment) digests.try_emplace(name);
  for (const ContextRecord* record : records) {
    for (const auto& [name, digest] : record->environment) digests.try_emplace(name);
  }
  std::vector<std::string> varying_names;
  for (auto& [name, known_digests] : digests) {
    const auto get_digest = [&name = name](const Fingerprint& variables) {
      return variables.contains(name) ? variables.at(name) : std::string();
    };
    for (const ContextRecord* record : records) known_digests.insert(get_digest(record->environment));
    if (known_digests.contains(get_digest(environment))) continue;
    if (known_digests.size() < kMaxNewContextsPerSite / 2) return false;
    varying_names.push_back(name);
  }
  limit_warning_ =
      fmt::format("site {} has workers with over {} values of {}, and the further ones were not checked",
                  site_name, kMaxNewContextsPerSite,
                  varying_names.empty() ? "their variables" : fmt::to_string(fmt::join(varying_names, ", ")));
  return true;
}

std::optional<std::string> ContextChecker::AdmitContext(SiteIndex site, const AdmissionRequest& request) {
  const std::string& site_name = job_.sites.at(site).name;
  const uint32_t id = ComputeContextId(site_name, request.environment);
  running_context_ids_.insert(id);
  const auto* known = history().FindContext(id);
  if (known != nullptr && known->record.verdict != kFailed) {
    ContextRecord record = known->record;
    if (std::exchange(record.master_environment_id, master_environment_id_) != master_environment_id_)
      AppendRecord(record);
    return std::nullopt;
  }
  if (known != nullptr && (known->record.epoch == log_.epoch() || !known->units.empty()))
    return known->record.message;
  auto site_records = history().contexts() | std::views::values |
                      std::views::transform(&ContextHistory::Context::record) |
                      std::views::filter([&](const ContextRecord& other) { return other.site == site_name; });
  if (known == nullptr && ExceedsContextLimit(site_name, request.environment)) return std::nullopt;
  const bool follows_reference = std::ranges::any_of(site_records, [&](const ContextRecord& other) {
    return other.epoch < log_.epoch() && (other.verdict == kReference || other.is_resume);
  });
  const bool is_resume = follows_reference && !request.is_added;
  AppendRecord({.id = id,
                .site = site_name,
                .host = request.host,
                .working_directory = request.working_directory,
                .environment = request.environment,
                .master_environment_id = master_environment_id_,
                .epoch = log_.epoch(),
                .is_resume = is_resume,
                .has_changed_files = known != nullptr && known->record.has_changed_files,
                .has_replaced_file = known != nullptr && known->record.has_replaced_file,
                .is_being_checked = (is_resume || known != nullptr) && CanCompareResults(),
                .min_generation = known != nullptr ? known->record.min_generation : 0});
  return std::nullopt;
}

bool ContextChecker::CanCompareResults() const {
  return std::isfinite(job_.result_tolerance) && !SelectReferenceUnits(log_.state()).empty();
}

BatchDecision ContextChecker::CheckBatch(const ResultBatch& batch) {
  const auto* context = history().FindContext(batch.context_id);
  if (context == nullptr) return BatchDecision::kAppend;
  if (const Generation* launch = log_.state().FindLaunchGeneration();
      launch != nullptr && batch.generation >= launch->record.id) {
    running_context_ids_.insert(batch.context_id);
    RevokeUnobservedContext(*context, batch.site);
  }
  if (!context->record.AwaitsVerdict() || !CanCompareResults() ||
      log_.state().SelectStaleUnits(batch) == batch.units)
    return BatchDecision::kAppend;
  held_context_ids_.insert(batch.context_id);
  // The context's workers may be gone, and others must then compute the units.
  const auto check = checks_.find(batch.context_id);
  const bool is_overdue = check != checks_.end() && check->second.task && check->second.task->id != 0 &&
                          progress_.now > check->second.stage_start_time + 2 * GetStageTimeout(batch.site);
  return is_overdue ? BatchDecision::kDiscard : BatchDecision::kHold;
}

bool ContextChecker::PrecedesFileCheck(const ResultBatch& batch) const {
  const auto generation = file_check_generations_.find(batch.context_id);
  return generation != file_check_generations_.end() && batch.generation < generation->second;
}

void ContextChecker::HandleChangedListing(SiteIndex site) {
  // Units with side effects may have made the change themselves.
  if (!environment_.GetSiteView(site).has_side_effects)
    RevokeTrust(site, log_.epoch(),
                {.description = "the entries of a directory", .is_acceptable = true, .is_listing = true});
}

void ContextChecker::HandleChangedPath(SiteIndex site, const PathChange& change) {
  RevokeTrust(site, UINT64_MAX, change);
}

void ContextChecker::RevokeTrust(SiteIndex site, uint64_t end_epoch, const PathChange& change) {
  for (const auto& [id, context] : history().contexts()) {
    const ContextRecord& record = context.record;
    const bool is_revocable = record.IsTrusted() || (change.is_replacement && record.verdict == kPending);
    if (record.site == job_.sites.at(site).name && is_revocable && record.epoch < end_epoch)
      RevokeContext(context, change);
  }
}

void ContextChecker::RevokeContext(const ContextHistory::Context& context, const PathChange& change) {
  ContextRecord record = context.record;
  record.is_being_checked = context.units.empty() && CanCompareResults();
  record.is_resume |= std::exchange(record.verdict, kPending) == kReference;
  record.has_changed_files = true;
  record.has_replaced_file |= change.is_replacement;
  path_changes_[record.id] = change;
  if (auto check = checks_.extract(record.id)) EndAttempt(record.id, check.mapped());
  ReleaseHeldUnit(record.id);
  record.epoch = log_.epoch();
  AppendRecord(record);
}

// Its files may have been edited since the launch in which it was checked.
void ContextChecker::RevokeUnobservedContext(const ContextHistory::Context& context, SiteIndex site) {
  if (!context.record.IsTrusted() || context.record.epoch >= log_.state().launch_epoch) return;
  const SiteView view = environment_.GetSiteView(site);
  ContextRecord record = context.record;
  // The reference's site would have to repeat a saved unit, which may have side effects.
  if (!view.is_unobserved || record.verdict == kReference || record.is_resume || !CanCompareResults()) return;
  record.verdict = kPending;
  record.epoch = log_.epoch();
  AppendRecord(record);
}

std::vector<std::string> ContextChecker::ListCodeDifferences(const ContextRecord& trusted,
                                                             const ContextRecord& record,
                                                             bool shares_files) const {
  const auto get_code = [&](const std::string& site) {
    const auto entry = log_.state().fingerprints.find(site);
    return entry == log_.state().fingerprints.end() ? Fingerprint() : entry->second.components;
  };
  const Fingerprint trusted_code = get_code(trusted.site);
  const auto digests = trusted_code | std::views::values;
  const std::set<std::string> trusted_digests(digests.begin(), digests.end());
  std::vector<std::string> differences;
  for (const auto& [name, digest] : get_code(record.site)) {
    const auto other = trusted_code.find(name);
    const bool is_new = !digest.empty() && !trusted_digests.contains(digest);
    if (other != trusted_code.end() ? other->second != digest
                                    : is_new && (!shares_files || name.starts_with(kSiteProgramPrefix)))
      differences.push_back(name);
  }
  return differences;
}

std::vector<std::string> ContextChecker::ListDifferences(const ContextRecord& trusted,
                                                         const ContextRecord& record) const {
  std::vector<std::string> differences;
  // Units use different files, so one that only this site has used says nothing if both have the same ones.
  const bool shares_files = trusted.SharesFiles(record);
  // A revision fixes the files of one site.
  if (trusted.site != record.site) {
    differences = ListCodeDifferences(trusted, record, shares_files);
    if (environment_.HaveDifferentFiles(trusted.site, record.site, shares_files))
      differences.emplace_back("the files that units read");
  }
  Fingerprint unequal_variables;
  std::ranges::set_symmetric_difference(trusted.environment, record.environment,
                                        std::inserter(unequal_variables, unequal_variables.end()));
  std::ranges::copy(unequal_variables | std::views::keys, std::back_inserter(differences));
  if (differences.empty() && ((!shares_files && IsUnobserved(record)) ||
                              (IsUnobserved(trusted) && trusted.epoch < log_.state().launch_epoch)))
    differences.emplace_back(kUnobservedFiles);
  return differences;
}

// Returns the differences from the most similar trusted context. They are complete once it has a result.
std::vector<std::string> ContextChecker::CompareWithTrusted(const ContextHistory::Context& context) const {
  if (context.record.has_changed_files) {
    const auto entry = path_changes_.find(context.record.id);
    return {entry != path_changes_.end() ? entry->second.description : "the files that units find"};
  }
  std::optional<std::vector<std::string>> fewest;
  for (const auto& [id, other] : history().contexts()) {
    if (!other.record.IsTrusted()) continue;
    auto differences = ListDifferences(other.record, context.record);
    if (!fewest || differences.size() < fewest->size()) fewest = std::move(differences);
  }
  // A trial of `preflight` is resumed only if the results differ. The files of a context that has failed are
  // unknown while its batches are held.
  const bool must_reproduce = IsPreflightResume() || context.record.min_generation != 0;
  if (fewest && !(fewest->empty() && must_reproduce)) return *fewest;
  return {"an unknown way"};
}

void ContextChecker::SelectReferenceContext(bool has_round_ended) {
  if (!SelectReferenceUnits(log_.state()).empty()) return;
  const SiteDescription& master_site = job_.sites[job_.master_site];
  for (const bool is_any_site : {false, has_round_ended || master_site.worker_count == 0}) {
    for (const auto& [id, context] : history().contexts()) {
      if (context.record.verdict != kPending || context.units.empty() ||
          (!is_any_site && context.record.site != master_site.name)) {
        continue;
      }
      ReleaseHeldUnit(id);
      ContextRecord record = context.record;
      record.verdict = kReference;
      record.message.clear();
      // A retry has discarded all results with which these have agreed.
      for (const auto& [other_id, other] : history().contexts()) {
        ContextRecord other_record = other.record;
        other_record.verdict = kPending;
        if (other.record.IsTrusted()) AppendRecord(other_record);
      }
      AppendRecord(record);
      return;
    }
  }
}

// A master that has computed nothing has only the time that an earlier one has recorded.
Duration ContextChecker::GetUnitTime(SiteIndex site) const {
  Duration unit_time = environment_.GetSiteView(site).unit_time;
  for (const auto& [id, context] : history().contexts()) {
    if (unit_time == 0s) unit_time = context.record.unit_time;
  }
  return unit_time;
}

// The worker finishes its running unit first, and the site may be slower than its mean.
Duration ContextChecker::GetStageTimeout(SiteIndex site) const {
  return kResponseTimeout + 4 * GetUnitTime(site);
}

bool ContextChecker::CanRepeatUnit(SiteIndex site) const {
  // Batches arrive before the first Update too.
  const RangeSet open_units = progress_.open_units.empty()
                                  ? GetRoundUnits(log_.state().job.value(), log_.state().job->unit_count)
                                  : progress_.open_units;
  return !environment_.GetSiteView(site).has_side_effects &&
         !SelectReferenceUnits(log_.state()).Intersect(open_units).empty();
}

void ContextChecker::RecordUnchecked(ContextRecord record, const Check& check, const std::string& reason) {
  const std::string message =
      DescribeContext(record, "was not checked, because " + reason, check.differences);
  const bool is_new = std::exchange(record.message, message) != message ||
                      record.verdict != history().FindContext(record.id)->record.verdict;
  const bool has_other_files =
      !record.has_changed_files && !std::ranges::all_of(check.differences, IsVariable);
  if (!record.has_replaced_file && !(has_other_files && check.HasTriedEnoughUnits() &&
                                     !check.has_peer_failed && !check.uses_held_unit && !check.is_reversed)) {
    if (is_new) AppendRecord(record);
    return;
  }
  record.difference = INFINITY;
  RecordFailure(std::move(record));
}

void ContextChecker::RecordAgreement(ContextRecord record) {
  record.has_changed_files = record.has_replaced_file = record.is_being_checked = record.has_repeated_unit =
      false;
  record.verdict = kAgreed;
  AppendRecord(record);
  held_context_ids_.erase(record.id);
  if (const auto path_change = path_changes_.extract(record.id);
      path_change && !path_change.mapped().is_listing) {
    environment_.RevokeAdmissions();
    file_check_generations_[record.id] = log_.state().generations.GetGeneration();
  }
}

void ContextChecker::RecordOutcome(ContextRecord record, const Check& check) {
  const Reproduction::Outcome& outcome = check.reproduction->outcome();
  const uint64_t unit_id = check.task->unit_id;
  const std::string change = fmt::format("changes {} in unit {}", outcome.description, unit_id);
  record.difference = outcome.difference;
  if (outcome.difference > 0) {
    const bool is_saved = check.is_reversed && !check.uses_held_unit;
    std::string predicate = "does not reproduce a saved result: it ";
    if (check.is_reversed) {
      predicate = fmt::format("has {} a result that a checked worker does not reproduce: that worker ",
                              is_saved ? "saved" : "computed");
    }
    record.message = DescribeContext(record, predicate + change, check.differences);
    return RecordFailure(std::move(record), is_saved ? std::optional(unit_id) : std::nullopt);
  }
  if (!check.file_difference.empty()) {
    record.difference = INFINITY;
    record.message = fmt::format("site {} (host {}) fails its check, because {}", record.site, record.host,
                                 check.file_difference);
    return RecordFailure(std::move(record));
  }
  if (!outcome.description.empty()) {
    record.message = DescribeContext(
        record, change + (outcome.is_inconclusive ? ", which may be harmless" : ", which may be rounding"),
        check.differences);
  } else {
    record.message.clear();
  }
  RecordAgreement(std::move(record));
}

void ContextChecker::RecordFailure(ContextRecord record, std::optional<uint64_t> saved_unit_id) {
  if (saved_unit_id) {
    RecordRepetition(record.id, saved_unit_id);
    repeated_units_.erase(record.id);
  }
  const SiteIndex site = FindSite(record).value();
  environment_.RevokeAdmissions();
  record.verdict = kFailed;
  record.epoch = log_.epoch();
  record.master_environment_id = master_environment_id_;
  record.min_generation = log_.state().generations.GetGeneration();
  AppendRecord(record);
  LogMessage(record.message);
  const bool has_other_workers =
      job_.GetWorldSize() - 1 > job_.sites[site].worker_count ||
      std::ranges::any_of(history().contexts() | std::views::values, [&](const auto& other) {
        return other.record.IsTrusted() && other.record.site == record.site;
      });
  const auto path_change = path_changes_.extract(record.id);
  const bool is_accepted =
      log_.state().steering.acceptance_id != 0 && (!path_change || path_change.mapped().is_acceptable);
  const bool is_refused = record.is_resume ? !is_accepted : !has_other_workers;
  // After an accepted resume, the next master begins a revision.
  is_ending_ = is_refused || record.is_resume;
  if (is_ending_) environment_.EndMaster(!is_refused, DescribeRemedy(*history().FindContext(record.id)));
}

bool ContextChecker::AdvanceCheck(const ContextHistory::Context& context) {
  ContextRecord record = context.record;
  const std::optional<SiteIndex> site = FindSite(record);
  // Otherwise it does not matter yet what the context computes.
  const bool has_results = !context.units.empty() || held_context_ids_.contains(record.id);
  const bool is_relevant =
      has_results || (record.master_environment_id == master_environment_id_ &&
                      (record.is_resume || site == job_.master_site || IsPreflightResume()));
  if (!site || !is_relevant) return false;
  Check& check = checks_[record.id];
  if (check.differences.empty()) check.differences = CompareWithTrusted(context);
  if (check.differences.empty()) {
    record.verdict = kAgreed;
    record.is_being_checked = false;
    if (has_results) AppendRecord(record);
    return false;
  }
  const bool needs_unsaved_unit = NeedsUnsavedUnit(record);
  const auto give_up = [&](const std::string& reason) {
    if (std::exchange(record.is_being_checked, false)) AppendRecord(record);
    if (needs_unsaved_unit && (record.has_changed_files || (record.is_resume && progress_.has_round_ended)))
      record.verdict = kUnchecked;
    if (progress_.has_round_ended || record.has_replaced_file || check.HasTriedEnoughUnits() ||
        (needs_unsaved_unit && (record.has_changed_files || record.is_resume)))
      RecordUnchecked(record, check, reason);
    return false;
  };
  if (check.reproduction && check.reproduction->stage() == ReproductionStage::kEnded) {
    if (check.reproduction->outcome().is_compared) {
      ReleaseHeldUnit(record.id);
      RecordOutcome(record, check);
      checks_.erase(record.id);
      return false;
    }
    // The failure may have damaged the held unit's files. The peer, which has computed it once, shows whether
    // it can replace them.
    if (const ContextRecord* peer = check.uses_held_unit ? FindPeer(record) : nullptr) {
      if (IsBusy(peer->id)) return true;
      check.reproduction.reset();
      check.task->context_id = peer->id;
      check.task->stage = ReproductionStage::kFirst;
      check.tests_replacement = true;
    } else {
      FailAttempt(record.id, check);
    }
  }
  // The unit has been saved meanwhile, or the first side effect has been seen.
  if (check.task && (check.uses_held_unit ? FindHeldUnit(record.id) == nullptr
                                          : needs_unsaved_unit && FindHeldUnit(record.id) != nullptr))
    EndAttempt(record.id, check);
  if (!check.task) {
    const std::string reason = BeginAttempt(context, check);
    if (!check.task) return reason.empty() || give_up(reason);
  }
  if (ContinueAttempt(context, check)) return true;
  if (check.uses_held_unit || check.task->context_id != record.id) {
    running_context_ids_.erase(check.task->context_id);
    EndAttempt(record.id, check);
    return true;
  }
  if (CanReverseCheck(context, check)) {
    EndAttempt(record.id, check);
    check.is_reversed = true;
    check.peer_input.reset();
    return true;
  }
  // Its batches stay held, and no saved result is in doubt unless it has some.
  if (!context.units.empty() || !record.AwaitsVerdict() ||
      record.master_environment_id == master_environment_id_)
    RecordUnchecked(record, check, "none of its workers has answered");
  return false;
}

// Whether the job has run in no context that a master with this environment has admitted.
bool ContextChecker::IsNewEnvironment() const {
  return std::ranges::none_of(history().contexts() | std::views::values, [&](const auto& context) {
    return context.record.master_environment_id == master_environment_id_ &&
           context.record.verdict != kFailed;
  });
}

// A resume that has nothing to compute would otherwise end before any worker has shown its context.
bool ContextChecker::IsAwaitingWorker() {
  if (IsPreflightResume()) {
    return std::ranges::none_of(history().contexts() | std::views::values,
                                [&](const auto& context) { return context.record.epoch == log_.epoch(); });
  }
  if (!was_finished_ || !IsNewEnvironment()) return false;
  if (SelectReferenceUnits(log_.state()).Intersect(progress_.open_units).empty()) return false;
  if (!worker_deadline_) worker_deadline_ = progress_.now + kResponseTimeout;
  return progress_.now < *worker_deadline_ && CanRepeatUnit(job_.master_site);
}

std::string ContextChecker::GetResumeWarning() const {
  if (!worker_deadline_ || !IsNewEnvironment()) return limit_warning_;
  return "the results were saved with other environment variables, and no unit was computed again to compare";
}

bool ContextChecker::Update(uint64_t open_unit_count, bool has_round_ended, TimePoint now) {
  if (is_ending_) return true;
  if (!has_round_ended && now < next_update_time_) return false;
  next_update_time_ = now + kUpdateInterval;
  progress_ = {GetRoundUnits(log_.state().job.value(), open_unit_count), has_round_ended, now};
  if (std::exchange(checked_revision_, log_.state().generations.GetRevision()) != checked_revision_) {
    checks_.clear();
    held_units_.clear();
    held_results_.clear();
    input_request_.reset();
    reference_.reset();
    requested_units_ = {};
    is_loading_reference_ = false;
  }
  ProbeInheritedTasks();
  if (std::isinf(job_.result_tolerance)) return false;
  SelectReferenceContext(has_round_ended);
  UpdateHeldUnits();
  // A replay has yet to reach the round of the reference.
  if (const RangeSet units = SelectReferenceUnits(log_.state());
      units.empty() || units.front() >= open_unit_count)
    return false;
  bool must_wait = has_round_ended && IsAwaitingWorker();
  for (const auto& [id, context] : history().contexts()) {
    if (context.record.verdict == kPending && !is_ending_) must_wait |= AdvanceCheck(context);
    if (context.record.verdict != kReference || context.record.unit_time > 0s) continue;
    ContextRecord record = context.record;
    record.unit_time = environment_.GetSiteView(FindSite(record).value_or(job_.master_site)).unit_time;
    if (record.unit_time > 0s) AppendRecord(record);
  }
  return must_wait || is_ending_;
}

}  // namespace metacomm
