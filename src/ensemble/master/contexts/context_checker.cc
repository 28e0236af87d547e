#include "ensemble/master/contexts/context_checker.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "ensemble/context/environment.h"
#include "ensemble/master/contexts/context_differences.h"
#include "ensemble/master/contexts/reference_units.h"
#include "result_log/state/completeness.h"

namespace metacomm {
namespace {

constexpr Duration kUpdateInterval = 20ms;

using enum ContextVerdict;

}  // namespace

ContextChecker::ContextChecker(const JobDescription& job, ResultLog& log, CheckEnvironment& environment,
                               const SiteFileComparator& site_files, uint32_t master_environment_id,
                               ResultFileDecoder decode_file)
    : registry_(job, log, environment, master_environment_id),
      held_units_(registry_, std::move(decode_file)),
      services_{registry_,
                held_units_,
                loader_,
                site_files,
                [this](uint32_t context_id) {
                  return std::ranges::any_of(
                      checks_, [&](const auto& entry) { return entry.second.Occupies(context_id); });
                },
                AssessCompleteness(log.state()).missing_units.empty()},
      checked_revision_(log.state().generations.GetRevision()) {}

ContextCheck& ContextChecker::GetCheck(uint32_t context_id) {
  return checks_.try_emplace(context_id, context_id, services_).first->second;
}

const ContextCheck* ContextChecker::FindCheck(uint32_t context_id) const {
  const auto check = checks_.find(context_id);
  return check != checks_.end() ? &check->second : nullptr;
}

std::optional<std::string> ContextChecker::AdmitContext(SiteIndex site, const AdmissionRequest& request) {
  const std::string& site_name = registry_.job().sites.at(site).name;
  const uint32_t id = ComputeContextId(site_name, request.environment);
  registry_.SetRunning(id);
  const auto* known = registry_.FindContext(id);
  if (known != nullptr && known->record.verdict != kFailed) {
    ContextRecord record = known->record;
    record.master_environment_id = registry_.master_environment_id();
    if (record.verdict == kUnchecked) record.verdict = kPending;
    if (record.master_environment_id != known->record.master_environment_id ||
        record.verdict != known->record.verdict)
      registry_.AppendRecord(record);
    return std::nullopt;
  }
  if (known != nullptr && (known->record.epoch == registry_.epoch() || !known->units.empty()))
    return known->record.message;
  auto site_records = registry_.contexts() | std::views::values |
                      std::views::transform(&ContextHistory::Context::record) |
                      std::views::filter([&](const ContextRecord& other) { return other.site == site_name; });
  const bool follows_reference = std::ranges::any_of(site_records, [&](const ContextRecord& other) {
    return other.epoch < registry_.epoch() && (other.verdict == kReference || other.is_resume);
  });
  const bool is_resume = follows_reference && !request.is_added;
  registry_.AppendRecord(
      {.id = id,
       .site = site_name,
       .host = request.host,
       .working_directory = request.working_directory,
       .environment = request.environment,
       .master_environment_id = registry_.master_environment_id(),
       .epoch = registry_.epoch(),
       .is_resume = is_resume,
       .has_changed_files = known != nullptr && known->record.has_changed_files,
       .has_replaced_file = known != nullptr && known->record.has_replaced_file,
       .is_being_checked = (is_resume || known != nullptr) && registry_.CanCompareResults(),
       .min_generation = known != nullptr ? known->record.min_generation : 0});
  return std::nullopt;
}

BatchDecision ContextChecker::CheckBatch(const ResultBatch& batch) {
  const auto* context = registry_.FindContext(batch.context_id);
  if (context == nullptr) return BatchDecision::kAppend;
  if (const Generation* launch = state().FindLaunchGeneration();
      launch != nullptr && batch.generation >= launch->record.id)
    registry_.SetRunning(batch.context_id);
  if (!context->record.AwaitsVerdict() || !registry_.CanCompareResults() ||
      state().SelectStaleUnits(batch) == batch.units)
    return BatchDecision::kAppend;
  held_units_.SetHeldBatch(batch.context_id, true);
  // The context's workers may be gone, and others must then compute the units.
  return GetCheck(batch.context_id).HasAwaitedResultFor(2 * registry_.GetStageTimeout(batch.site))
             ? BatchDecision::kDiscard
             : BatchDecision::kHold;
}

bool ContextChecker::NeedsHeldUnit(const ContextHistory::Context& context, const ResultBatch& batch) {
  const ContextRecord& record = context.record;
  if (record.verdict != kPending || record.has_changed_files ||
      std::isinf(registry_.job().result_tolerance) || !registry_.FindSite(record) ||
      !GetCheck(record.id).NeedsHeldUnit(batch))
    return false;
  if (!SelectReferenceUnits(state()).empty())
    return (!record.is_resume || registry_.FindPeer(record) != nullptr || registry_.MayGetPeer()) &&
           !CompareWithTrusted(registry_, record).empty();
  // The reference has yet to be selected.
  const SiteDescription& origin_site = registry_.job().sites[registry_.job().origin_site];
  const auto is_candidate = [&](const ContextRecord& other) {
    return other.verdict == kPending && (other.site == origin_site.name || origin_site.worker_count == 0);
  };
  bool has_earlier_candidate = false;
  for (const auto& [id, other] : registry_.contexts()) {
    if (id == record.id || !is_candidate(other.record)) continue;
    if (other.record.SharesFiles(record) && ListContextDifferences(registry_, other.record, record).empty())
      return false;
    has_earlier_candidate |= !other.units.empty();
  }
  return !is_candidate(record) || (has_earlier_candidate && context.units.empty());
}

BatchDecision ContextChecker::CheckHeldUnit(const ResultBatch& batch) {
  return held_units_.CheckBatch(
      batch, [&](const auto& context) { return NeedsHeldUnit(context, batch); },
      services_.study.find_unit_stage);
}

bool ContextChecker::PrecedesFileCheck(const ResultBatch& batch) const {
  const ContextCheck* check = FindCheck(batch.context_id);
  return check != nullptr && check->PrecedesFileCheck(batch);
}

bool ContextChecker::CanRepeatUnit(SiteIndex site) const {
  // Batches arrive before the first Update too.
  const RangeSet open_units = registry_.progress().open_units.empty()
                                  ? GetRoundUnits(state().job.value(), state().job->unit_count)
                                  : registry_.progress().open_units;
  return !registry_.environment().GetSiteView(site).has_side_effects &&
         !SelectReferenceUnits(state()).Intersect(open_units).empty();
}

void ContextChecker::HandleChangedListing(SiteIndex site) {
  // Units with side effects may have made the change themselves.
  if (!registry_.environment().GetSiteView(site).has_side_effects)
    RevokeTrust(site, registry_.epoch(),
                {.description = "the entries of a directory", .is_acceptable = true, .is_listing = true});
}

void ContextChecker::HandleChangedPath(SiteIndex site, const PathChange& change) {
  RevokeTrust(site, UINT64_MAX, change);
}

void ContextChecker::RevokeTrust(SiteIndex site, uint64_t end_epoch, const PathChange& change) {
  for (const auto& [id, context] : registry_.contexts()) {
    const ContextRecord& record = context.record;
    const bool is_revocable =
        record.IsTrusted() ||
        (record.verdict == kPending &&
         (change.is_replacement || (!record.has_changed_files && registry_.HasAgreements(id))));
    if (record.site == registry_.job().sites.at(site).name && is_revocable && record.epoch < end_epoch)
      GetCheck(id).RevokeTrust(change);
  }
}

void ContextChecker::HandleReference(std::optional<CheckedUnit> unit) {
  if (const auto request = loader_.HandleLoadedUnit(unit))
    GetCheck(request->context_id).HandleLoadedUnit(*request, std::move(unit));
}

void ContextChecker::HandleResult(const ContextResult& result) {
  if (result.activity) {
    registry_.HandleActivity(result.context_id, *result.activity);
    bool has_own_task = false;
    for (auto& [id, check] : checks_)
      has_own_task |= check.HandleActivity(result.context_id, *result.activity);
    held_units_.HandleActivity(result.context_id, *result.activity, has_own_task);
  } else if (checked_revision_ == state().generations.GetRevision()) {
    for (auto& [id, check] : checks_) check.HandleResult(result);
  }
}

void ContextChecker::SelectReferenceContext(bool has_round_ended) {
  if (!SelectReferenceUnits(state()).empty()) return;
  const SiteDescription& origin_site = registry_.job().sites[registry_.job().origin_site];
  for (const bool is_any_site : {false, has_round_ended || origin_site.worker_count == 0}) {
    for (const auto& [id, context] : registry_.contexts()) {
      if (context.record.verdict != kPending || context.units.empty() ||
          (!is_any_site && context.record.site != origin_site.name)) {
        continue;
      }
      held_units_.ReleaseUnit(id);
      ContextRecord record = context.record;
      record.verdict = kReference;
      record.message.clear();
      // A retry has discarded all results with which these have agreed.
      for (const auto& [other_id, other] : registry_.contexts()) {
        ContextRecord other_record = other.record;
        other_record.verdict = kPending;
        if (other.record.IsTrusted()) registry_.AppendRecord(other_record);
      }
      registry_.AppendRecord(record);
      return;
    }
  }
}

// Whether the job has run in no context that a master with this environment has admitted.
bool ContextChecker::IsNewEnvironment() const {
  return std::ranges::none_of(registry_.contexts() | std::views::values, [&](const auto& context) {
    return context.record.master_environment_id == registry_.master_environment_id() &&
           context.record.verdict != kFailed;
  });
}

// A resume that has nothing to compute would otherwise end before any worker has shown its context.
bool ContextChecker::IsAwaitingWorker() {
  if (registry_.IsPreflightResume()) {
    return std::ranges::none_of(registry_.contexts() | std::views::values, [&](const auto& context) {
      return context.record.epoch == registry_.epoch();
    });
  }
  if (!services_.was_job_finished || !IsNewEnvironment()) return false;
  if (SelectReferenceUnits(state()).Intersect(registry_.progress().open_units).empty()) return false;
  if (!worker_deadline_) worker_deadline_ = registry_.progress().now + kContextResponseTimeout;
  return registry_.progress().now < *worker_deadline_ && CanRepeatUnit(registry_.job().origin_site);
}

std::string ContextChecker::GetResumeWarning() const {
  if (!worker_deadline_ || !IsNewEnvironment()) return "";
  return "the results were saved with other environment variables, and no unit was computed again to compare";
}

void ContextChecker::RecordUnitTime(ContextRecord record) {
  const SiteIndex site = registry_.FindSite(record).value_or(registry_.job().origin_site);
  record.unit_time = registry_.environment().GetSiteView(site).unit_time;
  if (record.unit_time > 0s) registry_.AppendRecord(record);
}

void ContextChecker::RecordReplaceableRows() {
  if (services_.study.stages == nullptr) return;
  RangeSet used_units, useless_units, rows;
  for (const auto& [id, check] : checks_) check.ListUnits(used_units, useless_units);
  for (const CheckedStage& stage : *services_.study.stages) {
    for (const auto& [unit_id, row] : stage.repeatable_rows) rows.Insert(unit_id);
  }
  registry_.RecordReplaceableRows(rows.Intersect(useless_units).Subtract(used_units));
}

bool ContextChecker::Update(uint64_t open_unit_count, bool has_round_ended, TimePoint now) {
  if (registry_.is_master_ending()) return true;
  if (!has_round_ended && now < next_update_time_) return false;
  next_update_time_ = now + kUpdateInterval;
  registry_.SetProgress({GetRoundUnits(state().job.value(), open_unit_count), has_round_ended, now});
  if (const uint32_t revision = state().generations.GetRevision();
      std::exchange(checked_revision_, revision) != revision) {
    for (auto& [id, check] : checks_) check.Reset();
    held_units_.Reset();
    loader_.Reset();
  }
  held_units_.ProbeInheritedTasks();
  if (std::isinf(registry_.job().result_tolerance)) return false;
  SelectReferenceContext(has_round_ended);
  const bool is_idle = held_units_.RemoveFinishedUnits();
  if (is_idle) SelectReferenceContext(true);
  held_units_.ReleaseUnusedUnits(
      is_idle, [this](const auto& context) { return GetCheck(context.record.id).HasTask(); });
  // A replay has yet to reach the round of the reference.
  if (const RangeSet units = SelectReferenceUnits(state()); units.empty() || units.front() >= open_unit_count)
    return false;
  bool must_wait = has_round_ended && IsAwaitingWorker();
  for (const auto& [id, context] : registry_.contexts()) {
    if (context.record.verdict == kPending && !registry_.is_master_ending())
      must_wait |= GetCheck(id).Advance();
    if (context.record.verdict == kReference && context.record.unit_time == 0s)
      RecordUnitTime(context.record);
  }
  RecordReplaceableRows();
  return must_wait || registry_.is_master_ending();
}

}  // namespace metacomm
