#include "study/definition/study_installation.h"

#include <fmt/format.h>

#include <algorithm>

#include "study/definition/stored_study.h"
#include "table/member/table_resume.h"
#include "table/member/table_update.h"

namespace metacomm {

std::optional<StudyDefinition> LoadIntactStudy(const std::string& output_directory) {
  try {
    return LoadStudy(output_directory);
  } catch (const Error&) {
    return std::nullopt;
  }
}

void RefuseAppendedStageRows(const StudyDefinition& study, const std::string& stored_attributes,
                             const std::string& output_directory) {
  const std::optional<uint32_t> index = FindExtendedStage(study, stored_attributes);
  if (!index) return;
  const StageDefinition& stage = study.stages[*index];
  throw Error(
      ErrorCode::kInvalidArgument,
      fmt::format("{} has {} rows, which is more than the stage {} has in {}; add --append to run the new "
                  "rows too",
                  stage.job.table_path, stage.row_count(), stage.name, output_directory));
}

void InstallStudy(const StudyDefinition& study, const Fingerprint& fingerprint,
                  const std::string& output_directory, const StudyResumeOptions& options) {
  if (const std::optional<LogState> state = ReadLogState(output_directory)) {
    const std::string& attributes = state->job->attributes;
    std::vector<std::string> differences = CompareStudyAttributes(study, attributes);
    if (const auto master = state->fingerprints.find(""); master != state->fingerprints.end())
      std::ranges::move(ListDifferences(master->second.components, fingerprint),
                        std::back_inserter(differences));
    if (!options.accepts_changes) {
      if (!differences.empty())
        throw Error(ErrorCode::kInvalidArgument,
                    FormatRefusal(differences, state->generations.GetRevision(), /*is_study=*/true));
      if (!options.may_append) RefuseAppendedStageRows(study, attributes, output_directory);
    }
    // Readers need the study of the log until a master has accepted the new one.
    if (const auto stored = LoadIntactStudy(output_directory);
        stored && FormatStudyAttributes(*stored) == attributes)
      KeepPreviousTable(output_directory);
    StoreTableUpdate({}, output_directory);
  }
  StoreStudy(study, output_directory);
}

}  // namespace metacomm
