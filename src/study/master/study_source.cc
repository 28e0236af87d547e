#include "study/master/study_source.h"

#include <fmt/format.h>

#include <regex>

#include "base/system/allocator_tuning.h"
#include "ensemble/master/run_stopped.h"
#include "result_log/state/completeness.h"
#include "store/master_store.h"
#include "store/store_location.h"
#include "study/summaries/summary_files.h"

namespace metacomm {
namespace {

// A commit starts a step at once. This covers the sites' changes, and the folds' delays.
constexpr Duration kStepInterval = 100ms;
constexpr size_t kPruningUnitCount = 4096;
// A fold that releases data may follow the last member by a second.
constexpr Duration kStopDelay = 2s;
// The first step, and each burst of results, leave buffers that no other thread can use.
constexpr Duration kTrimInterval = 5s;
constexpr MemberId kFoldMember{UINT32_MAX, 0};

}  // namespace

StudyFileStamp ReadStudyFileStamp(const std::string& output_directory) {
  std::error_code error;
  return std::filesystem::last_write_time(std::filesystem::path(output_directory) / "table.bin", error);
}

StudySource::StudySource(UnitSourceMaster master, PlannerDriver& driver, StudyFileStamp stamp)
    : master_(std::move(master)),
      driver_(driver),
      stamp_(stamp),
      stored_state_(std::make_shared<LogState>(master_.log.state())),
      stage_units_(graph_.stage_count()) {
  master_.store.ReleaseUnits(stored_state_->withdrawn_units, std::nullopt);
  master_.store.SetLossHandler([this](const BlobReference& reference, bool is_lost) {
    (is_lost ? lost_blobs_ : unavailable_blobs_).push_back(reference.id);
    StartStep();
  });
  master_.loop.StartPeriodicTimer(kStepInterval, [this] { StartStep(); });
}

void StudySource::CheckStudyFile() {
  const uint64_t row_count = master_.log.state().steering.appended_row_count;
  if (std::exchange(appended_row_count_, row_count) != row_count &&
      ReadStudyFileStamp(master_.context.output_directory) != stamp_)
    throw RestartRequired("rows were appended to the study");
}

void StudySource::HandleCommit() {
  const uint64_t position = master_.log.commit_point().position;
  for (; !pending_openings_.empty() && pending_openings_.front().sequence <= position;
       pending_openings_.pop_front())
    master_.open_units(open_unit_count_ = pending_openings_.front().unit_count);
  for (; !pending_progress_.empty() && pending_progress_.front().sequence <= position;
       pending_progress_.pop_front())
    progress_ = std::move(pending_progress_.front().stages);
  if (position > step_position_) StartStep();
}

bool StudySource::IsClosed() const {
  // The job may not end before the planner has seen a discard.
  if (is_closed_ && master_.log.state().discard_position >= step_position_)
    throw RestartRequired("outcomes were discarded as the study ended");
  return is_closed_;
}

std::optional<uint32_t> StudySource::FindUnitStage(uint64_t unit_id) const {
  if (unit_id >= members_.size() || members_[unit_id] == kFoldMember) return std::nullopt;
  return members_[unit_id].stage_index;
}

void StudySource::DescribeSites(PlannerStepInput& input) {
  const JobDescription& job = master_.context.job;
  input.survey = adapter_.SurveySites(open_unit_count_, input.now);
  input.expects_checks = input.survey.sites.size() > 1 || master_.log.state().contexts.contexts().size() > 1;
  input.replaceable_units = ReadCheckRecord<RangeSet>(master_.log.state(), kReplaceableRowsRecordName);
  for (size_t index = 0; index < input.survey.sites.size(); ++index) {
    const StoreUsage usage = master_.store.GetUsage(index);
    PlannerSite& site = input.survey.sites[index];
    site.store_capacity = usage.capacity;
    site.has_refused_write = !usage.refused_field.empty();
    site.refused_field = usage.refused_field;
    // A store on a host that has left the site does not come back during this launch.
    site.unavailability_timeout = HasUnservedStore(job, index) ? 2 * job.reissue_timeout : job.stall_timeout;
  }
}

void StudySource::StartStep() {
  CheckStudyFile();
  const uint64_t position = master_.log.commit_point().position;
  if (is_closed_ || (stored_state_ && (!master_.log.IsVerified() || position < stored_state_->end_position)))
    return;
  // The step's CommandStamp has that discard.
  if (master_.log.state().discard_position >= position) return;
  needs_step_ = is_step_running_;
  if (std::exchange(is_step_running_, true)) return;
  PlannerStepInput input{.stored_state = std::exchange(stored_state_, nullptr),
                         .commit_position = step_position_ = position,
                         .commands = master_.log.state().GetCommandStamp(),
                         .now = master_.loop.GetTime(),
                         .lost_blobs = std::exchange(lost_blobs_, {}),
                         .unavailable_blobs = std::exchange(unavailable_blobs_, {})};
  if (const SteeringState& steering = master_.log.state().steering;
      std::exchange(command_count_, steering.command_ids.size()) != steering.command_ids.size() &&
      steering.priorities != priorities_)
    input.priorities = priorities_ = steering.priorities;
  DescribeSites(input);
  for (uint32_t index = 0; index < graph_.stage_count(); ++index) {
    if (master_.has_side_effects(index)) input.side_effect_stages.insert(index);
  }
  thread_.Submit([this, input = std::move(input)]() mutable {
    try {
      auto output = std::make_shared<PlannerStepOutput>(driver_.RunStep(std::move(input)));
      // The files of an earlier run would lack this one's members, if it stopped before its end.
      if (!output->is_finished && !std::exchange(has_removed_summaries_, true))
        RemoveStudySummaries(master_.context.output_directory);
      master_.loop.Post([this, output] { FinishStep(std::move(*output)); });
      if (const TimePoint now = GetMonotonicTime(); now >= next_trim_time_) {
        next_trim_time_ = now + kTrimInterval;
        ReleaseFreedMemory();
      }
    } catch (const std::exception&) {
      master_.loop.Post([error = std::current_exception()] { std::rethrow_exception(error); });
    }
  });
}

void StudySource::ReleaseBlobs(BlobReleases releases, const RangeSet& pinned_units) {
  for (const auto& [blob_index, units] : deferred_releases_) releases[blob_index].Insert(units);
  for (auto& [blob_index, units] : releases) {
    units.Erase(deferred_releases_[blob_index] = pinned_units.Intersect(units));
    if (!units.empty()) master_.store.ReleaseUnits(units, blob_index);
  }
}

void StudySource::LogPlan(const PlannerStepOutput& output) {
  const StudyPlan& plan = output.plan;
  const auto log_finality = [&](const std::optional<FinalityRecord>& record) {
    if (record) finality_sequence_ = master_.log.AppendFinality(*record);
  };
  METACOMM_CHECK(plan.first_unit_id == master_.log.state().job.value().unit_count);
  log_finality(output.applied_commands);
  log_finality(plan.restorations);
  if (const RangeSet units = master_.log.state().final_results.final_units.Intersect(plan.withdrawn_units);
      !units.empty()) {
    const MemberId member = units.front() < members_.size()
                                ? members_[units.front()]
                                : output.new_members.at(units.front() - members_.size()).value_or(MemberId());
    RefuseRun(
        fmt::format("{} saved results, such as row {} of stage {}, do not have the study's current inputs, "
                    "and no command "
                    "covers them; to compute them again, repeat the command with --accept-changes",
                    units.size(), member.index, graph_.GetStage(member.stage_index).name));
  }
  if (!plan.withdrawn_units.empty()) master_.node.WithdrawUnits(plan.withdrawn_units);
  if (!plan.record.units.empty() || !plan.record.releases.empty()) {
    master_.log.AppendAddition({AdditionKind::kIndependent, plan.first_unit_id,
                                plan.first_unit_id + plan.record.units.size(), Serialize(plan.record)});
  }
  log_finality(output.final_results);
}

void StudySource::ApplyPlan(PlannerStepOutput& output) {
  const StudyPlan& plan = output.plan;
  const uint64_t unit_count = plan.first_unit_id + plan.record.units.size();
  LogPlan(output);
  if (!plan.withdrawn_units.empty()) master_.store.ReleaseUnits(plan.withdrawn_units, std::nullopt);
  ReleaseBlobs(std::move(output.releases), output.pinned_units);
  if (output.units_without_blobs) master_.store.ScanEarlierResults(*output.units_without_blobs);
  checked_stages_ = std::move(output.checked_stages);
  for (const std::optional<MemberId>& member : output.new_members) {
    if (member) stage_units_[member->stage_index].Insert(members_.size());
    members_.push_back(member.value_or(kFoldMember));
  }
  if (!output.new_members.empty()) {
    pending_openings_.push_back(
        {plan.empty() ? step_position_ : master_.log.state().end_position, unit_count});
  }
}

void StudySource::PruneStageUnits() {
  if (members_.size() < pruned_unit_count_ + kPruningUnitCount) return;
  pruned_unit_count_ = members_.size();
  const LogState& state = master_.log.state();
  for (const RangeSet* units : {&state.saved_units, &state.failed_units, &state.withdrawn_units}) {
    for (RangeSet& stage_units : stage_units_) stage_units.Erase(*units);
  }
}

void StudySource::FinishStep(PlannerStepOutput output) {
  is_step_running_ = false;
  // Before the plan, which may release their data.
  if (output.pinned_rows) AppendCheckRecord(master_.log, kPinnedRowsRecordName, *output.pinned_rows);
  for (const auto& [unit_class, units] : output.reference_classes)
    master_.node.scheduler().SetUnitClass(units, unit_class);
  ApplyPlan(output);
  adapter_.ApplyPlacements(std::move(output.placements));
  PruneStageUnits();
  if (!output.progress.empty()) pending_progress_.push_back({finality_sequence_, std::move(output.progress)});
  const LogState& state = master_.log.state();
  // Neither a discard nor a retry is on its way to the planner.
  const bool is_current = output.plan.empty() && state.discard_position < step_position_ &&
                          state.steering.pending_retries.empty() && lost_blobs_.empty() &&
                          unavailable_blobs_.empty();
  const TimePoint now = master_.loop.GetTime();
  stop_time_ =
      is_current && !output.stop_reason.empty() ? std::optional(stop_time_.value_or(now)) : std::nullopt;
  if (stop_time_ && now >= *stop_time_ + kStopDelay)
    throw RunStopped(JobState::kFailed, ErrorCode::kSystem, output.stop_reason);
  is_closed_ = is_current && output.is_finished &&
               master_.log.commit_point().position >= std::max(state.addition_position, finality_sequence_);
  // The scheduler learns of the changes.
  master_.open_units(open_unit_count_);
  if (output.plan.has_more_work || needs_step_) StartStep();
  HandleCommit();
}

void StudySource::AmendStatus(JobStatus& status) const {
  // The scheduler and the gateways know only unit ids. The rest of a message may be a member's own text.
  const auto replace_unit_id = [&](std::string& message) {
    static const std::regex kUnitPattern(R"((such as |^site [^ :]+: )unit (\d{1,10})\b)");
    std::smatch match;
    if (!std::regex_search(message, match, kUnitPattern)) return;
    const uint64_t unit_id = std::stoull(match[2]);
    const MemberId member = unit_id < members_.size() ? members_[unit_id] : kFoldMember;
    const std::string name = member == kFoldMember ? "a part of a summary"
                                                   : fmt::format("row {} of stage {}", member.index,
                                                                 graph_.GetStage(member.stage_index).name);
    message = fmt::format("{}{}{}{}", match.prefix().str(), match.str(1), name, match.suffix().str());
  };
  replace_unit_id(status.message);
  std::ranges::for_each(status.warnings, replace_unit_id);
  for (RunningUnitStatus& unit : status.running_units) {
    const MemberId member = unit.unit_id < members_.size() ? members_[unit.unit_id] : kFoldMember;
    unit.stage = member == kFoldMember ? "(summary)" : graph_.GetStage(member.stage_index).name;
    if (member != kFoldMember) unit.unit_id = member.index;
  }
  if (progress_.empty()) return;
  std::vector<uint64_t> running_counts(stage_units_.size());
  for (const SiteRecord& site : master_.node.scheduler().sites()) {
    // What an unreachable site runs now is unknown.
    if (site.contact != SiteContact::kConnected) continue;
    for (size_t index = 0; index < stage_units_.size(); ++index)
      running_counts[index] += site.leases[LeaseState::kStarted].Intersect(stage_units_[index]).size();
  }
  AddStudyProgress(graph_, progress_, running_counts, status);
}

void StudySource::HandleEnd() {
  // A later run checks those sites again.
  if (!AssessCompleteness(master_.log.state()).disputed_units.empty()) return;
  AppendCheckRecord(master_.log, kPinnedRowsRecordName, std::vector<PinnedRow>());
  ReleaseBlobs({}, {});
}

void StudySource::WriteFinalFiles() const {
  try {
    ReleaseFreedMemory();
    WriteStudySummaries(master_.context.output_directory, driver_.planner(), step_position_);
  } catch (const Error& error) {
    throw RunStopped(JobState::kFailed, ErrorCode::kSystem, error.what());
  }
}

}  // namespace metacomm
