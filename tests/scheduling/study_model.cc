#include "study_model.h"

#include "study/folds/study_folds.h"

namespace metacomm::scheduling {
namespace {

constexpr Duration kPlannerStepInterval = 100ms, kPlannerCommitTime = 10ms;
// To stage a member's files, start it, and store its outputs.
constexpr double kMemberOverheadSeconds = 0.03;
constexpr double kFoldSeconds = 0.1, kFoldedMemberSeconds = 0.005;

JobDescription DescribeStudyJob(const StudyShape& shape) {
  JobDescription job;
  job.reissue_timeout = shape.reissue_timeout;
  return job;
}

}  // namespace

StudyModel::StudyModel(const StudyDefinition& study, StudyShape shape)
    : graph_(study),
      shape_(std::move(shape)),
      planner_(graph_, {.get_class = [this](MemberId member) { return ResolveClass(member); },
                        .are_sites_limited = true}),
      job_({.sites = shape_.sites}, {.job = DescribeStudyJob(shape_),
                                     .get_behaviour = std::bind_front(&StudyModel::StartExecution, this),
                                     .handle_outcomes = std::bind_front(&StudyModel::HandleOutcomes, this)}),
      adapter_(graph_, job_.job, job_.log, job_.scheduler(), job_.events.now()) {
  for (const StageDefinition& stage : study.stages)
    resource_options_.emplace_back(stage.job.resources, stage.job.definition.column_names);
  const std::vector<FoldedSummary> summaries = DescribeFoldedSummaries(study);
  for (size_t index = 0; index < summaries.size(); ++index) {
    const auto size =
        shape_.summary_partial_sizes.find(study.summaries[ListFoldedSummaries(study)[index]].name);
    partial_sizes_[summaries[index].key] =
        size != shape_.summary_partial_sizes.end() ? size->second : shape_.partial_size;
  }
  job_.log.addition_position = 1;
  planner_.FinishReplay(0);
  RunPeriodicStep();
}

bool StudyModel::RunUntil(double time) {
  while (!is_finished_ && job_.GetTime() < time) job_.events.RunNext();
  return is_finished_;
}

UnitClass StudyModel::ResolveClass(MemberId member) const {
  const StageDefinition& stage = graph_.GetStage(member.stage_index);
  std::vector<std::string_view> cells;
  SplitPackedRow(stage.job.members.GetPackedRow(member.index), cells);
  cells.resize(stage.job.definition.column_names.size());
  return resource_options_[member.stage_index].ResolveClass(member.index, cells);
}

ResultFacts StudyModel::DescribeResult(MemberId member, SiteIndex site) const {
  const StudyShape::Member& shape = shape_.members.at(member);
  ResultFacts facts{site};
  for (const StageField& field : graph_.GetStage(member.stage_index).fields) {
    const bool has_file_copy = !field.file_field_name.empty() && field.file_field_name != field.name;
    facts.fields.push_back({static_cast<uint64_t>(shape.value), field.store == StageField::Store::kMaster ? 0
                                                                : has_file_copy ? 2 * shape.field_size
                                                                                : shape.field_size});
  }
  const StageNode& node = graph_.GetNode(member.stage_index);
  for (const StudyCondition* condition : node.tested_conditions)
    facts.condition_outcomes.push_back(condition->comparison.AcceptsNumber({shape.value}, 0));
  facts.ranked_keys.resize(node.ranked_operands.size(), shape.value);
  return facts;
}

// A maximum has a third of the bytes of all statistics.
uint64_t StudyModel::GetPartialSize(const FoldPlan& plan) const {
  return partial_sizes_.at(plan.summary_key) / (plan.kind == FoldPlan::Kind::kGroupMaximum ? 3 : 1);
}

void StudyModel::HandleOutcomes(const RangeSet& units, std::optional<SiteIndex> site) {
  units.ForEach([&](uint64_t unit_id) {
    const std::optional<MemberId> member = planner_.FindMember(unit_id);
    if (!site) return planner_.HandleFailure(unit_id, "failed");
    if (!member)
      return planner_.HandleFoldResult(
          unit_id, {*site, GetPartialSize(planner_.summaries().folds().at(unit_id).plan)});
    ResultFacts facts = DescribeResult(*member, *site);
    facts.seconds = execution_seconds_.at({unit_id, *site});
    planner_.HandleResult(unit_id, facts);
  });
  step_alarm_.RequestAt(job_.events.now() + 1ms + shape_.planner_delay);
}

double StudyModel::FetchData(uint64_t unit_id, SiteIndex source, uint64_t size, SiteIndex site) {
  if (source == site) return 0;
  const double now = job_.GetTime();
  const auto [arrival, is_new] = arrival_times_.try_emplace({unit_id, site}, kNever);
  if (is_new || arrival->second == kNever) {
    double& end_time = link_end_times_[{source, site}];
    const SiteShape &first = shape_.sites[std::max(source, site)],
                    &second = shape_.sites[std::min(source, site)];
    const double start_time = std::max(end_time, now + first.delay);
    const double sent_time = std::max(GetTransferEnd(first, start_time, static_cast<double>(size)),
                                      GetTransferEnd(second, start_time, static_cast<double>(size)));
    if (sent_time > now + ToSeconds(shape_.reissue_timeout)) return kNever;
    arrival->second = (end_time = sent_time) + first.delay;
    fetched_size_ += size;
  }
  return std::max(arrival->second - now, 0.0);
}

Behaviour StudyModel::StartExecution(const Execution& execution) {
  const std::optional<MemberId> member = planner_.FindMember(execution.unit_id);
  double fetch_seconds = 0, seconds = kFoldSeconds;
  const auto fetch_member = [&](MemberId source) {
    const MemberTracker::Member& state = planner_.members().GetMember(source);
    if (state.state != MemberState::kCommitted) return;
    fetch_seconds = std::max(fetch_seconds, FetchData(state.unit_id, state.site,
                                                      shape_.members.at(source).field_size, execution.site));
  };
  if (member) {
    graph_.ForEachRow(*member, [&](StageRowId row) {
      if (planner_.members().GetRowVerdict(row) != Verdict::kPass) return;
      for (const FieldId field : graph_.GetNode(member->stage_index).stored_inputs)
        fetch_member(graph_.GetSource(row, field.stage_index));
    });
    seconds =
        shape_.members.at(*member).seconds * shape_.sites[execution.site].slowdown + kMemberOverheadSeconds;
  } else {
    for (const uint64_t unit_id : planner_.summaries().folds().at(execution.unit_id).plan.member_unit_ids) {
      fetch_member(planner_.FindMember(unit_id).value());
      seconds += kFoldedMemberSeconds;
    }
  }
  if (fetch_seconds == kNever) return {Ending::kUnstarted, ToSeconds(shape_.reissue_timeout)};
  execution_seconds_[{execution.unit_id, execution.site}] = seconds;
  return {Ending::kSuccess, fetch_seconds + seconds};
}

void StudyModel::RunPeriodicStep() {
  step_alarm_.RequestAt(job_.events.now());
  for (uint32_t index = 0; index < graph_.stage_count(); ++index) {
    if (!planner_.LacksSpace(index)) continue;
    store_wait_seconds_ += ToSeconds(kPlannerStepInterval);
    break;
  }
  job_.events.Schedule(kPlannerStepInterval + shape_.planner_delay, [this] { RunPeriodicStep(); });
}

void StudyModel::RunStep() {
  SiteSurvey survey = adapter_.SurveySites(open_unit_count_, job_.events.now());
  for (PlannerSite& site : survey.sites) site.store_capacity = shape_.store_size;
  planner_.UpdateStates();
  planner_.ApplySurvey(std::move(survey));
  for (size_t site = 0; site < shape_.sites.size(); ++site) {
    peak_field_size_ = std::max(peak_field_size_, planner_.data().GetUsedSize(site));
    peak_store_size_ = std::max(
        peak_store_size_, planner_.data().GetUsedSize(site) + planner_.summaries().GetPartialSize(site));
  }
  const StudyPlan plan = planner_.PlanUnits(job_.events.now());
  job_.log.withdrawn_units.Insert(plan.withdrawn_units);
  if (!plan.withdrawn_units.empty()) job_.scheduler().HandleOutcomes(plan.withdrawn_units, std::nullopt);
  auto fold_plan = plan.record.fold_plans.begin();
  for (const PlannedUnit& unit : plan.record.units) {
    const FoldPlan* fold = unit.kind == PlannedUnit::Kind::kFold ? &*fold_plan++ : nullptr;
    const bool is_transfer = fold != nullptr && fold->kind == FoldPlan::Kind::kTransfer;
    job_.AddUnit({.input_size = 300, .result_size = is_transfer ? GetPartialSize(*fold) : 200});
  }
  adapter_.ApplyPlacements(planner_.TakePlacements());
  job_.events.Schedule(kPlannerCommitTime + shape_.planner_delay, [this, count = planner_.unit_count()] {
    if (count > open_unit_count_) job_.scheduler().OpenUnits(open_unit_count_ = count);
    job_.ScheduleUnits();
  });
  is_finished_ = plan.empty() && planner_.IsFinished();
  if (plan.has_more_work || !plan.empty()) step_alarm_.RequestAt(job_.events.now() + kPlannerCommitTime);
}

}  // namespace metacomm::scheduling
