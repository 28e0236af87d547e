#include "study/definition/study_installation.h"

#include <fmt/format.h>

#include <algorithm>

#include "study/definition/stage_identity.h"
#include "study/definition/stored_study.h"
#include "table/member/table_resume.h"
#include "table/member/table_update.h"

namespace metacomm {
namespace {

std::optional<StudyDefinition> FindLoggedStudy(const std::string& output_directory, const LogState& state) {
  try {
    return LoadLoggedStudy(output_directory, state.job.value().attributes);
  } catch (const Error&) {
    return std::nullopt;
  }
}

// A complete study admits no worker, which would compare its site's programs.
void CompareStageFiles(const StudyDefinition& study, const StudyDefinition& logged_study,
                       const LogState& state, const std::vector<std::string>& site_names,
                       std::vector<std::string>& differences) {
  for (uint32_t index = 0; index < std::min(study.stages.size(), logged_study.stages.size()); ++index) {
    if (const auto difference = DescribeChangedSharedInput(study, index, logged_study))
      differences.push_back(*difference);
    auto programs = study.stages[index].job.definition.site_programs,
         logged_programs = logged_study.stages[index].job.definition.site_programs;
    for (const std::string& site_name : site_names) {
      if (state.fingerprints.contains(site_name) && !state.fingerprints.at(site_name).components.empty() &&
          logged_programs.contains(site_name) && programs[site_name] != logged_programs[site_name])
        differences.push_back(
            fmt::format("the program of the stage {} at site {}", study.stages[index].name, site_name));
    }
  }
}

}  // namespace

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

void InstallStudy(StudyDefinition study, const Fingerprint& fingerprint, const std::string& output_directory,
                  const StudyResumeOptions& options) {
  if (const std::optional<LogState> state = ReadLogState(output_directory)) {
    const std::string& attributes = state->job->attributes;
    const std::optional<StudyDefinition> logged_study = FindLoggedStudy(output_directory, *state);
    if (!options.recomputes) SetReaderVersion(study, ReadReaderVersion(attributes));
    std::vector<std::string> differences;
    if (logged_study) {
      InheritStageChecksums(study, *logged_study);
      CompareStageFiles(study, *logged_study, *state, options.site_names, differences);
    } else {
      InheritStageChecksums(study, ListStageChecksums(attributes));
    }
    std::ranges::move(CompareStudyAttributes(study, attributes), std::back_inserter(differences));
    if (const auto master = state->fingerprints.find(""); master != state->fingerprints.end())
      std::ranges::move(ListDifferences(master->second.components, fingerprint),
                        std::back_inserter(differences));
    if (!options.accepts_changes && options.adopted_lineage) {
      CheckAdoptedCode(*options.adopted_lineage, fingerprint, /*is_study=*/true);
    } else if (!options.accepts_changes) {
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
  } else if (const std::optional<StudyDefinition> stored = LoadIntactStudy(output_directory)) {
    // The master may repair the log from a replica.
    InheritStageChecksums(study, *stored);
    if (!options.recomputes) SetReaderVersion(study, stored->stages[0].job.definition.reader_version);
  }
  StoreStudy(study, output_directory);
}

}  // namespace metacomm
