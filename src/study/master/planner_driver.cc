#include "study/master/planner_driver.h"

#include "datatype/packed_value.h"
#include "study/folds/study_folds.h"
#include "study/planner/finality_planner.h"
#include "table/output/output_declaration.h"

namespace metacomm {
namespace {

constexpr Duration kProgressInterval = 100ms;
// The search for final results, and the count of the rows, each take at most one part in this many of the
// planner's time.
constexpr int kSearchTimeRatio = 20;

// It takes the place of a StudyInputKind. No worker gets such an input.
constexpr uint8_t kWithheldInputKind = 0xff;

void PackWithholdingReason(std::string_view reason, Bytes& output) {
  PackVariableArray(1 + reason.size(), std::array{kWithheldInputKind}, output);
  output.insert(output.end(), reason.begin(), reason.end());
}

}  // namespace

PlannerDriver::PlannerDriver(const StudyDefinition& study, const ProcessContext& context)
    : study_(study),
      planner_(graph_, {.get_class = [this](MemberId member) { return ComputeDeclaredClass(member); },
                        .cores_per_worker = context.job.sites[context.job.master_site].cores_per_worker,
                        .site_autonomy = context.job.site_autonomy,
                        .are_sites_limited = true}),
      log_reader_(LogDirectory(GetPosixFileSystem(), context.data_directory), planner_,
                  PlannerIndex::kDefaultBlockSize),
      check_references_(planner_, log_reader_),
      input_builder_(study, context.output_directory) {
  for (const StageDefinition& stage : study.stages) {
    resource_options_.emplace_back(stage.job.resources, stage.job.definition.column_names);
    have_field_resources_.push_back(std::ranges::any_of(stage.job.resources, [](const auto& option) {
      const size_t placeholder_offset = option.second.find('{');
      return option.second.find('.', placeholder_offset) != std::string::npos;
    }));
  }
}

PlannerStepOutput PlannerDriver::RunStep(PlannerStepInput input) {
  std::unique_lock lock(mutex_);
  planner_.SetSideEffectStages(std::move(input.side_effect_stages));
  if (input.stored_state) log_reader_.ReplayLog(*input.stored_state);
  log_reader_.FollowLog(input.commit_position);
  planner_.UpdateStates();
  std::optional<FinalityRecord> applied_commands =
      ApplyCommands(planner_, input.commands, log_reader_.is_job_changed());
  for (const bool is_lost : {true, false}) {
    for (const BlobId& blob : is_lost ? input.lost_blobs : input.unavailable_blobs) {
      const std::optional<MemberId> member = planner_.FindMember(blob.unit_id);
      const auto field_index = member ? log_reader_.FindBlobField(member->stage_index, blob.field_index) : 0;
      if (field_index && is_lost) planner_.HandleLostField(blob.unit_id, *field_index);
      if (field_index && !is_lost) planner_.HandleUnavailableField(blob.unit_id, *field_index, input.now);
    }
  }
  if (input.priorities) {
    priorities_ = std::move(*input.priorities);
    planner_.ResetPriorities();
  }
  const uint64_t min_capacity =
      std::ranges::min(input.survey.sites, {}, &PlannerSite::store_capacity).store_capacity;
  planner_.ApplySurvey(std::move(input.survey));
  if (input.stored_state) {
    check_references_.RestoreRows(
        ReadCheckRecord<std::vector<PinnedRow>>(*input.stored_state, kPinnedRowsRecordName));
  }
  check_references_.Update(input.expects_checks, min_capacity, input.replaceable_units);

  PlannerStepOutput output{planner_.PlanUnits(input.now), std::move(applied_commands)};
  if (input.stored_state) {
    output.plan.withdrawn_units.Insert(log_reader_.discarded_units());
    output.releases = log_reader_.TakeLoggedReleases();
    output.units_without_blobs = ListUnitsWithoutBlobs();
  }
  output.placements = planner_.TakePlacements();
  for (; named_unit_count_ < planner_.unit_count(); ++named_unit_count_)
    output.new_members.push_back(planner_.FindMember(named_unit_count_));
  log_reader_.AddBlobReleases(output.plan.record.releases, output.releases);
  AddCheckReferences(input.expects_checks, output);
  output.is_finished = planner_.IsFinished();
  if (!output.is_finished) output.stop_reason = planner_.GetStopReason();
  // The search for final results visits every row, and changes nothing that MakeInput reads.
  lock.unlock();
  AddProgress(output);
  return output;
}

void PlannerDriver::AddProgress(PlannerStepOutput& output) {
  const bool is_due = output.is_finished || !output.stop_reason.empty() || output.applied_commands;
  const TimePoint start_time = GetMonotonicTime();
  if (!is_due && start_time < next_progress_time_) return;
  if (is_due || start_time >= next_search_time_) {
    output.final_results = FinalizeResults(planner_);
    saved_counts_ = CountSavedMembers(planner_);
    next_search_time_ = start_time + kSearchTimeRatio * (GetMonotonicTime() - start_time);
  }
  const TimePoint measurement_time = GetMonotonicTime();
  output.progress = MeasureProgress(planner_, log_reader_, saved_counts_);
  next_progress_time_ =
      start_time +
      std::max<Duration>(kProgressInterval, kSearchTimeRatio * (GetMonotonicTime() - measurement_time));
}

RangeSet PlannerDriver::ListUnitsWithoutBlobs() const {
  RangeSet units;
  for (uint64_t unit_id = 0; unit_id < planner_.unit_count(); ++unit_id) {
    const std::optional<MemberId> member = planner_.FindMember(unit_id);
    const auto is_released = [&](uint32_t field_index) {
      return planner_.members().GetMember(*member).unit_id == unit_id &&
             planner_.data().GetBlob(*member, field_index).state == StoredDataTracker::Blob::State::kReleased;
    };
    if (member && std::ranges::all_of(graph_.GetNode(member->stage_index).stored_fields, is_released))
      units.Insert(unit_id);
  }
  // These tell the master which sites have stores.
  for (uint32_t index = 0; index < graph_.stage_count(); ++index) {
    if (graph_.GetNode(index).stored_fields.empty()) continue;
    for (const auto& [site, unit_id] : log_reader_.GetStageResults(index).latest_units) units.Erase(unit_id);
  }
  return units;
}

void PlannerDriver::AddCheckReferences(bool expects_checks, PlannerStepOutput& output) {
  output.checked_stages = check_references_.stages();
  output.pinned_units = check_references_.ListPinnedUnits();
  if (output.units_without_blobs) output.units_without_blobs->Erase(output.pinned_units);
  if (expects_checks) output.pinned_rows = check_references_.ListRows();
  check_references_.TakeNewUnits().ForEach([&](uint64_t unit_id) {
    output.reference_classes[{ComputeDeclaredClass(planner_.FindMember(unit_id).value()).needs}].Insert(
        unit_id);
  });
}

UnitClass PlannerDriver::ResolveClass(MemberId member) {
  const StageDefinition& stage = study_.stages[member.stage_index];
  if (stage.job.resources.empty()) return {};
  std::vector<std::string_view> cells;
  std::vector<std::string> texts;
  if (have_field_resources_[member.stage_index]) {
    const MemberState state = planner_.members().GetMember(member).state;
    if (state == MemberState::kWaiting || state == MemberState::kSkipped || state == MemberState::kBlocked)
      return {};
    const auto read_upstream = [&](uint32_t stage_index, uint64_t index) -> std::optional<UpstreamResult> {
      const MemberTracker::Member& source =
          planner_.members().GetMember({stage_index, static_cast<uint32_t>(index)});
      if (source.state != MemberState::kCommitted) return std::nullopt;
      auto [type_id, bytes] = class_result_reader_.ReadResult(log_reader_.LocateResult(source.unit_id));
      return UpstreamResult{log_reader_.GetType(type_id), std::move(bytes)};
    };
    texts = ListStageCells(study_, member.stage_index, member.index, {}, read_upstream);
    cells.assign(texts.begin(), texts.end());
  } else {
    SplitPackedRow(stage.job.members.GetPackedRow(member.index), cells);
    cells.resize(stage.job.definition.column_names.size());
  }
  return resource_options_[member.stage_index].ResolveClass(member.index, cells);
}

UnitClass PlannerDriver::ComputeDeclaredClass(MemberId member) {
  UnitClass unit_class;
  try {
    unit_class = ResolveClass(member);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kInvalidArgument) throw;
  }
  if (const auto stage = priorities_.find(study_.stages[member.stage_index].name);
      stage != priorities_.end()) {
    for (const auto& [priority, rows] : stage->second) {
      if (rows.Contains(member.index)) unit_class.priority = priority;
    }
  }
  return unit_class;
}

UpstreamResult PlannerDriver::ReadResult(const StudyLogReader::ResultLocation& location) {
  auto [type_id, bytes] = input_result_reader_.ReadResult(location);
  const std::scoped_lock lock(mutex_);
  return {log_reader_.GetType(type_id), std::move(bytes)};
}

void PlannerDriver::MakeFoldInput(uint64_t unit_id, std::unique_lock<std::mutex>& lock, Bytes& output) {
  const auto read_plan = [&](uint64_t fold_unit_id) {
    const std::scoped_lock plan_lock(mutex_);
    return planner_.summaries().folds().at(fold_unit_id).plan;
  };
  const auto locate_result = [&](uint64_t input_unit_id) {
    const std::scoped_lock location_lock(mutex_);
    return log_reader_.LocateResult(input_unit_id);
  };
  lock.unlock();
  const auto read_result = [&](uint64_t input_unit_id) { return ReadResult(locate_result(input_unit_id)); };
  PackFoldInput(BuildFoldInput(study_, read_plan(unit_id), read_result, read_plan), output);
}

void PlannerDriver::MakeInput(uint64_t unit_id, Bytes& output) {
  std::unique_lock lock(mutex_);
  const InputLocations* reference_inputs = check_references_.FindInputs(unit_id);
  if (reference_inputs == nullptr && !planner_.CanRunUnit(unit_id))
    return PackWithholdingReason("the study has replaced this unit or one of its inputs", output);
  const std::optional<MemberId> member = planner_.FindMember(unit_id);
  if (!member) return MakeFoldInput(unit_id, lock, output);
  try {
    if (!planner_.HasRepetition(*member)) ResolveClass(*member);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kInvalidArgument) throw;
    return PackWithholdingReason(error.what(), output);
  }
  const InputLocations locations =
      reference_inputs != nullptr ? *reference_inputs : LocateInputs(planner_, log_reader_, *member);
  std::optional<StudyLogReader::ResultLocation> saved_location;
  if (planner_.IsRestoration(unit_id) &&
      !study_.stages[member->stage_index].job.definition.discards_standard_output)
    saved_location = log_reader_.LocateResult(planner_.members().GetMember(*member).unit_id);
  lock.unlock();
  const auto read_upstream = [&](uint32_t stage_index, uint64_t index) -> std::optional<UpstreamResult> {
    const auto location = locations.upstream_results.find({stage_index, static_cast<uint32_t>(index)});
    if (location == locations.upstream_results.end()) return std::nullopt;
    return ReadResult(location->second);
  };
  StageInput input =
      input_builder_.BuildInput(member->stage_index, member->index, locations.row_indices, read_upstream);
  if (saved_location) {
    const UpstreamResult result = ReadResult(*saved_location);
    input.saved_standard_output =
        result.bytes.Slice(LocateField(result.type, result.bytes, kStandardOutputField).bytes);
  }
  PackStageInput(input, output);
}

std::string PlannerDriver::GetWithholdingReason(ByteView input) {
  if (input[kArrayLengthSize] != kWithheldInputKind) return "";
  return {input.begin() + kArrayLengthSize + 1, input.end()};
}

}  // namespace metacomm
