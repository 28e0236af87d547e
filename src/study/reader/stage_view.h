// Lets the readers of a table run read one stage of a study.
#pragma once

#include "export/run_results.h"
#include "study/definition/study_definition.h"
#include "study/planner/study_state.h"
#include "study/worker/stage_input.h"
#include "summary/summary_members.h"

namespace metacomm {

// A snapshot of the output directory of a study.
class StudySnapshot {
 public:
  // Returns null unless the directory has a study. Throws kInvalidArgument if `stage_name` is not empty then.
  static std::unique_ptr<StudySnapshot> Open(const std::string& output_directory,
                                             const std::string& stage_name);
  StudySnapshot(const ResultReader& reader, const std::string& output_directory);
  // Without a replay. `planner` is as in StudyState, and has every addition and outcome of `reader`.
  StudySnapshot(const ResultReader& reader, const std::string& output_directory, const StudyPlanner& planner);

  // `name` may be empty if there is only one stage. Throws kInvalidArgument, which lists the stages.
  uint32_t GetStageIndex(const std::string& name) const;
  std::shared_ptr<const StageView> MakeStageView(uint32_t stage_index) const;
  // An UpstreamReader.
  std::optional<UpstreamResult> ReadUpstreamResult(uint32_t stage_index, uint64_t member_index);

  const std::string& output_directory() const { return output_directory_; }
  const StudyDefinition& study() const { return study_; }
  const StudyState& state() const { return state_; }
  ResultReader& reader() { return reader_; }

 private:
  const std::string output_directory_;
  ResultReader reader_;
  const StudyDefinition study_;
  const StudyState state_;
};

// Returns the argument of RunResults for the option --stage: null unless the directory has a study.
std::shared_ptr<const StageView> LoadStageView(const std::string& output_directory,
                                               const std::string& stage_name);

// Sorts `units` by what they are to a summary. Only a stage has skipped and omitted ones.
SummaryUnits ClassifySummaryUnits(const RunResults& results, const RangeSet& units);

}  // namespace metacomm
