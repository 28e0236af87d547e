#include "study/master/study_master.h"

#include "study/definition/stored_study.h"
#include "study/master/study_source.h"
#include "study/worker/study_ensemble.h"

namespace metacomm {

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
  ensemble.get_withholding_reason = &PlannerDriver::GetWithholdingReason;
  // The scheduler learns the durations of each stage by its rank.
  ensemble.list_features = [](uint64_t, std::vector<float>&) {};
  // The planner releases temporary fields.
  ensemble.accept_store = [](MasterStore&) {};
  ensemble.make_unit_source = [&](UnitSourceMaster master) {
    return std::make_unique<StudySource>(std::move(master), driver, stamp);
  };
  return RunEnsemble(ensemble) == 0 || study->allows_failures ? 0 : 1;
}

}  // namespace metacomm
