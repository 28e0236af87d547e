#include "study/master/study_master.h"

#include "study/definition/stored_study.h"
#include "study/master/study_source.h"
#include "study/worker/study_ensemble.h"

namespace metacomm {
namespace {

RangeSet SelectStageUnits(const std::string& log_path, const RangeSet& units,
                          const std::set<uint32_t>& stage_indices, uint64_t log_size) {
  OutcomeScanner scanner(LogDirectory(GetPosixFileSystem(), log_path));
  RangeSet stage_units;
  // Later records may not be on disk yet.
  for (uint64_t unit_count = 0; unit_count <= units.back();) {
    const LogEntry entry = scanner.ReadEntry(log_size).value();
    if (entry.record.header.type != RecordType::kAddition) continue;
    const auto addition = Deserialize<AdditionRecord>(entry.record.body);
    unit_count = addition.end_unit;
    if (addition.inputs.empty()) continue;
    uint64_t unit_id = addition.first_unit;
    for (const PlannedUnit& unit : Deserialize<StudyRecord>(addition.inputs).units) {
      if (unit.kind != PlannedUnit::Kind::kFold && stage_indices.contains(unit.member.stage_index))
        stage_units.Insert(unit_id);
      ++unit_id;
    }
  }
  return stage_units.Intersect(units);
}

}  // namespace

int RunStudyMaster(const ProcessContext& context) {
  const StudyFileStamp stamp = ReadStudyFileStamp(context.output_directory);
  const std::optional<StudyDefinition> study = LoadStudy(context.output_directory);
  if (!study) {
    throw Error(ErrorCode::kInvalidArgument,
                context.output_directory + " has no study; start the master with `metacomm run --study`");
  }
  std::mutex study_mutex;
  EnsembleDefinition ensemble = DefineStudyEnsemble(*study, study_mutex, context.output_directory);
  PlannerDriver driver(*study, context);
  ensemble.make_input = std::bind_front(&PlannerDriver::MakeInput, &driver);
  ensemble.select_stage_units = std::bind_front(SelectStageUnits, context.data_directory);
  ensemble.get_withholding_reason = &PlannerDriver::GetWithholdingReason;
  // The planner predicts the durations.
  ensemble.list_features = [](uint64_t, std::vector<float>&) {};
  // The planner releases temporary fields.
  ensemble.accept_store = [](MasterStore&) {};
  ensemble.make_unit_source = [&](UnitSourceMaster master) {
    return std::make_unique<StudySource>(std::move(master), driver, stamp);
  };
  return RunEnsemble(ensemble) == 0 || study->allows_failures ? 0 : 1;
}

}  // namespace metacomm
