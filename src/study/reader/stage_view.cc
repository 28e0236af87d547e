#include "study/reader/stage_view.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "study/definition/stored_study.h"
#include "study/planner/study_planner.h"

namespace metacomm {

std::unique_ptr<StudySnapshot> StudySnapshot::Open(const std::string& output_directory,
                                                   const std::string& stage_name) {
  if (HasStoredStudy(output_directory) || !stage_name.empty()) {
    const std::unique_ptr<ResultReader> reader = OpenResultReader(output_directory, UnitScope::kAll);
    if (AreStudyAttributes(reader->state().job->attributes))
      return std::make_unique<StudySnapshot>(*reader, output_directory);
  }
  if (stage_name.empty()) return nullptr;
  throw Error(
      ErrorCode::kInvalidArgument,
      fmt::format("--stage {}: the run in {} is no study, and has no stages", stage_name, output_directory));
}

StudySnapshot::StudySnapshot(const ResultReader& reader, const std::string& output_directory)
    : output_directory_(output_directory),
      reader_(reader),
      study_(LoadLoggedStudy(output_directory, reader.state().job->attributes)),
      state_(study_, reader_) {}

StudySnapshot::StudySnapshot(const ResultReader& reader, const std::string& output_directory,
                             const StudyPlanner& planner)
    : output_directory_(output_directory),
      reader_(reader),
      study_(planner.graph().study()),
      state_(planner) {}

uint32_t StudySnapshot::GetStageIndex(const std::string& name) const {
  if (name.empty() && study_.stages.size() == 1) return 0;
  if (const std::optional<uint32_t> index = study_.FindStage(name)) return *index;
  std::vector<std::string_view> names;
  names.reserve(study_.stages.size());
  for (const StageDefinition& stage : study_.stages) names.emplace_back(stage.name);
  throw Error(ErrorCode::kInvalidArgument,
              fmt::format("{}; select one of its stages with --stage, or stage= in Python: {}",
                          name.empty() ? "the run is a study" : "the study has no stage " + name,
                          fmt::join(names, ", ")));
}

std::shared_ptr<const StageView> StudySnapshot::MakeStageView(uint32_t stage_index) const {
  const StageDefinition& stage = study_.stages[stage_index];
  const auto view = std::make_shared<StageView>(StageView{stage.name, stage.job, reader_});
  std::vector<uint64_t> unit_ids(stage.unit_count(), ResultReader::kNoUnitId);
  for (uint32_t index = 0; index < stage.unit_count(); ++index) {
    const RowState state = state_.GetRowState({stage_index, index});
    if (state == RowState::kWaiting || state == RowState::kReady) continue;
    if (state == RowState::kProvisional || state_.IsProvisionallySkipped({stage_index, index}))
      view->provisional_units.Insert(index);
    if (state == RowState::kBlocked) {
      view->blocked_units.Insert(index);
    } else if (const auto unit_id =
                   state == RowState::kSkipped ? std::nullopt : state_.FindUnit({stage_index, index})) {
      unit_ids[index] = *unit_id;
    } else {
      view->skipped_units.Insert(index);
    }
  }
  view->incomplete_units = state_.ListIncompleteMembers(stage_index);
  view->reader.RenumberUnits(std::move(unit_ids), view->skipped_units);
  return view;
}

std::optional<UpstreamResult> StudySnapshot::ReadUpstreamResult(uint32_t stage_index, uint64_t member_index) {
  const std::optional<uint64_t> unit_id = state_.FindUnit({stage_index, static_cast<uint32_t>(member_index)});
  if (!unit_id) return std::nullopt;
  const StoredResult result = reader_.ReadResult(*unit_id);
  return UpstreamResult{ParseType(reader_.state().types.at(result.type_id)), result.bytes};
}

std::shared_ptr<const StageView> LoadStageView(const std::string& output_directory,
                                               const std::string& stage_name) {
  const std::unique_ptr<StudySnapshot> snapshot = StudySnapshot::Open(output_directory, stage_name);
  return snapshot ? snapshot->MakeStageView(snapshot->GetStageIndex(stage_name)) : nullptr;
}

SummaryUnits ClassifySummaryUnits(const RunResults& results, const RangeSet& units) {
  const RangeSet saved_units = units.Intersect(results.state().saved_units);
  if (!results.stage()) return {saved_units};
  const RangeSet& skipped_units = results.stage()->skipped_units;
  return {saved_units, units.Intersect(skipped_units),
          units.Intersect(results.ListUnitsWithoutResult()).Subtract(skipped_units),
          units.Intersect(results.stage()->incomplete_units)};
}

}  // namespace metacomm
